package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.control.Control;
import jigsaw.control.admin.Outcome;
import jigsaw.core.bytes.Release;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs that do not read each other's formats never run together. */
class LaterFormatTest {
  /** A node with no mark on its disk learns from the control group that its program is too old. */
  @Test
  void itStopsWithoutTakingUpThatConfiguration() {
    Stage stage = Stage.of(new World(1), FoundBugsTest.fourNodes());
    SimNodes cluster = new SimNodes(stage);
    stage.await(Invariant.REDUNDANCY_RETURNS, 20_000, cluster::awaited);
    List<Control> controls =
        IntStream.range(0, cluster.size())
            .mapToObj(node -> Objects.requireNonNull(cluster.node(node)).control())
            .toList();
    int later = Release.current().newestFormat() + 1;

    new OrderSender(stage, cluster, () -> {})
        .give(
            "finalize",
            (current, _) -> new Outcome(FormatSetting.with(current, later), List.of()),
            _ -> {});
    stage.world().runFor(3000);

    assertThat(controls)
        .anyMatch(control -> control.misfit().getNow("").contains("finalized at format " + later))
        .allMatch(control -> FormatSetting.of(control.current()) < later);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 8000})
  void aNodeStopsBesideOneThatCannotReadWhatItWrites(long unheardMs) {
    ThreeRegions regions = ThreeRegions.unfinalized();
    regions.world.runFor(5000);
    assertThat(regions.node("n1").control().misfit()).isNotDone();

    Release old = new Release("0.6.0", Release.BASE_FORMAT);
    Release present = new Release(Release.NAME, Release.current().newestFormat());
    regions.world.runProgramsBy(
        (host, code) -> (host.machine().node() == 1 ? old : present).run(code));
    regions.machine("n2").crash();
    regions.machine("n2").disk().wipe();
    regions.machine("n2").restart();
    regions.machine("n1").restart();
    regions.world.network().isolate(regions.machine("n2").node());
    regions.world.runFor(unheardMs);
    regions.world.network().heal();
    regions.world.runFor(10_000);

    assertThat(regions.node("n1").control().misfit().getNow(""))
        .contains("n2 still runs release 0.6.0");
  }
}
