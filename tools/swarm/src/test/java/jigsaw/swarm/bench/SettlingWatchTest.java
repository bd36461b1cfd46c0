package jigsaw.swarm.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

class SettlingWatchTest {
  private final SettlingWatch settling = new SettlingWatch(30_000, 0);

  @Test
  void itWaitsWhileVerdictsSettle() {
    for (int step = 0; step < 5; step++) {
      settling.see(open(5 - step), step * 20_000L);
      assertThat(settling.isOver(step * 20_000L + 19_999)).isFalse();
    }
    settling.see(List.of(), 100_000);
    assertThat(settling.isOver(100_000)).isTrue();
  }

  @Test
  void windowsThatComeAndGoBesideAStuckOneAreNoProgress() {
    for (int second = 0; second <= 30; second++) {
      settling.see(open(1 + second % 2), second * 1000L);
    }
    assertThat(settling.isOver(30_001)).isTrue();
  }

  private static List<Verdict> open(int windows) {
    Missing silent = new Missing(0, 1, Missing.OPEN, 0, Missing.Cause.SILENT);
    return List.of(
        Verdict.unknown(
            new Verdict.Subject(0, 0, 0, windows * 10_000L),
            Evidence.INCOMPLETE,
            List.of(silent),
            false));
  }
}
