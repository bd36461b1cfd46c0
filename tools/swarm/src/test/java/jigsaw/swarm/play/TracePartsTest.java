package jigsaw.swarm.play;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TracePartsTest {
  @Test
  void eachShareGetsItsOwnLinesInOrder(@TempDir Path folder) throws IOException {
    List<TraceLine> lines = new ArrayList<>();
    for (int i = 0; i < 40_000; i++) {
      lines.add(new TraceLine.Recorded(i % 4, Event.collect(i, i, -i, "imagery", "site-" + i)));
    }
    TraceLine.LinkChange slow =
        new TraceLine.LinkChange(50_000, TraceLine.Effect.UP, List.of(0, 1, 3), 40, 5, 64, 0.01);
    Iterator<TraceLine> trace = Stream.concat(lines.stream(), Stream.of(slow)).iterator();

    long lastEventMs =
        TraceParts.split(
            () -> trace.hasNext() ? trace.next() : null,
            new FleetLayout(Portion.WHOLE, 4, 2, 2),
            folder);

    List<TraceLine> expected = new ArrayList<>(lines);
    expected.removeIf(line -> line.timeMs() % 2 == 0);
    expected.add(slow.withAgents(List.of(1, 3)));
    try (TraceSource part = TraceParts.open(folder, 1)) {
      assertThat(Stream.generate(part::next).takeWhile(Objects::nonNull).toList())
          .isEqualTo(expected);
    }
    assertThat(lastEventMs).isEqualTo(39_999);
  }

  @Test
  void processesFitTheLimitOnOpenFiles() {
    assertThat(FleetLayout.of(Portion.WHOLE, 6000, 0, 20_000, 16))
        .isEqualTo(new FleetLayout(Portion.WHOLE, 6000, 1, 8));
    assertThat(FleetLayout.of(Portion.WHOLE, 6000, 0, 20_000, 2).shares()).isEqualTo(4);
    assertThat(FleetLayout.of(Portion.WHOLE, 6000, 1, 10_000, 16))
        .isEqualTo(new FleetLayout(Portion.WHOLE, 6000, 2, 8));
    assertThat(FleetLayout.of(Portion.WHOLE, 6000, 1000, 20_000, 16))
        .isEqualTo(new FleetLayout(Portion.WHOLE, 6000, 1000, 1000));
    assertThat(FleetLayout.of(Portion.WHOLE, 5, 1000, 20_000, 16))
        .isEqualTo(new FleetLayout(Portion.WHOLE, 5, 5, 5));
    assertThat(FleetLayout.of(Portion.WHOLE, 600, 0, 1024, 16).processes()).isEqualTo(2);
  }

  @Test
  void loadMachinesTogetherPlayEachAgentOnce() {
    List<Integer> played = new ArrayList<>();
    for (String portion : List.of("1/3", "2/3", "3/3")) {
      FleetLayout layout = FleetLayout.of(Portion.parse(portion), 100, 4, 20_000, 16);
      for (int share = 0; share < layout.shares(); share++) {
        int own = share;
        assertThat(IntStream.range(0, 100).filter(agent -> layout.shareOf(agent) == own))
            .isEqualTo(layout.agentsOf(share));
        played.addAll(layout.agentsOf(share));
      }
    }
    assertThat(played)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 100).boxed().toList());
  }

  @Test
  void darkAgentsShareNoThreadWithOthersWhereThereAreTheCores() {
    FleetLayout even = FleetLayout.of(Portion.parse("2/3"), 6000, 2, 20_000, 16);
    FleetLayout layout = even.withDarkApart(5960, 16);

    List<Integer> dealt = new ArrayList<>();
    for (int process = 0; process < layout.processes(); process++) {
      for (int share : layout.sharesOf(process)) {
        List<Integer> agents = layout.agentsOf(share);
        assertThat(agents.stream().map(agent -> agent >= 5960).distinct()).hasSize(1);
        for (int agent : agents) {
          assertThat(layout.shareOf(agent)).isEqualTo(share);
          assertThat(agents.get(layout.slotOf(agent))).isEqualTo(agent);
        }
        dealt.addAll(agents);
      }
    }

    assertThat(dealt).hasSize(2000).doesNotHaveDuplicates();
    assertThat(even.withDarkApart(5960, 4)).isEqualTo(even);
  }
}
