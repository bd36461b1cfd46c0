package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.control.orders.MissionChanges;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One working link between two regions is enough, whichever of their nodes lead. */
class LostUplinkTest {
  private final ThreeRegions regions = ThreeRegions.withBorder();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void verdictsAndOrdersCrossTheBorderByTheOneNodeThatHasItsUplink(int linked) {
    for (int node = 0; node < 3; node++) {
      for (int far = 3; far < ThreeRegions.MACHINES && node != linked; far++) {
        regions.world.network().cut(node, far);
        regions.world.network().cut(far, node);
        regions.world.network().noticeCuts(node, far);
        regions.world.network().noticeCuts(far, node);
      }
    }
    long calmMs = regions.intoNextWindow(500);
    long brokenMs = regions.intoNextWindow(500);
    regions.robot("w-2").collect("a", "border");
    regions.robot("e-2").collect("b", "border");
    regions.world.runFor(5000);

    String home =
        regions
            .founding
            .whole()
            .homes()
            .homeOf(
                regions.founding.whole().rules().getFirst().places().stream()
                    .filter(place -> place.name().equals("border"))
                    .findFirst()
                    .orElseThrow());
    assertThat(regions.site(regions.any(home), "border"))
        .hasEntrySatisfying(calmMs, calm -> assertThat(calm).matches(Verdict::isAllClear))
        .hasEntrySatisfying(
            brokenMs, broken -> assertThat(broken.answer()).isEqualTo(Answer.VIOLATION));
    assertThat(
            regions
                .order(
                    regions.node("n" + (1 + (linked + 1) % 3)),
                    MissionChanges.retire("w-2", MissionChanges.SOON))
                .changes())
        .isNotEmpty();
  }
}
