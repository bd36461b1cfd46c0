package jigsaw.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RestoreMark;
import jigsaw.control.RestoreWatch.Finding;
import jigsaw.control.RestoreWatch.Word;
import jigsaw.control.placement.LaterState;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.wire.Placement;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreWatchTest {
  private static final AgentSpec AGENT =
      new AgentSpec("d", "s", "r", null, 20, List.of(), 0, 5, AgentSpec.NO_AREA, "");
  private static final Mission MISSION =
      new Mission("m", 1, 0, Mission.NO_END, 10_000, 30, List.of(AGENT), List.of(), List.of());

  @ParameterizedTest
  @CsvSource({"false, 7, RESTORED", "false, 0, WHOLE", "true, 7, WHOLE"})
  void aBackupOnAnyNodeCountsUnlessTheMembersRanOn(boolean ranOn, long mark, Finding expected) {
    List<Placement.Node> nodes =
        IntStream.range(0, 6)
            .mapToObj(node -> new Placement.Node("n" + node, "", "host-" + node, 1, 2, 3))
            .toList();
    Configuration current = new Configuration(MISSION, PlacementPlanner.plan(MISSION, nodes, 1));
    List<Integer> members = current.placement().controlMembers();
    RestoreWatch watch = new RestoreWatch(() -> 0);
    members.forEach(
        node ->
            watch.hear(node, new Word(RestoreMark.NONE, false, ranOn, true, 1, LaterState.NONE)));
    assertThat(watch.find(current)).isEqualTo(ranOn ? Finding.WHOLE : Finding.NOT_YET_KNOWN);

    IntStream.range(0, nodes.size())
        .filter(node -> !members.contains(node))
        .forEach(node -> watch.hear(node, new Word(mark, false, false, true, 1, LaterState.NONE)));

    assertThat(watch.find(current)).isEqualTo(expected);
  }
}
