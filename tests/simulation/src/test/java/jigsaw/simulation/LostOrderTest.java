package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.placement.Restores;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

/** An order burns with its region, and is given again while the agents run. */
class LostOrderTest {
  private static final String[] WEST = {"n1", "n2", "n3"};

  private final ThreeRegions regions = new ThreeRegions(1);

  @Test
  void itAppliesFromItsFirstTimeAndTheVerdictIsAsShown() {
    regions.intoNextWindow(3000);
    regions.cutOff(WEST);
    Mission files = withPermit(StatedMission.latest(regions.slice("west")));
    regions.order(regions.node("n1"), MissionChanges.apply(files, MissionChanges.SOON));
    long fromMs = regions.node("n1").control().current().mission().latestOrderedFromMs();
    regions.world.runFor(fromMs - regions.world.wallMs());
    long workedMs = regions.intoNextWindow(3000);
    regions.robot("w-1").collect("a", "west");
    regions.robot("w-3").collect("b", "west");
    regions.intoNextWindow(13_000);
    assertThat(regions.site(regions.node("n1"), "west").get(workedMs))
        .extracting(Verdict::answer)
        .isEqualTo(Answer.CLEAR);
    regions.burn(WEST);
    regions.takeOver("west", regions.node("n5"));
    regions.intoNextWindow(33_000);

    regions.order(regions.any("west"), MissionChanges.apply(files, fromMs));
    regions.order(regions.any("west"), Restores.resume());
    regions.intoNextWindow(13_000);

    assertThat(regions.site(regions.any("west"), "west").get(workedMs))
        .extracting(Verdict::answer)
        .isEqualTo(Answer.CLEAR);
    assertThat(regions.troubles).isEmpty();
  }

  private static Mission withPermit(Mission stated) {
    Permit job =
        new Permit("job", List.of("w-1"), stated.startsMs(), stated.startsMs() + 86_400_000);
    return stated.withRules(
        stated.rules().stream()
            .map(
                rule ->
                    rule.withEachPlace(
                        place ->
                            place.name().equals("west") ? place.withPermits(List.of(job)) : place))
            .toList());
  }
}
