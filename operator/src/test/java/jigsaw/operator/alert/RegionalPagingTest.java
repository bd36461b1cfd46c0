package jigsaw.operator.alert;

import static jigsaw.operator.ScriptedShift.clear;
import static jigsaw.operator.ScriptedShift.crowded;
import static jigsaw.operator.ScriptedShift.lacking;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.api.configuration.Order;
import jigsaw.core.change.Amendment;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.operator.ScriptedShift;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.operator.alert.route.LentRoutes;
import jigsaw.operator.alert.route.SendingRegion;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.NewsId;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Who hears of an incident, and who may end its alert, where several regions or nodes send. */
class RegionalPagingTest {
  private static final Map<String, String> HOMES = Map.of("north", "north", "south", "south");
  private static final Missing.Cause SILENT = Missing.Cause.SILENT;

  private final ScriptedPager north = pagerOf("north");
  private final ScriptedPager south = pagerOf("south");

  @Test
  void aNodeThatLacksABreachsReturnDoesNotEndItsAlert() {
    north.add(_ -> {});
    hear(north, crowded(0, 1), clear(2));
    List<Incident> lagging = north.shift.incidents();
    hear(north, crowded(0, 3));
    north.round(lagging);
    assertThat(north.states()).containsExactly("firing", "resolved", "firing");

    hear(north, clear(30));
    assertThat(north.active).isEmpty();
  }

  @Test
  void aWaitIsNotEndedWhileAShardThatMayShareItIsUnheard() {
    north.add(_ -> {});
    hear(north, lacking(1, SILENT));
    north.unheardShards = List.of(1);
    hear(north, clear(1));
    assertThat(north.states()).containsExactly("firing");

    north.unheardShards = List.of();
    north.round();
    assertThat(north.active).isEmpty();
  }

  @Test
  void twoRegionsShareNoIdAndNoLabels() {
    for (ScriptedPager pager : List.of(north, south)) {
      pager.add(_ -> {});
      pager.judging = true;
      pager.shards = Map.of(0, 1L);
      hear(pager, lacking(1, SILENT), crowded(1, 1));
    }
    assertThat(field(north, "kind"))
        .containsExactlyInAnyOrder("blocked", "shard", "heartbeat", "breach");
    assertThat(field(north, "id")).doesNotContainAnyElementsOf(field(south, "id"));
    assertThat(north.active.keySet()).doesNotContainAnyElementsOf(south.active.keySet());
    assertThat(NewsId.parse(field(north, "id").getLast()).text())
        .isEqualTo(field(north, "latest").getLast());
  }

  @Test
  void anAlertThatIsOpenAtTheUpgradeEndsAsItBegan() {
    north.sender = new SendingRegion("north", false, 0, HOMES);
    north.add(route -> route.put("format", "alertmanager"));
    hear(north, crowded(0, 1), lacking(2, SILENT));
    north.sender = sender("north", 0);
    hear(north, clear(2));
    assertThat(north.states()).containsExactly("firing", "firing", "resolved", "resolved");
    assertThat(north.active).isEmpty();
  }

  @Test
  void aNewRegionPagesTheRisksThatItTakesOverAndEndsOnlyItsOwnAlerts() {
    south.sender = SendingRegion.NONE;
    south.add(_ -> {});
    hear(south, crowded(0, 1), lacking(2, SILENT));
    south.messages.clear();
    south.sender = sender("south", ++south.shift.nowMs);
    south.round();
    hear(south, clear(2));
    assertThat(south.states()).containsExactly("firing", "resolved");
    assertThat(field(south, "kind")).containsOnly("blocked");
    assertThat(field(south, "id")).allMatch(id -> id.endsWith("~south"));
  }

