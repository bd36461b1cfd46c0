package jigsaw.node.http.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Function;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionChanges;
import jigsaw.core.change.StatedMission;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.node.http.reads.ClusterShape;
import jigsaw.node.http.request.Rights;
import jigsaw.operator.access.Person;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.wire.keys.KeyRing;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The orders of an admin of the west, at the nodes that bear her region's name. */
class ConfinementTest {
  private static final Mission MISSION = Borderland.mission();
  private static final Person WENDY = new Person("wendy", Person.Role.ADMIN, List.of("west"));

  @ParameterizedTest
  @EnumSource
  void sheChangesWhatIsHers(ClusterShape shape) {
    Configuration home = shape.homesOf(MISSION).getFirst();
    for (Administration.Change order : ordersAbout("west", "w-1", home)) {
      assertThat(give(order, home)).isNotEqualTo(home);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"PLAIN", "HOSTING", "SPLIT"})
  void sheChangesNothingElseThatHerNodesHold(ClusterShape shape) {
    Configuration home = shape.homesOf(MISSION).getFirst();
    ordersAbout("east", "e-1", home).forEach(order -> requireRefused(() -> give(order, home)));
    Mission sooner = StatedMission.latest(home.mission()).endingAt(Field.START_MS + 3_600_000);
    requireRefused(() -> give(MissionChanges.apply(sooner, MissionChanges.SOON), home));
    for (String regions : List.of("", "\"east\"")) {
      Configuration paging = AlertRoute.adding(route(regions)).applyTo(home, 1).next();
      requireRefused(() -> give(AlertRoute.removing(route("")), paging));
      requireRefused(() -> give(AlertRoute.adding(route("\"west\"")), paging));
    }
  }

  @Test
  void sheAddsNoRouteThatWouldGetAHostedRegionsBreaches() {
    ObjectNode body = (ObjectNode) route("\"west\"");
    Rights.writeConfinement(WENDY, body);
    Administration.Change order = Confinement.around("alerts-add", body, AlertRoute.adding(body));
    assertThat(order.applyTo(ClusterShape.REGIONAL.homesOf(MISSION).getFirst(), 1).changes())
        .isNotEmpty();
    requireRefused(() -> order.applyTo(ClusterShape.HOSTING.homesOf(MISSION).getFirst(), 1));
  }

  @Test
  void anOrderThatANodeOfTheLastReleasePassesOnIsConfinedToo() {
    ObjectNode body = (ObjectNode) route("\"east\"");
    body.putArray("confined_to").add("west");
    Administration.Change order = Confinement.around("alerts-add", body, AlertRoute.adding(body));
    requireRefused(() -> order.applyTo(ClusterShape.HOSTING.homesOf(MISSION).getFirst(), 1));
  }

  @Test
  void aSquadIsHersOnlyIfAllItsMembersAre() {
    Mission mixed =
        MISSION.withAgents(
            MISSION.agents().stream()
                .map(row -> row.name().endsWith("2") ? row.withGroups("mixed", row.region()) : row)
                .toList());
    Configuration home = ClusterShape.REGIONAL.homesOf(mixed).getFirst();
    Administration.Change none = (current, _) -> new Outcome(current, List.of());
    assertThat(give(Json.MAPPER.createObjectNode().put("squad", "west-squad"), none, home))
        .isSameAs(home);
    requireRefused(() -> give(Json.MAPPER.createObjectNode().put("squad", "mixed"), none, home));
  }

  @Test
  void theHomeRefusesHerAKeyOrAJoinTokenForAnothersAgent() {
    Configuration home = ClusterShape.HOSTING.homesOf(MISSION).getFirst();
    Administration.Change none = (current, _) -> new Outcome(current, List.of());
    for (String form : List.of("{'agent':'%s'}", "{'agents':['%s']}", "{'keys':{'%s':'k'}}")) {
      Function<String, ObjectNode> about =
          agent -> (ObjectNode) Json.MAPPER.readTree(form.formatted(agent).replace('\'', '"'));
      assertThat(give(about.apply("w-1"), none, home)).isSameAs(home);
      requireRefused(() -> give(about.apply("e-1"), none, home));
    }
  }

  @Test
  void aNeighboursOldCopyOfARowGivesHerNoRight() {
    Mission moved =
        MISSION.withAgents(
            MISSION.agents().stream()
                .map(row -> row.name().equals("w-2") ? row.withGroups(row.squad(), "far") : row)
                .toList());
    KnownSlice home = known(ClusterShape.REGIONAL.homesOf(moved).getFirst());
    KnownSlice neighbour = known(ClusterShape.REGIONAL.homesOf(MISSION).get(1));

    assertThat(Rights.hasAgent(WENDY, "w-2", List.of(neighbour))).isTrue();
    assertThat(Rights.hasAgent(WENDY, "w-2", List.of(neighbour, home))).isFalse();
  }

  private static KnownSlice known(Configuration home) {
    return new KnownSlice(home.mission(), home.placement(), KeyRing.NONE);
  }

  private static List<Administration.Change> ordersAbout(
      String region, String agent, Configuration home) {
    Mission stated = StatedMission.latest(home.mission());
    Mission lessPlaces =
        stated.withRules(
            stated.rules().stream()
                .map(
                    rule ->
                        rule.withPlaces(
                            rule.places().stream()
                                .filter(place -> !place.name().equals(region))
                                .toList()))
                .toList());
    Mission regrouped =
        stated.withAgents(
            stated.agents().stream()
                .map(row -> row.name().equals(agent) ? row.withGroups("new", "west") : row)
                .toList());
    return List.of(
        MissionChanges.end(agent, Field.START_MS, true),
        MissionChanges.retire(agent, MissionChanges.SOON),
        MissionChanges.retire(agent, Field.START_MS + 3_600_000),
        MissionChanges.apply(lessPlaces, MissionChanges.SOON),
        MissionChanges.apply(regrouped, MissionChanges.SOON),
        AlertRoute.adding(route('"' + region + '"')));
  }

  private static JsonNode route(String regions) {
    return Json.MAPPER.readTree(
        "{\"name\":\"pager\",\"url\":\"https://pager.invalid/\",\"regions\":[" + regions + "]}");
  }

  private static Configuration give(Administration.Change order, Configuration home) {
    return give(Json.MAPPER.createObjectNode(), order, home);
  }

  private static Configuration give(
      ObjectNode body, Administration.Change order, Configuration home) {
    Rights.writeConfinement(WENDY, body);
    return Confinement.around("any", body, order).applyTo(home, Field.START_MS + 1000).next();
  }

  private static void requireRefused(ThrowingCallable order) {
    assertThatThrownBy(order).hasMessageContaining("only what belongs to west");
  }
}
