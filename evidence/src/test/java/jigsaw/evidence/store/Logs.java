package jigsaw.evidence.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;

/** Agents' logs in which every entry follows from its agent and number. */
public final class Logs {
  public static final long START_MS = 1_799_128_800_000L;
  static final long STEP_MS = 50;

  private Logs() {}

  /** A drone at about 20 m/s: three in ten events emit, and one in 32 collects. */
  static Event event(int agent, long seq) {
    long noise = (seq * 0x9E3779B97F4A7C15L + agent * 0xC2B2AE3D27D4EB4FL) >>> 40;
    long timeMs = START_MS + seq * STEP_MS;
    int latE7 = 539_921_000 + agent * 999 + (int) (seq * 70 + noise % 40);
    int lonE7 = -15_418_000 - agent * 777 - (int) (seq * 100 + noise % 50);
    Event event =
        noise % 32 == 0
            ? Event.collect(timeMs, latE7, lonE7, "radio_metadata", "site-412")
            : noise % 10 < 3
                ? Event.emit(timeMs, latE7, lonE7, noise % 300)
                : Event.position(timeMs, latE7, lonE7);
    return event.stamped(seq, timeMs);
  }

  public static EventBatch batch(int agent, long first, long last) {
    List<Event> events = new ArrayList<>();
    for (long seq = first; seq <= last; seq++) {
      events.add(event(agent, seq));
    }
    return new EventBatch(agent, events);
  }

  /** Other content for the same numbers, at other times. */
  public static EventBatch otherAccount(int agent, long first, long last) {
    return new EventBatch(
        agent,
        batch(agent, first, last).events().stream()
            .map(event -> event.stamped(event.seq(), event.timeMs() + 3_600_000))
            .toList());
  }

  public static Marker marker(int agent, long window, long lastSeq) {
    byte[] signature = new byte[Marker.SIGNATURE_BYTES];
    Arrays.fill(signature, (byte) (window + agent));
    return new Marker(agent, window, lastSeq, new byte[DigestChain.BYTES], true, signature);
  }
}
