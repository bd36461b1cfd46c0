package jigsaw.agent;

import jigsaw.agent.link.Alarm;
import jigsaw.agent.link.Uplink;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Urgency;
import jigsaw.wire.Timings;
import org.jspecify.annotations.Nullable;

/**
 * Gathers an agent's new events and markers, and passes them to its uplink once they are synced.
 */
final class Batcher {
  /**
   * How long events of each urgency gather. Both leave time for the sync within the promised 250 ms
   * and 1 s.
   */
  private static final long SOON_MS = 230;

  private static final long LATER_MS = 900;

  /**
   * How long old events gather. Nobody waits for them, but they come so fast that this makes large
   * batches.
   */
  private static final long PAST_MS = 50;

  /** What is this far behind the present belongs to the replay lane. */
  private static final long LIVE_AGE_MS = 3000;

  private static final long HINT_LINGER_MS = 300;

  /**
   * Events and markers that wait for a sync. Later ones of the same urgency and lane join them
   * until that sync begins.
   */
  private final class Flush implements Runnable {
    private final boolean urgent;
    private final boolean live;
    private final long sync;
    private EntryRanges items;

    Flush(EntryRanges items, boolean urgent, boolean live, long sync) {
      this.items = items;
      this.urgent = urgent;
      this.live = live;
      this.sync = sync;
    }

    boolean isLike(Flush other) {
      return sync == other.sync && urgent == other.urgent && live == other.live;
    }

    @Override
    public void run() {
      syncsAwaited--;
      if (equals(waiting)) {
        waiting = null;
      }
      if (!items.isEmpty()) {
        uplink.send(items, urgent, live);
      }
    }
  }

  private final GroupParts group;
  private final Uplink uplink;
  private final Runnable onFlush;
  private final Alarm alarm;
  private RangeSet windows = new RangeSet();
  private @Nullable Flush waiting;

  /** The events that have gathered follow each other, so two numbers say which. */
  private long firstSeq;

  private int count;

  /** The urgency for which the alarm is set, so that further such events need no clock. */
  private @Nullable Urgency timedFor;

  private long newestMs;

  /** A piece that is stamped before this is urgent, with a hint or without. */
  private long eagerUntilMs;

  /** When urgent items were last flushed, by the alarm's clock. */
  private long urgentFlushMs = Long.MIN_VALUE;

  private int syncsAwaited;

  /** Whether the node that would hint the agent has had a frame, and so knows where it is. */
  private boolean located;

  Batcher(GroupParts group, Uplink uplink, Runnable onFlush) {
    this.onFlush = onFlush;
    this.group = group;
    this.uplink = uplink;
    alarm = new Alarm(group.loop(), () -> flush(timedFor == Urgency.NOW && isLive()));
  }

  /** The least time for which an event waits for others, while it is not {@link #isEager}. */
  static long gatherMs(Urgency urgency) {
    return switch (urgency) {
      case NOW -> 0;
      case SOON, ON_HINT -> SOON_MS;
      case LATER -> LATER_MS;
    };
  }

  boolean isEager() {
    return group.clockMs().getAsLong() <= eagerUntilMs;
  }

  boolean isEmpty() {
    return nothingGathered() && syncsAwaited == 0;
  }

  /**
   * A place that cools often heats again at once. Where the new hint would be long on its way, the
   * pieces stay urgent a little longer, unless that would add to the work of a node that is behind.
   */
  void onHintWithdrawn() {
    if (uplink.hasOnlyLongLinks() && uplink.paceMs() == 0) {
      eagerUntilMs = group.presentMs() + HINT_LINGER_MS;
    }
  }

  /**
   * A routine batch that only waits for its sync counts as sent, but may be what a hint demands.
   */
  void hurryUnsynced() {
    if (isRoutineWaiting()) {
      flush(true);
    }
  }

  private boolean isRoutineWaiting() {
    return waiting != null && waiting.live && !waiting.urgent;
  }

