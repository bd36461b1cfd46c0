package jigsaw.core.region;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.change.Amendment;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntentTest {
  @ParameterizedTest
  @CsvSource({"0, 500, true", "1, 500, true", "500, 0, false"})
  void neighboursHearFirstOfAHigherMaxEmit(long before, long after, boolean told) {
    assertThat(isTold(missionWith(before, -100, 200), missionWith(after, -100, 200)))
        .isEqualTo(told);
  }

  @ParameterizedTest
  @CsvSource({"-50, 100, false", "-50, 160, true", "-200, 400, true"})
  void andOfAnAreaUnlessItLiesInTheOldOne(int cornerM, int sideM, boolean told) {
    assertThat(isTold(missionWith(0, -100, 200), missionWith(0, cornerM, sideM))).isEqualTo(told);
  }

  private static boolean isTold(Mission before, Mission stated) {
    Mission after = Amendment.apply(before, stated, Field.START_MS + 10_000).mission();
    return Intent.between("order", before, after).isPresent();
  }

  private static Mission missionWith(long maxEmit, int cornerM, int sideM) {
    return Field.mission(new AgentSpec("a", "s", "r", null, 10, List.of(), 50, maxEmit, 0, ""))
        .withAreas(List.of(new PlaceSpec("field", Field.square(cornerM, cornerM, sideM), 0)));
  }
}
