package jigsaw.core.change;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.junit.jupiter.api.Test;

class PermitHistoryTest {
  private static final long T = Field.START_MS;
  private final Mission plain = Field.mission(Field.agent("a", 0));
  private final Mission permitting =
      plain.withRules(
          plain.rules().stream()
              .map(
                  rule ->
                      rule.withEachPlace(
                          place -> place.withPermits(List.of(permit(T, T + 40_000)))))
              .toList());

  @Test
  void neitherGivingNorEndingAPermitReachesBack() {
    Mission given = Amendment.apply(plain, permitting, T + 10_000).mission();
    assertThat(latest(given)).containsExactly(permit(T + 10_000, T + 40_000));
    assertThat(Amendment.ifAny(given, permitting, T + 20_000)).as("the same files again").isEmpty();

    Mission ended = Amendment.apply(given, plain, T + 20_000).mission();
    assertThat(latest(ended)).containsExactly(permit(T + 10_000, T + 20_000));
    assertThat(latest(Amendment.apply(ended, permitting, T + 30_000).mission()))
        .containsExactly(permit(T + 10_000, T + 20_000), permit(T + 30_000, T + 40_000));
  }

  @Test
  void aRenamedRuleKeepsItsPastAndAnotherOnTheSameGroundGetsNone() {
    RuleSpec old = permitting.rules().getFirst();
    Mission before = permitting.withRules(List.of(old));
    for (List<String> kinds : List.of(old.kinds(), List.of("soil", "water"))) {
      RuleSpec next =
          new RuleSpec(
              "next",
              old.type(),
              old.scope(),
              plain.rules().getFirst().places(),
              old.withinMs(),
              kinds);

      Mission after =
          Amendment.apply(before, before.withRules(List.of(next)), T + 10_000).mission();

      assertThat(after.rules().getLast().places().getLast().terms().permits())
          .isEqualTo(kinds.equals(old.kinds()) ? List.of(permit(T, T + 10_000)) : List.of());
    }
  }

  @Test
  void aRuleThatIsRenamedAndEditedKeepsThePastOfAPermitThatItKeeps() {
    RuleSpec old = permitting.rules().getFirst();
    Mission before = permitting.withRules(List.of(old));
    RuleSpec next =
        new RuleSpec(
            "next", old.type(), old.scope(), old.places(), 2 * old.withinMs(), old.kinds());

    Mission after = Amendment.apply(before, before.withRules(List.of(next)), T + 10_000).mission();

    assertThat(after.rules().getLast().places().getLast().terms().permits())
        .containsExactly(permit(T, T + 40_000));
  }

  @Test
  void aForgottenPermitIsFoundUnderAPlacesFormerName() {
    Mission before = permitting.endingAt(Mission.NO_END);
    RuleSpec renamed =
        plain
            .rules()
            .getFirst()
            .withEachPlace(old -> new PlaceSpec("new-" + old.name(), old.shape(), old.limit()));
    Mission ran =
        Amendment.apply(before, before.withRules(List.of(renamed)), T + 86_400_000).mission();

    assertThat(latest(ran)).isEmpty();
    assertThat(latest(ran.withRules(PermitHistory.withForgotten(List.of(renamed), ran))))
        .containsExactly(permit(T, T + 40_000));
  }

  private static List<Permit> latest(Mission mission) {
    return mission.rules().getFirst().places().getLast().terms().permits();
  }

  private static Permit permit(long fromMs, long toMs) {
    return new Permit("p", List.of("a"), fromMs, toMs);
  }
}
