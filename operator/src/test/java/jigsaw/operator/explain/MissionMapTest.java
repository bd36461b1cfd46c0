package jigsaw.operator.explain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Selector;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.text.Json;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class MissionMapTest {
  @Test
  void aPageIsSmallWhateverItsShapesAndThePagesHaveEveryPlace() {
    List<PlaceSpec> circles =
        IntStream.range(0, 2000)
            .mapToObj(n -> new PlaceSpec("z" + n, Field.point(100 * n, 0).buffer(1000, 32), 0))
            .toList();
    Mission mission =
        Field.mission(Field.agent("a", 0))
            .withRules(
                List.of(
                    new RuleSpec("r", "occupancy", RuleSpec.Scope.REACH, circles, 0, List.of())));
    List<Placement.Node> nodes =
        IntStream.range(0, 3)
            .mapToObj(n -> new Placement.Node("n" + n, "", "h" + n, 1, 2, 3))
            .toList();
    Selector selector = new Selector(mission, PlacementPlanner.plan(mission, nodes, 1));
    MissionMap map = new MissionMap(List.of(new MissionMap.Sheet(selector, Focus.ALL)));

    List<String> names = new ArrayList<>();
    for (int offset = 0; offset >= 0; ) {
      String text = map.page(offset, 20_000).toString();
      assertThat(text.length()).isLessThan(3 << 20);
      JsonNode page = Json.MAPPER.readTree(text);
      page.path("features").forEach(one -> names.add(one.at("/properties/place").asString()));
      offset = page.hasNonNull("next_offset") ? page.path("next_offset").asInt() : -1;
    }
    assertThat(names).isEqualTo(circles.stream().map(PlaceSpec::name).toList());
  }
}
