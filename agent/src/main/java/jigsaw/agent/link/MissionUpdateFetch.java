package jigsaw.agent.link;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Loop;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Asks how the mission has changed whenever the placement has, as every change of the mission makes
 * a new one. It takes a page at a time, on whichever link is active, so live traffic goes between.
 */
final class MissionUpdateFetch {
  /** A change applies at least 3 s after it is made, and a fleet need not ask all at once. */
  private static final long SPREAD_MS = 3000;

  /** A page then takes half of a 64 kbit/s radio. */
  private static final long PAGE_PAUSE_MS = 500;

  private static final long RETRY_MS = 2000;
  private static final int MAX_BYTES = 8 << 20;

  private final RandomGenerator random;
  private final Supplier<@Nullable ReplicaLink> active;
  private final Uplink.Listener listener;
  private final Alarm alarm;
  private ByteWriter received = new ByteWriter(0);
  private int changeNumber;
  private int comingChangeNumber;
  private int comingFromNode;
  private long announcedVersion;
  private long answeredVersion;
  private long history;

  /** The changes that the agent knows may be those of a history that a restore has lost. */
  private boolean afresh;

  MissionUpdateFetch(
      Loop loop,
      RandomGenerator random,
      int changeNumber,
      Supplier<@Nullable ReplicaLink> active,
      Uplink.Listener listener) {
    this.random = random;
    this.changeNumber = changeNumber;
    this.active = active;
    this.listener = listener;
    alarm = new Alarm(loop, this::ask);
  }

  /** A node has named its history. The agent's mission does not say which it is from. */
  void enter(long named) {
    if (named > history) {
      history = named;
      answeredVersion = -1;
      alarm.ringWithin(random.nextLong(SPREAD_MS));
      afresh = true;
      changeNumber = 0;
      received = new ByteWriter(0);
      listener.restored();
    }
  }

  void announced(long placementVersion) {
    if (placementVersion > announcedVersion) {
      announcedVersion = placementVersion;
      alarm.ringWithin(random.nextLong(SPREAD_MS));
    }
  }

  /** Two nodes may compress a mission update differently, so their pages are never mixed. */
  void heard(int node, ToAgent.Page page) {
    if (!page.ask().equals(question()) || page.placementVersion() < history) {
      return;
    }
    boolean continues =
        received.size() == 0
            || (page.changeNumber() == comingChangeNumber && node == comingFromNode);
    comingFromNode = node;
    comingChangeNumber = page.changeNumber();
    if (!continues || received.size() > MAX_BYTES) {
      received = new ByteWriter(0);
    } else {
      received.raw(page.bytes());
    }
    if (!continues || !page.last()) {
      alarm.ringWithin(PAGE_PAUSE_MS);
      return;
    }
    answeredVersion = Math.max(answeredVersion, page.placementVersion());
    if (afresh || comingChangeNumber > changeNumber) {
      changeNumber = comingChangeNumber;
      listener.updated(received.toBytes(), afresh);
      afresh = false;
    } else {
      listener.unchanged();
    }
    received = new ByteWriter(0);
  }

  /** Asks once even if no change has been announced. */
  void askAnyway() {
    answeredVersion = -1;
    alarm.ringWithin(PAGE_PAUSE_MS);
  }

  void close() {
    alarm.stop();
  }

  private FromAgent.Ask question() {
    return new FromAgent.Ask(changeNumber, received.size());
  }

  private void ask() {
    if (answeredVersion < announcedVersion) {
      ReplicaLink link = active.get();
      if (link != null && link.health().answers()) {
        link.ask(question());
      }
      alarm.ringWithin(RETRY_MS);
    }
  }
}
