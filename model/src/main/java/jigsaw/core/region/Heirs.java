package jigsaw.core.region;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;

/** A region lives on in those to which its agents went, if that left it empty. */
public final class Heirs {
  private final Map<RosterRegion, Long> emptiedMs = new HashMap<>();
  private final Map<RosterRegion, NavigableMap<Long, Set<RosterRegion>>> moves = new HashMap<>();

  public Heirs(Mission mission) {
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      List<ServicePeriod.Row> rows = mission.rosterHistory(agent).rows();
      long leavesMs = mission.service(agent).leavesMs();
      rows.forEach(
          row ->
              emptiedMs.merge(
                  new RosterRegion(row.spec().region()),
                  Math.min(row.untilMs(), leavesMs),
                  Math::max));
      for (int row = 1; row < rows.size(); row++) {
        RosterRegion left = new RosterRegion(rows.get(row - 1).spec().region());
        RosterRegion entered = new RosterRegion(rows.get(row).spec().region());
        if (!left.equals(entered)) {
          moves
              .computeIfAbsent(left, _ -> new TreeMap<>())
              .computeIfAbsent(rows.get(row - 1).untilMs(), _ -> new HashSet<>())
              .add(entered);
        }
      }
    }
  }

  /** The region itself, unless it has heirs. */
  public Set<RosterRegion> of(RosterRegion region) {
    return after(Long.MIN_VALUE, region);
  }

  private Set<RosterRegion> after(long sinceMs, RosterRegion region) {
    NavigableMap<Long, Set<RosterRegion>> away = moves.get(region);
    return away == null
            || away.lastKey() <= sinceMs
            || away.lastKey() < emptiedMs.getOrDefault(region, 0L)
        ? Set.of(region)
        : away.lastEntry().getValue().stream()
            .flatMap(heir -> after(away.lastKey(), heir).stream())
            .collect(Collectors.toUnmodifiableSet());
  }
}
