package jigsaw.judge.oracle;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import jigsaw.core.verdict.EventRange;

/** The part of the agents' evidence that a proof may use. */
public interface Held {
  Held EVERYTHING = (agent, seq) -> true;
  Held NOTHING = (agent, seq) -> false;

  boolean event(int agent, int seq);

  /** Whether what no Clear waits for counts: late records, and the fixes of a stand-down. */
  default boolean unawaited() {
    return true;
  }

  default boolean marker(int agent, long window) {
    return true;
  }

  default boolean sealed(int agent, long window) {
    return true;
  }

  /** Whether this off is taken at its word. No proof may do that. */
  default boolean trustsOff(int agent, int seq, boolean isLast) {
    return false;
  }

  /** The same evidence, if every off keeps its promise unless one of these events follows it. */
  default Held withPromises(Held returns) {
    Held all = this;
    return new Held() {
      @Override
      public boolean event(int agent, int seq) {
        return all.event(agent, seq);
      }

      @Override
      public boolean marker(int agent, long window) {
        return all.marker(agent, window);
      }

      @Override
      public boolean sealed(int agent, long window) {
        return all.sealed(agent, window);
      }

      @Override
      public boolean trustsOff(int agent, int seq, boolean isLast) {
        return isLast || !returns.event(agent, seq + 1);
      }
    };
  }

  /** This evidence without what no Clear waits for. */
  static Held timely(Held events) {
    return new Held() {
      @Override
      public boolean event(int agent, int seq) {
        return events.event(agent, seq);
      }

      @Override
      public boolean marker(int agent, long window) {
        return events.marker(agent, window);
      }

      @Override
      public boolean sealed(int agent, long window) {
        return events.sealed(agent, window);
      }

      @Override
      public boolean unawaited() {
        return false;
      }
    };
  }

  /** The events that a record names, with all the agents' markers. */
  static Held named(List<EventRange> ranges) {
    Map<Integer, List<EventRange>> byAgent =
        ranges.stream().collect(Collectors.groupingBy(EventRange::agent));
    return (agent, seq) -> {
      for (EventRange range : byAgent.getOrDefault(agent, List.of())) {
        if (range.first() <= seq && seq <= range.last()) {
          return true;
        }
      }
      return false;
    };
  }
}
