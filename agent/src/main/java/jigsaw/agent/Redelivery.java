package jigsaw.agent;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import jigsaw.agent.link.Alarm;
import jigsaw.agent.link.Uplink;
import jigsaw.agent.marker.MarkerSigner;
import jigsaw.agent.spool.Shelf;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.RangeSet;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which acknowledged events the cluster has lost with its disks, and sends them again.
 *
 * <p>A revoked node can also acknowledge events and keep nothing. So a robot's agent asks all its
 * nodes from time to time, and its {@link Shelf} keeps the events that fewer than two have shown.
 */
final class Redelivery {
  private static final long ASK_AGAIN_MS = 1000;

  /** A run that has nothing to send gives the cluster this long to say what it has lost. */
  private static final long FIRST_LINK_MS = 10_000;

  /** Copies are deleted only after days, so a second node need seldom be asked. */
  private static final long CONFIRM_EVERY_MS = 300_000;

  private final GroupParts group;
  private final SpooledLog log;
  private final Uplink uplink;
  private final MarkerSigner signer;

  private final Alarm alarm;
  private final Alarm confirmAlarm;

  /** By node, the number through which it last showed the log with no gap. */
  private final Map<Integer, Long> shownSeqs = new HashMap<>();

  /** What had been acknowledged when all nodes were last asked. */
  private EntryRanges toConfirm = EntryRanges.none();

  private long confirmedSeq;

  /** What had been acknowledged when a link last opened or ended, until a node has answered. */
  private @Nullable EntryRanges doubted;

  private final RangeSet gone = new RangeSet();
  private boolean asked;
  private long awaitsLinkUntilMs = Long.MIN_VALUE;

  Redelivery(GroupParts group, SpooledLog log, Uplink uplink, MarkerSigner signer) {
    this.group = group;
    this.log = log;
    this.uplink = uplink;
    this.signer = signer;

    alarm = new Alarm(group.loop(), this::ask);
    confirmAlarm = new Alarm(group.loop(), this::askAll);
    if (group.spool().shelf() != null) {
      confirmAlarm.ringWithin(CONFIRM_EVERY_MS);
    }
    if (group.spool().shelf() != null && !log.acknowledged().isEmpty()) {
      awaitsLinkUntilMs = Alarm.nowMs(group.loop()) + FIRST_LINK_MS;
    }
  }

  /** Whether a node is still to say what it has lost. */
  boolean isAsking() {
    return (doubted != null && uplink.linkCount() > 0)
        || Alarm.nowMs(group.loop()) < awaitsLinkUntilMs;
  }

  /** The agent no longer has these either. */
  void forget(RangeSet events) {
    gone.addAll(events);
  }

  void begin() {
    asked = false;
    EntryRanges acknowledged = log.acknowledged();
    doubted = acknowledged.isEmpty() ? null : acknowledged;
    alarm.ringWithin(0);
  }

  void heard(int node, ToAgent.Holdings held) {
    if (doubted != null) {
      awaitsLinkUntilMs = Long.MIN_VALUE;
      sendWhatIsLacking(doubted, held);
      doubted = null;
    } else {
      sendWhatIsLacking(toConfirm, held);
    }
    shownSeqs.put(node, held.events().nextAbsent(1) - 1);
    confirmedSeq =
        shownSeqs.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .findFirst()
            .orElse(0L);
    Shelf shelf = group.spool().shelf();
    if (shelf != null) {
      shelf.confirm(confirmedSeq);
    }
  }

  void close() {
    alarm.stop();
    confirmAlarm.stop();
  }

  private void sendWhatIsLacking(EntryRanges acknowledged, ToAgent.Holdings held) {
    RangeSet lacking = acknowledged.events().minus(held.events()).minus(gone);
    uplink.sendAgain(lacking.sharedWith(log.acknowledged().events()));
    // The newest marker seals all the windows before it, so no other is needed.
    if (!acknowledged.windows().minus(held.windows()).isEmpty() && log.withdrawLastMarker()) {
      signer.signAgain(log.markers().lastKey());
    }
  }

  private void askAll() {
    if (uplink.linkCount() > 1 && log.acknowledged().events().max() > confirmedSeq) {
      toConfirm = log.acknowledged();
      uplink.inquire(true);
    }
    confirmAlarm.ringWithin(CONFIRM_EVERY_MS);
  }

  private void ask() {
    if (doubted != null) {
      uplink.inquire(asked);
      asked = true;
      alarm.ringWithin(ASK_AGAIN_MS);
    }
  }
}
