package jigsaw.operator.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The report is about the place "yard". */
class WithheldNamesTest {
  private static final List<PlaceSpec> PLACES =
      Stream.of("yard", "port", "2", "4711", "2027/0412", "İzmir", "东区仓库", "site-9")
          .map(WithheldNamesTest::place)
          .toList();
  private static final Mission MISSION =
      Field.mission(Field.agent("a", 0))
          .withAreas(List.of(place("acme-fence"), place("")))
          .withRules(
              List.of(
                  new RuleSpec(
                      "crowding", "occupancy", RuleSpec.Scope.REACH, PLACES, 0, List.of())));

  @ParameterizedTest
  @CsvSource({
    "yard raised to 2 for the report on site-90, yard raised to 2 for the report on site-90",
    "As at 4711 under 2027/0412., As at [withheld] under [withheld].",
    "Also İzmir and PORT, Also [withheld] and [withheld]",
    "提高东区仓库3号和site-9的上限, 提高[withheld]3号和[withheld]的上限",
    "Moved to acme-fence, Moved to [withheld]"
  })
  void aReasonLosesOtherNamesAndNothingElse(String reason, String shown) {
    WithheldNames names = new WithheldNames(() -> List.of(MISSION), List.of("yard"), false);

    assertThat(names.takenOutOf(reason)).isEqualTo(shown);
  }

  private static PlaceSpec place(String name) {
    return new PlaceSpec(name, Field.square(0, 0, 100), 1);
  }
}
