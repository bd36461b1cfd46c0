package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.spec.Fix;

/**
 * Which agents a place's judge must ask about, so that judging a region does not cost more as other
 * regions are added. It goes by each agent's range and log, never by its home: a guest from across
 * a border is included, and so is everywhere an agent that has broken a limit.
 */
final class AgentsInRange {
  private final BitSet unbounded = new BitSet();
  private final int[][] boundedByPlace;

  AgentsInRange(
      Oracle oracle, OracleRule rule, OracleReach reach, Map<Integer, List<Loss>> lossesByAgent) {
    List<Optional<List<Integer>>> placesByAgent =
        IntStream.range(0, oracle.mission().agents().size())
            .parallel()
            .mapToObj(
                agent ->
                    reach
                        .placesInRange(
                            agent,
                            anchorsOf(
                                agent,
                                oracle.markers(),
                                lossesByAgent.getOrDefault(agent, List.of())))
                        .filter(_ -> oracle.breaches(agent).isEmpty()))
            .toList();
    List<IntStream.Builder> agentsByPlace =
        Stream.generate(IntStream::builder).limit(rule.spec().places().size()).toList();
    for (int agent = 0; agent < placesByAgent.size(); agent++) {
      unbounded.set(agent, placesByAgent.get(agent).isEmpty());
      for (int place : placesByAgent.get(agent).orElse(List.of())) {
        agentsByPlace.get(place).add(agent);
      }
    }
    boundedByPlace =
        agentsByPlace.stream().map(agents -> agents.build().toArray()).toArray(int[][]::new);
  }

  /** Every agent that may reach the place from any of its anchors, and perhaps others. */
  IntStream of(int place) {
    return IntStream.concat(unbounded.stream(), Arrays.stream(boundedByPlace[place]));
  }

  /** Those of them that are not sealed through the window by then. */
  IntStream unsealed(int place, long window, Seals seals, long atMs) {
    return IntStream.concat(
        unbounded.isEmpty()
            ? IntStream.empty()
            : seals.unsealed(window, atMs).filter(unbounded::get),
        Arrays.stream(boundedByPlace[place])
            .filter(agent -> seals.sealedAtMs(agent, window) > atMs));
  }

  private static List<Fix> anchorsOf(int agent, Markers markers, List<Loss> losses) {
    List<Fix> anchors = new ArrayList<>();
    LongStream.rangeClosed(markers.firstWindow() - 1, markers.lastWindow())
        .forEach(window -> Stream.ofNullable(markers.anchor(agent, window)).forEach(anchors::add));
    losses.forEach(loss -> Stream.ofNullable(loss.anchor()).forEach(anchors::add));
    return anchors;
  }
}
