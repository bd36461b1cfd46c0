package jigsaw.rules.shared.presence;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import jigsaw.core.filter.Narrowing;
import jigsaw.core.log.RangeSet;
import jigsaw.rules.shared.presence.CellState.Visit;

/** By agent, the milliseconds in which it is taken to have been in a cell. */
record TimesInside(Map<Integer, RangeSet> byAgent) {
  static TimesInside of(List<Visit> visits) {
    Map<Integer, RangeSet> byAgent = new TreeMap<>();
    for (Visit one : visits) {
      byAgent
          .computeIfAbsent(one.agent(), _ -> new RangeSet())
          .add(one.stay().fromMs(), one.stay().toMs() - 1);
    }
    return new TimesInside(byAgent);
  }

  RangeSet of(int agent) {
    return byAgent.getOrDefault(agent, new RangeSet());
  }

  Collection<RangeSet> ofEach() {
    return byAgent.values();
  }

  RangeSet ofAny() {
    RangeSet any = new RangeSet();
    byAgent.values().forEach(any::addAll);
    return any;
  }

  TimesInside sharedWith(TimesInside other) {
    return each((agent, times) -> times.sharedWith(other.of(agent)));
  }

  TimesInside minus(TimesInside other) {
    return each((agent, times) -> times.minus(other.of(agent)));
  }

  /** Only the times at which each agent counts by these tags and permits. */
  TimesInside countedBy(Narrowing narrowing, int cell) {
    return each(
        (agent, times) ->
            times.isEmpty()
                ? times
                : times.sharedWith(
                    narrowing.countedTimes(agent, cell, times.first(0), times.max())));
  }

  private TimesInside each(BiFunction<Integer, RangeSet, RangeSet> change) {
    Map<Integer, RangeSet> changed = new TreeMap<>(byAgent);
    changed.replaceAll(change);
    return new TimesInside(changed);
  }
}