  @Test
  void aRestoredRegionResetsOnlyItsOwnAlerts() {
    north.add(_ -> {});
    north.judging = true;
    north.restoredMs = north.shift.nowMs;
    hear(north, crowded(0, 1));
    north.shift.nowMs += ResetPause.PAUSE_MS;
    north.round();
    JsonNode reset = north.messages.get(field(north, "kind").indexOf("reset"));
    assertThat(ofKind(north, "partial_reset")).isEmpty();
    assertThat(reset.path("sent_by").asString()).isEqualTo("north");
    assertThat(reset.path("still_firing")).containsExactly(north.messages.getFirst().path("id"));

    JsonNode atAlertmanager = Alert.firing(north.shift.only(), 1).forAlertmanager(origin(north), 0);
    assertThat(origin(north).hasSent(atAlertmanager)).isTrue();
    assertThat(origin(south).hasSent(atAlertmanager)).isFalse();
  }

  @Test
  void noResetComesWhileTheLostTimeAwaitsAnAgent() {
    north.add(_ -> {});
    north.judging = true;
    north.restoredMs = north.shift.nowMs;
    hear(north, lacking(2, SILENT));
    north.shift.nowMs += 10 * ResetPause.PAUSE_MS;
    north.round();
    assertThat(ofKind(north, "reset")).isEmpty();
    assertThat(ofKind(north, "partial_reset"))
        .map(message -> message.path("kinds").toString())
        .containsExactly("[\"node\",\"shard\",\"region\",\"restore\"]");

    hear(north, clear(2));
    north.shift.nowMs += ResetPause.PAUSE_MS;
    north.round();
    assertThat(ofKind(north, "reset")).hasSize(1);
  }

  @Test
  void aRouteHearsOfItsAgentsAndItsDeathFromAnotherRegionButGetsNoHeartbeatThere() {
    north.add(route -> route.putArray("regions").add("north"));
    LentRoutes first = LentRoutes.of(north.configuration);
    lend(first);
    south.judging = true;
    south.shards = Map.of(0, 1L);
    south.regionsAway = Map.of("north", 1L, "east", 1L);
    hear(south, crowded(0, 1));
    assertThat(field(south, "kind")).containsExactly("breach", "region");

    north.remove();
    north.configuration =
        north.configuration.audited(0, new Order("1", "ada", "alerts-remove", "over"), List.of());
    lend(LentRoutes.of(north.configuration));
    lend(first);
    hear(south, crowded(1, 1));
    assertThat(south.messages).hasSize(2);
  }

  @Test
  void aRouteThatIsLentAfterACutGetsWhatEndedMeanwhile() {
    north.add(route -> route.putArray("regions").add("north"));
    hear(south, crowded(0, 1), clear(2));
    lend(LentRoutes.of(north.configuration));
    south.round();
    assertThat(south.states()).containsExactly("firing");
  }

  @Test
  void aRouteThatASplitLeftOnBothSidesEndsWhenItsHomeRemovesIt() {
    north.add(route -> route.putArray("regions").add("north"));
    south.configuration = north.configuration.withMission(south.shift.mission);
    north.remove();
    lend(LentRoutes.of(north.configuration));
    hear(south, crowded(0, 1));
    assertThat(south.messages).isEmpty();
  }

  @Test
  void thePlacesRegionHearsOfARiskAndOfAMarkedClearAtOnce() {
    Mission mission = south.shift.mission;
    RuleSpec cells = mission.rules().getFirst();
    south.change(
        mission.withRules(
            List.of(
                cells.withPlaces(
                    cells.places().stream().map(place -> place.inRegion("south")).toList()))));
    south.add(route -> route.putArray("regions").add("south"));
    hear(south, lacking(1, SILENT));
    long window = south.shift.nowMs / mission.windowMs();
    Verdict blind = lacking(window, Missing.Cause.BLIND);
    hear(
        south,
        Verdict.questionedClear(
            ScriptedShift.window(ScriptedShift.CELLS, 1, window), blind.missing()));
    assertThat(field(south, "kind")).containsExactly("blocked", "lost");
  }

