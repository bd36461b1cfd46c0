package jigsaw.operator.explain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

class ExplainerTest {
  @Test
  void anOffendersFixesComeBeforeTheJointViolationThatItsRecordNames() {
    EventRange honest = new EventRange(1, 2, 900);
    EventRange leap = new EventRange(7, 4, 5);
    Verdict speeding = Verdict.limits(7, 0, 10_000, Limit.SPEED, List.of(honest, leap), List.of());

    assertThat(Explainer.offenderFirst(speeding)).containsExactly(leap, honest);
  }
}
