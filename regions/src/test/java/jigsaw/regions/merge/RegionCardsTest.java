package jigsaw.regions.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jigsaw.files.text.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** No region's row reads better than its own status. */
class RegionCardsTest {
  private final ObjectNode overview = Json.MAPPER.createObjectNode();

  RegionCardsTest() {
    overview.putArray("regions").add(state("north", "clear")).add(state("south", "violation"));
  }

  @Test
  void aRowCountsWhatTheRegionShares() {
    RegionCards.correct(
        overview,
        Map.of(),
        region -> CompletableFuture.completedFuture(state(region, "violation")));
    assertThat(overview.at("/regions/0/answer").asString()).isEqualTo("violation");
    assertThat(overview.at("/regions/0/all_clear").asBoolean()).isFalse();
  }

  @Test
  void aClearRegionWithAPendingBreachIsNotAllClear() {
    RegionCards.correct(
        overview,
        Map.of(),
        region ->
            CompletableFuture.completedFuture(state(region, "clear").put("all_clear", false)));
    assertThat(overview.at("/regions/0/answer").asString()).isEqualTo("clear");
    assertThat(overview.at("/regions/0/all_clear").asBoolean()).isFalse();
  }

  @Test
  void soDoesOneThatIsAlreadyAsGraveAsItsNeighbour() {
    RegionCards.correct(
        overview,
        Map.of(),
        region ->
            CompletableFuture.completedFuture(
                state(region, "violation").put("ended_unacknowledged", 2)));
    assertThat(overview.at("/regions/1/ended_unacknowledged").asInt(0)).isEqualTo(2);
  }

  @Test
  void aLargeCalmClusterIsNotAskedAgain() {
    ArrayNode rows = overview.putArray("regions");
    IntStream.range(0, 20).forEach(region -> rows.add(state("r" + region, "clear")));

    RegionCards.correct(
        overview, Map.of(), region -> CompletableFuture.failedFuture(new AssertionError(region)));
    assertThat(overview.path("regions")).hasSize(20);
  }

  @Test
  void aNeighboursOwnTroubleLeavesItClear() {
    RegionCards.correct(
        overview, Map.of(), region -> CompletableFuture.completedFuture(state(region, "clear")));
    assertThat(overview.at("/regions/0/all_clear").asBoolean()).isTrue();
  }

  @Test
  void aRegionThatWasAskedOnlyInPartHasNoRow() {
    RegionCards.correct(
        overview, Map.of("south", "south"), _ -> CompletableFuture.completedFuture(overview));
    assertThat(overview.path("regions").findValuesAsString("region")).containsExactly("south");
  }

  private static ObjectNode state(String region, String answer) {
    return Json.MAPPER
        .createObjectNode()
        .put("region", region)
        .put("available", true)
        .put("answer", answer)
        .put("all_clear", answer.equals("clear"));
  }
}