  @Test
  void aLaterLossOfTheSameAgentIsNotCoveredByAnEarlierNote() {
    north.add(_ -> {});
    Verdict blind = lacking(1, Missing.Cause.BLIND);
    Verdict stoodDown = lacking(4, Missing.Cause.STOOD_DOWN);
    for (Verdict loss : List.of(blind, stoodDown)) {
      hear(north, loss);
      assertThat(north.active).hasSize(1);
      north.shift.acknowledge(north.shift.only().id(), "ada");
      hear(north, blind, loss);
      assertThat(north.shift.notes().isOpen(north.shift.only())).isFalse();
      assertThat(north.active).isEmpty();
      north.shift.nowMs += PageAllowance.INTERVAL_MS;
    }
  }

  @Test
  void exactlyOneLivingRegionTellsOfEachDeadOne() {
    List<String> all = List.of("a", "b", "c", "d", "e");
    for (int choice = 0; choice < 31; choice++) {
      List<String> dead = BitSet.valueOf(new long[] {choice}).stream().mapToObj(all::get).toList();
      List<String> told = new ArrayList<>();
      for (String own : all.stream().filter(one -> !dead.contains(one)).toList()) {
        RegionWatch watch =
            new RegionWatch(asked -> asked.stream().filter(dead::contains).toList());
        for (long nowMs = 1; nowMs < 40_000; nowMs += 4000) {
          watch.check(all, own, nowMs);
        }
        watch.regions(40_000).entrySet().stream()
            .filter(one -> one.getValue() != 0)
            .forEach(one -> told.add(one.getKey()));
      }
      assertThat(told).containsExactlyInAnyOrderElementsOf(dead);
    }
  }

  @Test
  void noResetClosesWhatAnotherRouteHasSentToTheSameAddress() {
    north.add(route -> route.putArray("regions").add("north"));
    south.add(route -> route.putArray("rules").add("limits"));
    lend(LentRoutes.of(north.configuration));
    south.judging = true;
    south.restoredMs = south.shift.nowMs;
    hear(south, crowded(0, 1));
    south.shift.nowMs += ResetPause.PAUSE_MS;
    south.round();

    JsonNode breach = ofKind(south, "breach").getFirst().path("id");
    assertThat(ofKind(south, "reset"))
        .isNotEmpty()
        .allSatisfy(reset -> assertThat(reset.path("still_firing")).containsExactly(breach));
  }

  @Test
  void whatTheOldNodesSentAfterATakeOverIsResetOnceTheyHaveHandedOver() {
    north.add(_ -> {});
    north.judging = true;
    north.restoredMs = north.shift.nowMs;
    for (int round = 0; round < 5; round++) {
      north.handedOverMs = round == 2 ? north.shift.nowMs : north.handedOverMs;
      north.round();
      north.shift.nowMs += ResetPause.PAUSE_MS;
    }

    assertThat(ofKind(north, "reset"))
        .extracting(reset -> Times.parse(reset.path("restored").asString()))
        .containsExactly(north.restoredMs, north.handedOverMs);
  }

  @Test
  void supersededNodesDoNotRaiseAgainWhatTheirSuccessorsEnd() {
    north.add(route -> route.put("format", "alertmanager"));
    hear(north, crowded(0, 1));
    north.superseded = true;
    north.shift.nowMs += 600_000;
    north.round();
    assertThat(north.states()).containsExactly("firing");
  }

  @Test
  void aRegionThatOnlyItsHomeKnowsReliesOnThatHome() {
    Homes unaware = new Homes("south", Map.of("south", "south"), Map.of());
    south.change(ScriptedShift.MISSION.withHomes(unaware));
    north.add(route -> route.putArray("regions").add("north"));
    lend(LentRoutes.of(north.configuration));
    south.sender = SendingRegion.of(south.configuration);
    south.judging = true;
    south.regionsAway = Map.of("north", 1L);
    south.round();
    assertThat(field(south, "kind")).containsExactly("region");
  }

