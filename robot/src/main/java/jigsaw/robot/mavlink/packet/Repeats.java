package jigsaw.robot.mavlink.packet;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Recognises the packets of one system that a second radio or a router delivers again. */
final class Repeats {
  static final long MEMORY_MS = 30_000;

  private record Packet(int component, int sequence, int hash) {}

  private final LinkedHashMap<Packet, Long> heardMs = new LinkedHashMap<>();
  private final Map<Integer, Integer> lastSequences = new HashMap<>();

  boolean isRepeat(Frame frame, long nowMs) {
    while (!heardMs.isEmpty() && heardMs.firstEntry().getValue() < nowMs - MEMORY_MS) {
      heardMs.pollFirstEntry();
    }
    Packet packet = new Packet(frame.component(), frame.sequence(), frame.hash());
    // A heartbeat has the same bytes again when its number comes round.
    if (heardMs.containsKey(packet)
        && !frame.follows(lastSequences.getOrDefault(frame.component(), 0))) {
      return true;
    }
    heardMs.putLast(packet, nowMs);
    lastSequences.put(frame.component(), frame.sequence());
    return false;
  }
}
