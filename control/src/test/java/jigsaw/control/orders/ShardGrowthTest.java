package jigsaw.control.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ConfigurationDelta;
import jigsaw.control.placement.Founding;
import jigsaw.control.placement.LaterState;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.control.placement.Restores;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.StatedMission;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

class ShardGrowthTest {
  private static final long NOW_MS = Field.START_MS + 86_400_000;
  private static final List<Placement.Node> NODES =
      IntStream.range(0, 6)
          .mapToObj(n -> new Placement.Node("n" + n, "s", "h" + n, 1, 2, 3))
          .toList();

  @Test
  void aShardThatIsAddedAfterARestoreIsNotTheLostOneOfItsNumber() {
    Configuration restored = Restores.begin(first(), List.of(), LaterState.NONE, NOW_MS);
    Configuration resumed = Restores.resume().applyTo(restored, NOW_MS).next();
    Configuration grown = withEmptyShard(new ShardGrowth(false), resumed);

    assertThat(ShardGrowth.shardsKeptSince(grown, 0)).isOne();
    assertThat(ShardGrowth.shardsKeptSince(grown, Restores.history(grown))).isEqualTo(2);
  }

  @Test
  void aNewShardGoesToIdleNodesAndTakesHalfTheMeasuredLoad() {
    Configuration grown = withEmptyShard(new ShardGrowth(false), first());
    assertThat(grown.placement().addedShards()).containsExactly(List.of(3, 4, 5));
    assertThat(grown.placement().shardOf(Verdict.LIMITS, 1)).isZero();

    // Two zones carry nearly all, and the western one is half.
    Configuration moved =
        new ShardGrowth(false)
            .movePlaces((rule, place) -> rule == 1 && place % 3 == 0 ? 100 : 0)
            .applyTo(grown, NOW_MS)
            .next();
    assertThat(takenBy(moved)).contains("radio west").doesNotContain("radio far");
    assertThat(moved.placement().keepsPlacesOf(first().placement())).isTrue();
    assertThat(
            MissionItems.of(StatedMission.latest(moved.mission()))
                .differingFrom(MissionItems.of(first().mission())))
        .isEmpty();
    assertThat(
            ConfigurationDelta.read(
                    List.of(first()), new ByteReader(ConfigurationDelta.between(first(), moved)))
                .orElseThrow()
                .placement())
        .isEqualTo(moved.placement());
    assertThat(new ShardGrowth(false).movePlaces((_, _) -> 1).applyTo(moved, NOW_MS).changes())
        .isEmpty();
  }

  @Test
  void aLongLookbackMovesOnlyIfAskedForAndIfItsEvidenceIsKept() {
    assertThat(takenWithBusySites(false, first()))
        .isNotEmpty()
        .noneMatch(name -> name.startsWith("jigsaw"));
    assertThat(takenWithBusySites(true, first())).contains("jigsaw west");
    assertThat(takenWithBusySites(true, RetentionSetting.with(first(), OptionalLong.of(3_600_000))))
        .isNotEmpty()
        .noneMatch(name -> name.startsWith("jigsaw"));
  }

  @Test
  void placesThatRegionsShareStay() {
    SequencedMap<String, List<Placement.Node>> nodes = new LinkedHashMap<>();
    nodes.put("west", NODES.subList(0, 3));
    nodes.put("east", NODES.subList(3, 6));
    Configuration west = Founding.of(Borderland.mission(), nodes, 1).region("west");
    assertThat(takenWithBusySites(true, west.withPlacement(west.placement().withNodes(NODES))))
        .isNotEmpty()
        .allMatch(name -> name.endsWith("west"));
  }

  private static List<String> takenWithBusySites(boolean longLookbacks, Configuration before) {
    ShardGrowth growth = new ShardGrowth(longLookbacks);
    return takenBy(
        growth
            .movePlaces((rule, place) -> rule == 0 ? 10 * place : 0)
            .applyTo(withEmptyShard(growth, before), NOW_MS)
            .next());
  }

  private static Configuration withEmptyShard(ShardGrowth growth, Configuration before) {
    return growth
        .addShards(NODES.stream().map(Placement.Node::name).toList(), nodes -> nodes / 3)
        .applyTo(before, NOW_MS)
        .next();
  }

  private static List<String> takenBy(Configuration moved) {
    List<String> taken = new ArrayList<>();
    for (int rule = 0; rule < moved.mission().rules().size(); rule++) {
      RuleSpec spec = moved.mission().rules().get(rule);
      for (int place = 0; place < spec.places().size(); place++) {
        if (moved.placement().shardOf(rule, place) == 1) {
          taken.add(spec.name() + " " + spec.places().get(place).name());
        }
      }
    }
    return taken;
  }

  /** Its sites look back six hours. */
  private static Configuration first() {
    Mission plain = Borderland.mission();
    List<RuleSpec> rules = new ArrayList<>(plain.rules());
    RuleSpec sites = rules.getFirst();
    rules.set(
        0,
        new RuleSpec(
            sites.name(), sites.type(), sites.scope(), sites.places(), 21_600_000, sites.kinds()));
    Mission mission = plain.withRules(rules);
    return new Configuration(
        mission, PlacementPlanner.plan(mission, NODES.subList(0, 3), 1).withNodes(NODES));
  }
}
