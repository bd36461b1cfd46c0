package jigsaw.simulation;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.host.sim.Network;

/** How far a shard may move a guest's stamps: by the slowest round trip of this run's letters. */
final class HiddenLag {
  /** A narrow link holds letters up for longer, but a shard allows for no more. */
  private static final long MOST_MS = 1200;

  private static final long ROUNDING_MS = 2;

  /** A letter may take a detour, crosses the border, and is passed to its shard's leader. */
  private static final Pattern HOP = Pattern.compile("border(?:-backlog)?([a-z-]*)");

  private final Map<String, Long> slowestMicrosByHop = new HashMap<>();

  HiddenLag(Network network) {
    network.onTransit(this::note);
  }

  /** A clock that steps during a trip makes it seem of any length. */
  long allowedMs(boolean clocksWereWrong) {
    long oneWayMicros = slowestMicrosByHop.values().stream().mapToLong(Long::longValue).sum();
    return clocksWereWrong ? MOST_MS : Math.min(MOST_MS, 2 * oneWayMicros / 1000 + ROUNDING_MS);
  }

  private void note(String topic, long micros) {
    Matcher hop = HOP.matcher(topic);
    if (hop.lookingAt()) {
      slowestMicrosByHop.merge(hop.group(1), micros, Math::max);
    }
  }
}
