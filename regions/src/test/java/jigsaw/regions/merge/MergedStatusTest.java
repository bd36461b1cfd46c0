package jigsaw.regions.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.api.region.RegionMap;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.shard.answer.MissionStatus;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** East's e-2 is a guest in the west, and both regions may record that it broke a limit. */
class MergedStatusTest {
  private static final MissionSplit SPLIT =
      new MissionSplit(Borderland.mission(), Borderland.REGIONS);

  @Test
  void aGuestsWindowsCountOnlyWhereItsHomeLacksThem() {
    assertThat(counted(part("west", Limit.SPEED, 2, 5), part("east", Limit.SPEED, 1, 4)))
        .isEqualTo(4);
    assertThat(counted(part("west", Limit.SPEED, 2, 5))).isEqualTo(3);
  }

  @Test
  void aBreachOfAnotherLimitIsAnother() {
    assertThat(counted(part("west", Limit.SPEED, 2, 5), part("east", Limit.RANGE, 2, 5)))
        .isEqualTo(6);
  }

  @Test
  void anAgentThatIsInBreachNowIsOneAgent() {
    RepeatedBreaches repeated =
        new RepeatedBreaches(
            List.of(part("west", Limit.SPEED, 2, 5), part("east", Limit.RANGE, 4, 5)));

    assertThat(repeated.agentsNowIn("west")).isEqualTo(1);
    assertThat(repeated.agentsNowIn("east")).isZero();
  }

  private static long counted(RegionPart... parts) {
    return new MergedStatus(RegionMap.NONE, List.of(parts))
        .soFar(List.of(parts))
        .at("/rules/0/violation")
        .asLong();
  }

  /** The latest window to have ended is number 4. */
  private static RegionPart part(String region, Limit limit, int from, int to) {
    Mission slice = SPLIT.slice(region);
    Verdict breach =
        Verdict.limits(
            new Roster(slice).agentNamed("e-2"),
            timeOf(from),
            timeOf(to),
            limit,
            List.of(),
            List.of());
    ObjectNode document = Json.MAPPER.createObjectNode();
    document.putArray("rules").addObject().put("rule", "limits").put("violation", to - from);
    MissionStatus.Latest latest = new MissionStatus.Latest(timeOf(5), List.of(), List.of());
    RepeatedBreaches.addTo(
        document,
        slice,
        new MissionStatus(List.of(), List.of(), List.of(), latest, List.of(), List.of(breach)));
    return new RegionPart(region, false, document);
  }

  private static long timeOf(int window) {
    return Field.START_MS + 10_000L * window;
  }
}
