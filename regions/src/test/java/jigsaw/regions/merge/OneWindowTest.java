package jigsaw.regions.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import org.junit.jupiter.api.Test;

class OneWindowTest {
  private static final long EARLIER_MS = 1_799_128_800_000L;
  private static final long LATER_MS = EARLIER_MS + 500;

  private final List<String> asked = new ArrayList<>();

  @Test
  void aRegionThatAnsweredBeforeTheWindowChangedIsAskedAgain() {
    List<RegionPart> parts = List.of(part("north", EARLIER_MS), part("south", LATER_MS));

    assertThat(OneWindow.of(parts, this::answerLater))
        .containsExactly(part("north", LATER_MS), part("south", LATER_MS));
    assertThat(asked).containsExactly("north");
  }

  @Test
  void aRegionThatIsAwayIsNotWaitedForAgainAndMakesNoOtherSeemBehind() {
    List<RegionPart> parts =
        List.of(part("north", EARLIER_MS), away("south", LATER_MS), away("west", 0));

    assertThat(OneWindow.of(parts, this::answerLater)).isEqualTo(parts);
    assertThat(asked).isEmpty();
  }

  @Test
  void aRegionThatFailsToAnswerAgainKeepsItsFirstAnswer() {
    List<RegionPart> parts = List.of(part("north", EARLIER_MS), part("south", LATER_MS));

    assertThat(OneWindow.of(parts, _ -> CompletableFuture.failedFuture(new Exception("away"))))
        .isEqualTo(parts);
  }

  private CompletableFuture<RegionPart> answerLater(String region) {
    asked.add(region);
    return CompletableFuture.completedFuture(part(region, LATER_MS));
  }

  private static RegionPart part(String region, long toMs) {
    return new RegionPart(
        region, false, Json.MAPPER.createObjectNode().put("to", Times.format(toMs)));
  }

  private static RegionPart away(String region, long toMs) {
    return new RegionPart(region, true, part(region, toMs).document());
  }
}
