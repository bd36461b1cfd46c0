package jigsaw.core.scope;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;

/**
 * Records with a mission of their own, which holds only the agents and places that they name. So
 * their reader needs no other.
 */
public record NamedRecords(Mission mission, List<Verdict> records) {
  /** Of an agent or a place that is not {@code shown}, only the name is given. */
  public static NamedRecords of(
      Mission whole, List<Verdict> records, MissionParts.PlaceTest shown) {
    Map<Integer, BitSet> named = new HashMap<>();
    IntStream.range(Verdict.LIMITS, whole.rules().size())
        .forEach(rule -> named.put(rule, new BitSet()));
    IntBinaryOperator note =
        (rule, place) -> {
          Objects.requireNonNull(named.get(rule)).set(place);
          return place;
        };
    records.forEach(record -> record.renumbered(note));
    BitSet agents = Objects.requireNonNull(named.get(Verdict.LIMITS));
    agents.or(MissionParts.withEarlierLogs(whole, agents::get));

    // By rule, from LIMITS on: the whole mission's numbers, in the order of the new ones.
    int[][] numbers =
        new TreeMap<>(named)
            .values().stream().map(set -> set.stream().toArray()).toArray(int[][]::new);
    IntBinaryOperator fresh =
        (rule, place) -> Arrays.binarySearch(numbers[rule - Verdict.LIMITS], place);
    Mission part =
        MissionParts.only(whole, agents::get, (rule, place) -> fresh.applyAsInt(rule, place) >= 0);
    return new NamedRecords(
        WithheldMission.withOnlyNamesOf(
            part, (rule, place) -> !shown.takes(rule, numbers[rule - Verdict.LIMITS][place])),
        records.stream().map(record -> record.renumbered(fresh)).toList());
  }
}
