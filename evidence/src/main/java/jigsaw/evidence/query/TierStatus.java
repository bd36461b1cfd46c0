package jigsaw.evidence.query;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A snapshot of the squads that one node holds and of their agents.
 *
 * @param diskFull whether new evidence is refused for lack of space
 * @param counters totals since the node started, by their snake_case names
 * @param lags for the squad tier and each shard, how far it is behind with this node's work
 */
public record TierStatus(
    List<AgentStatus> agents,
    List<SquadStatus> squads,
    boolean diskFull,
    Map<String, Long> counters,
    List<TierLag> lags) {
  /** Left free for checkpoints, compaction and the mission tier's logs. */
  public static final long RESERVE_BYTES = 256L << 20;

  /** That of a node whose tiers all keep up. */
  public TierStatus(
      List<AgentStatus> agents,
      List<SquadStatus> squads,
      boolean diskFull,
      Map<String, Long> counters) {
    this(agents, squads, diskFull, counters, List.of());
  }

  public TierStatus plus(TierStatus other) {
    Map<String, Long> sums = new TreeMap<>(counters);
    other.counters.forEach((name, total) -> sums.merge(name, total, Long::sum));
    Map<String, TierLag> byTier = new LinkedHashMap<>();
    Stream.concat(lags.stream(), other.lags.stream())
        .forEach(lag -> byTier.merge(lag.tier(), lag, TierLag::plus));
    return new TierStatus(
        Stream.concat(agents.stream(), other.agents.stream())
            .sorted(Comparator.comparingInt(AgentStatus::agent))
            .toList(),
        Stream.concat(squads.stream(), other.squads.stream())
            .sorted(Comparator.comparingInt(SquadStatus::squad))
            .toList(),
        diskFull || other.diskFull,
        sums,
        List.copyOf(byTier.values()));
  }
}