  /** The hint that pieces were left to wait for may no longer come. */
  void stopAwaitingHint() {
    located = false;
    if (timedFor == Urgency.ON_HINT || timedFor == Urgency.SOON) {
      alarm.ringWithin(uplink.paceMs());
    }
  }

  void add(Event event, Urgency judged) {

    firstSeq = event.seq() - count++;
    newestMs = Math.max(newestMs, event.timeMs());
    uplink.flag(event.seq(), judged);
    if (judged == Urgency.NOW && uplink.paceMs() == 0 && uplink.hasOnlyLongLinks()) {
      // The hint that this event may earn takes a round trip, and the next pieces cannot wait.
      eagerUntilMs = Math.max(eagerUntilMs, event.timeMs() + uplink.roundTripMs() * 3 / 2);
    }
    Urgency urgency = judged == Urgency.ON_HINT && !located ? Urgency.SOON : judged;
    if (urgency != Urgency.LATER && event.timeMs() < eagerUntilMs) {
      urgency = Urgency.NOW;
    }
    if (urgency != Urgency.NOW && timedFor != null && timedFor.compareTo(urgency) >= 0) {
      return;
    }
    timedFor = urgency;
    if (!isLive()) {
      // An agent that has fallen behind must not also send more frames than one that has not.
      alarm.ringWithin(urgency == Urgency.NOW ? PAST_MS : Math.max(uplink.paceMs(), SOON_MS));
    } else if (urgency == Urgency.NOW) {
      flushUrgent();
    } else {
      alarm.ringWithin(Math.max(uplink.paceMs(), urgency == Urgency.SOON ? SOON_MS : LATER_MS));
    }
  }

  /**
   * Each urgent frame costs two syncs and a commit, so a node that is far behind gets them spaced
   * out. Holding back one that comes alone would save it nothing.
   */
  private void flushUrgent() {
    long spacedMs = urgentFlushMs + SOON_MS;
    if (uplink.paceMs() >= Timings.MOST_LAG_MS && Alarm.nowMs(group.loop()) < spacedMs) {
      alarm.ringBy(spacedMs);
    } else {
      flush(true);
    }
  }

  /** The window's last events leave with its marker, which seals nothing without them. */
  void add(RangeSet signedWindows, boolean urgent) {
    windows.addAll(signedWindows);
    newestMs = Math.max(newestMs, group.mission().endOf(signedWindows.max()));
    if (isLive()) {
      flush(urgent);
    } else {
      alarm.ringWithin(PAST_MS);
    }
  }

  void flush(boolean urgent) {
    // Earlier routine events go along with urgent ones. Only consecutive events prove a stay, so
    // urgent ones that arrived first could prove nothing.
    Flush overtaken = urgent && isRoutineWaiting() ? waiting : null;
    if (nothingGathered() && overtaken == null) {
      return;
    }
    if (urgent) {
      urgentFlushMs = Alarm.nowMs(group.loop());
    }
    Flush flush = new Flush(takeGathered(), urgent, isLive(), group.spool().syncsBegun());
    if (overtaken != null) {
      flush.items.addAll(overtaken.items);
      overtaken.items = EntryRanges.none();
    } else if (waiting != null && waiting.isLike(flush)) {
      waiting.items.addAll(flush.items);
      return;
    }
    waiting = flush;
    syncsAwaited++;
    group.spool().whenSynced(urgent, flush);
  }

  void close() {
    alarm.stop();
  }

  private EntryRanges takeGathered() {
    alarm.clear();
    RangeSet events = count == 0 ? new RangeSet() : RangeSet.of(firstSeq, firstSeq + count - 1);
    EntryRanges items = new EntryRanges(events, windows);
    located |= count > 0;
    onFlush.run();
    count = 0;
    windows = new RangeSet();
    timedFor = null;
    return items;
  }

  private boolean nothingGathered() {
    return count == 0 && windows.isEmpty();
  }

  private boolean isLive() {
    return group.presentMs() - newestMs < LIVE_AGE_MS;
  }
}
