package jigsaw.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.control.Fleets;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.schema.shard.StoredShardConfig;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

class ShardConfigTest {
  @Test
  void aShardsLogGetsOnlyWhatHasChanged() {
    Mission mission =
        Fleets.mission(1)
            .withAgents(
                IntStream.range(0, 60_000).mapToObj(i -> Fleets.agent(i, i / 100)).toList());
    Placement placement = PlacementPlanner.plan(mission, Fleets.nodes(6, 1), 2);
    ShardConfig held = new ShardConfig(1, new Rulebook(mission), placement);
    Mission lost = Amendment.end(mission, "a5", 20_000, true).mission();
    Mission next = new KeyTheft(7, 15_000).amend(lost).mission();

    StoredShardConfig stored = new ShardConfig(3, new Rulebook(next), placement).storedAfter(held);
    ShardConfig read = held.next(stored, held);

    assertThat(stored.getSerializedSize()).isLessThan(200);
    assertThat(List.of(read.rules().mission(), MissionCodec.decode(MissionCodec.encode(next))))
        .allMatch(next::equals);
    assertThat(read.placement().shardOfPlace()).isEqualTo(placement.shardOfPlace());
  }
}
