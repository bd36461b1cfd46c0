package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import jigsaw.control.orders.MissionChanges;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

/** West's zone holds all three regions, with a budget of 100 in 5 s. East and far sum it. */
class MovedSummedZoneTest {
  private final ThreeRegions regions =
      new ThreeRegions(1, withZoneOf(Borderland.mission(), "west"), 2);

  @Test
  void itIsJudgedByAnotherOwnerAndThenSummedAgainForItsFirst() {
    assertThat(witnessesAt("west")).containsExactlyInAnyOrder("w-1", "region:east", "region:far");
    move("west", "east");
    assertThat(witnessesAt("east")).containsExactlyInAnyOrder("w-1", "e-1", "f-1");
    move("east", "west");
    assertThat(witnessesAt("west")).containsExactlyInAnyOrder("w-1", "region:east", "region:far");
  }

  private void move(String from, String to) {
    regions.order(from, BorderOrdersTest.edit(MissionChanges.SOON, own -> withZoneOf(own)));
    regions.intoNextWindow(13_000);
    regions.order(to, BorderOrdersTest.edit(MissionChanges.SOON, own -> withZoneOf(own, to)));
  }

  /** Stays just under the budget, then breaks it, and returns whom the Violation names. */
  private List<String> witnessesAt(String owner) {
    assertThat(afterEachEmits(33, owner)).matches(Verdict::isAllClear);
    Verdict broken = afterEachEmits(34, owner);
    assertThat(broken).matches(one -> one.answer() == Answer.VIOLATION && one.settled());
    return broken.events().stream()
        .map(range -> regions.slice(owner).agents().get(range.agent()).name())
        .toList();
  }

  private Verdict afterEachEmits(long amount, String owner) {
    long windowMs = regions.intoNextWindow(22_000) + 20_000;
    Stream.of("w-1", "e-1", "f-1").forEach(name -> regions.robot(name).emit(amount));
    regions.intoNextWindow(3000);
    return regions.verdict(owner, "wide", windowMs).orElseThrow();
  }

  private static Mission withZoneOf(Mission mission, String... owner) {
    PlaceSpec wide = new PlaceSpec("wide", Field.square(-2000, -2000, 40_000), 100);
    UnaryOperator<RuleSpec> restated =
        rule ->
            rule.withPlaces(
                Stream.concat(
                        rule.places().stream().filter(place -> !place.name().equals("wide")),
                        Stream.of(owner)
                            .filter(_ -> rule.name().equals("radio"))
                            .map(wide::inRegion))
                    .toList());
    return mission.withRules(mission.rules().stream().map(restated).toList());
  }
}
