package jigsaw.core.spec;

import java.util.List;
import jigsaw.core.log.Event;

/**
 * A mission as its files state it. Everywhere else an agent, a rule and a place are indexes into
 * these lists, and a window is its index counted from the epoch.
 *
 * @param endsMs {@link #NO_END} if the mission has no end
 */
public record Mission(
    String name,
    int version,
    long startsMs,
    long endsMs,
    long windowMs,
    double positionErrorM,
    List<AgentSpec> agents,
    List<PlaceSpec> areas,
    List<RuleSpec> rules) {
  public static final long NO_END = Event.MAX_TIME_MS + 1;

  public long windowOf(long timeMs) {
    return Math.floorDiv(timeMs, windowMs);
  }

  public long startOf(long window) {
    return window * windowMs;
  }

  public long endOf(long window) {
    return (window + 1) * windowMs;
  }

  public long firstWindow() {
    return windowOf(startsMs);
  }

  public long lastWindow() {
    return windowOf(endsMs - 1);
  }

  public Mission withAgents(List<AgentSpec> newAgents) {
    return new Mission(
        name, version, startsMs, endsMs, windowMs, positionErrorM, newAgents, areas, rules);
  }
}