  @ParameterizedTest
  @CsvSource({"http://p/,0", "http://other/,1"})
  void aWebhookThatIsNarrowedToAnotherHomeHearsTheEndsOfItsAlerts(String url, int left) {
    south.add(_ -> {});
    hear(south, crowded(0, 1));
    south.order(
        AlertRoute.removing(
            Json.MAPPER.createObjectNode().put("name", "pager").put(AlertRoute.GOES_ON_AT, url)));
    hear(south, clear(2), crowded(1, 3));
    assertThat(south.active).hasSize(left);
    assertThat(south.pages()).isOne();
  }

  @Test
  void butNoMoreOnceItIsRemoved() {
    south.add(_ -> {});
    hear(south, crowded(0, 1));
    ObjectNode removal = Json.MAPPER.createObjectNode().put("name", "pager");
    south.order(AlertRoute.removing(removal.deepCopy().put(AlertRoute.GOES_ON_AT, "http://p/")));
    south.order(AlertRoute.removing(removal));
    hear(south, clear(2), crowded(1, 3));
    assertThat(south.states()).containsExactly("firing");
  }

  @ParameterizedTest
  @CsvSource({"'',east,1", "south,east,0", "south,south,1", "north,east,1"})
  void aConfinedAdminsRouteGetsNothingOfARegionThatItsNodesOnlyHost(
      String giver, String owner, int pages) {
    Mission mission = south.shift.mission;
    RuleSpec cells = mission.rules().getFirst();
    south.change(
        mission
            .withRules(
                List.of(
                    cells.withPlaces(
                        cells.places().stream().map(place -> place.inRegion(owner)).toList())))
            .withHomes(
                new Homes(
                    "south",
                    Map.of("north", "south", "south", "south", "east", "south"),
                    Map.of())));
    south.add(
        route -> {
          route.putArray("regions").add("south");
          if (!giver.isEmpty()) {
            route.putArray("confined_to").add(giver);
          }
        });
    hear(south, crowded(0, 1));
    assertThat(south.pages()).isEqualTo(pages);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aConfinedAdminsRouteFollowsItsRegionToANewName(int newAgents) {
    north.add(
        route -> {
          route.putArray("regions").add("north");
          route.putArray("confined_to").add("north");
        });
    Mission before = ScriptedShift.MISSION;
    Mission renamed =
        before.withAgents(
            Stream.concat(
                    before.agents().stream(),
                    Stream.of(
                            ScriptedShift.agent(4)
                                .withGroups("squad-0", "north")
                                .withKey(SigningKey.generate(new SecureRandom()).publicBase64()))
                        .limit(newAgents))
                .map(row -> row.withGroups(row.squad(), row.region().replace("north", "nord")))
                .toList());
    north.change(Amendment.apply(before, renamed, before.startOf(1)).mission());
    hear(north, lacking(2, SILENT));
    assertThat(field(north, "kind")).containsExactly("blocked");
  }

  private static List<JsonNode> ofKind(ScriptedPager pager, String kind) {
    return pager.messages.stream().filter(one -> one.path("kind").asString().equals(kind)).toList();
  }

  private void lend(LentRoutes routes) {
    south.configuration =
        LentRoutes.parse(routes.text()).keptBy(south.configuration, south.shift.nowMs).next();
  }

  private static ScriptedPager pagerOf(String region) {
    ScriptedPager pager = new ScriptedPager();
    pager.change(ScriptedShift.MISSION.withHomes(new Homes(region, HOMES, Map.of())));
    pager.sender = sender(region, 0);
    return pager;
  }

  private static SendingRegion sender(String region, long foundedMs) {
    return new SendingRegion(region, true, foundedMs, HOMES);
  }

  private static AlertOrigin origin(ScriptedPager pager) {
    return new AlertOrigin("m", "ours", pager.sender, "", List.of());
  }

  private static void hear(ScriptedPager pager, Verdict... records) {
    for (Verdict record : records) {
      pager.shift.hear(record);
      pager.round();
    }
  }

  private static List<String> field(ScriptedPager pager, String name) {
    return pager.messages.stream().map(message -> message.path(name).asString("")).toList();
  }
}
