package jigsaw.mission.shard;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.host.Loop;
import jigsaw.host.Peers;

/**
 * The time that a leader may put in the log. A shard's time never goes back, so one wrong clock
 * must not set it: members tell each other their clocks, and a leader's own counts only as far as
 * it agrees with the middle one of the three.
 */
final class ShardClock {
  static final long TOLERANCE_MS = 250;
  private static final int FORMAT = 1;

  private final Loop loop;
  private final Peers peers;
  private final String topic;
  private final Supplier<List<Integer>> others;

  /** Each member's clock less our monotonic one. It is kept, so a dead member still has a say. */
  private final Map<Integer, Long> offsetsMs = new TreeMap<>();

  ShardClock(int shard, Loop loop, Peers peers, Supplier<List<Integer>> others) {
    this.loop = loop;
    this.peers = peers;
    this.topic = "shard-clock/" + shard;
    this.others = others;
    peers.listen(
        topic,
        loop,
        (node, incarnation, message) -> {
          ByteReader in = new ByteReader(message);
          in.version(FORMAT, "a member's clock");
          offsetsMs.put(node, in.signed() - monotonicMs());
        });
  }

  void tellOthers() {
    byte[] message = new ByteWriter().u8(FORMAT).signed(loop.wallMs()).toBytes();
    others.get().forEach(node -> peers.send(node, topic, message));
  }

  /** The time, or 0 while no other member's clock is known. */
  long nowMs() {
    long ownMs = loop.wallMs();
    List<Long> clocksMs = new ArrayList<>(List.of(ownMs));
    for (int node : others.get()) {
      Long offsetMs = offsetsMs.get(node);
      if (offsetMs != null) {
        clocksMs.add(offsetMs + monotonicMs());
      }
    }
    if (clocksMs.size() == 1) {
      return 0;
    }
    Collections.sort(clocksMs);
    long middleMs = clocksMs.get((clocksMs.size() - 1) / 2);
    return Math.max(0, Math.clamp(ownMs, middleMs - TOLERANCE_MS, middleMs + TOLERANCE_MS));
  }

  private long monotonicMs() {
    return Math.floorDiv(loop.monotonicNanos(), 1_000_000);
  }
}
