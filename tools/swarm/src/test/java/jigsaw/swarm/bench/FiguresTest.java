package jigsaw.swarm.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.judge.Timing;
import jigsaw.swarm.bench.machine.NodeFault;
import jigsaw.swarm.bench.machine.Processes;
import org.junit.jupiter.api.Test;

class FiguresTest {
  @Test
  void percentilesAreWaitsThatHappened() {
    Stream<Timing.Wait> waits =
        IntStream.rangeClosed(1, 150)
            .mapToObj(i -> new Timing.Wait(Timing.Kind.LIVE, 0, 0, 0, true, 0, 151 - i, 0));
    assertThat(Spread.of("all", waits)).isEqualTo(new Spread("all", 150, 75, 149, 150));
  }

  @Test
  void noSamplesGiveNoFigureRatherThanZero() {
    assertThat(Spread.of("none", Stream.empty()).p99Ms()).isNaN();
  }

  @Test
  void readsFaults() {
    assertThat(NodeFault.parse("old:n3,n1@1m+5s", 3))
        .isEqualTo(new NodeFault(NodeFault.Kind.OLD, List.of(2, 0), 60_000, 5000));
    assertThatThrownBy(() -> NodeFault.parse("kill:n0@5s", 3))
        .hasMessageContaining("kill:n1@60s+10s");
  }

  @Test
  void bulkWorkGetsTheClustersFolderAndItsFailureFailsTheRun() throws Exception {
    List<String> lines = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    BulkWork.parse("0s:echo at:$CLUSTER; exit 3").run(Path.of("/c"), 0, lines::add, problems::add);

    assertThat(lines).startsWith("bulk work: at:/c");
    assertThat(problems).singleElement().asString().endsWith("exited 3");
    assertThatThrownBy(() -> BulkWork.parse("20s")).hasMessageContaining("20s:COMMAND");
  }

  @Test
  void countsTheCoresOfAList() {
    assertThat(Processes.cpuCount("0-3,8")).isEqualTo(5);
  }
}
