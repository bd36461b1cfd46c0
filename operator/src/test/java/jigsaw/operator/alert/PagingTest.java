package jigsaw.operator.alert;

import static jigsaw.operator.ScriptedShift.CELLS;
import static jigsaw.operator.ScriptedShift.MISSION;
import static jigsaw.operator.ScriptedShift.clear;
import static jigsaw.operator.ScriptedShift.crowded;
import static jigsaw.operator.ScriptedShift.window;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.change.Amendment;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.Names;
import jigsaw.operator.ScriptedShift;
import jigsaw.operator.alert.route.SendingRegion;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.NewsId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** Every breach is paged to each route that it concerns, and every alert that fired is ended. */
class PagingTest {
  private static final Consumer<ObjectNode> ALERTMANAGER =
      route -> route.put("format", "alertmanager");

  private final ScriptedPager pager = new ScriptedPager();
  private final ScriptedShift shift = pager.shift;

  @Test
  void aBreachThatReturnsAmongUnknownWindowsIsPaged() {
    pager.add(_ -> {});
    hear(crowded(0, 1), crowded(0, 2), crowded(0, 1));
    assertThat(pager.states()).containsExactly("firing");

    hear(crowded(0, 5));
    assertThat(pager.states()).containsExactly("firing", "firing");
  }

  @Test
  void aLateBreachBesideAClosedOneIsPaged() {
    pager.add(_ -> {});
    hear(crowded(0, 1), clear(2), clear(9), crowded(0, 1));
    assertThat(pager.states()).containsExactly("firing", "resolved");

    hear(crowded(0, 4));
    pager.round();
    assertThat(pager.states()).containsExactly("firing", "resolved", "firing", "resolved");
  }

  @Test
  void aNoteDoesNotCoverABreachThatComesBackASecondTime() {
    hear(crowded(0, 1), clear(2), crowded(0, 3));
    shift.acknowledge(shift.only().id(), "day");
    hear(clear(4), crowded(0, 8));

    assertThat(shift.notes().describe(shift.only()).has("acknowledged")).isFalse();
    assertThat(shift.only().grounds().atMs()).isEqualTo(MISSION.startOf(8));
  }

  @Test
  void aNoteOnAnAgentsLimitsCoversNothingThatItDoesLater() {
    pager.add(_ -> {});
    hear(broke(Limit.SPEED, 1), broke(Limit.SPEED, 2));
    shift.acknowledge(shift.only().id(), "day");
    hear(broke(Limit.SPEED, 2));
    assertThat(pager.states()).containsExactly("firing", "acknowledged");

    hear(broke(Limit.SPEED, 4), broke(Limit.SPEED, 5));
    assertThat(pager.pages()).isEqualTo(2);
    hear(broke(Limit.KIND, 5));
    assertThat(pager.pages()).isEqualTo(3);
  }

  @Test
  void aNoteCoversOnlyThePageThatItNames() {
    pager.add(_ -> {});
    hear(Verdict.clear(window(CELLS, 0, 1), true));
    NewsId paged = NewsId.parse(pager.messages.getLast().path("id").asString());
    hear(Verdict.clear(window(CELLS, 0, 2), true));
    shift.acknowledge(paged, "day");
    pager.round();

    assertThat(shift.notes().isOpen(shift.only())).isTrue();
    assertThat(pager.pages()).isEqualTo(2);

    shift.acknowledge(NewsId.parse(pager.messages.getLast().path("id").asString()), "day");
    shift.acknowledge(paged, "night");
    pager.round();
    assertThat(shift.notes().isOpen(shift.only())).isFalse();
    assertThat(pager.pages()).isEqualTo(2);
    assertThatThrownBy(() -> shift.acknowledge(new NewsId(paged.incident(), 3), "day"))
        .hasMessageContaining("latest news is " + paged.incident() + "-2");
  }

  @Test
  void aNoteOfAnEarlierReleaseCoversWhatCameBeforeIt() {
    pager.add(_ -> {});
    hear(broke(Limit.SPEED, 1), broke(Limit.SPEED, 2));
    shift.acknowledgeUnnumbered(shift.only().id(), "day");
    assertThat(shift.notes().isOpen(shift.only())).isFalse();

    hear(broke(Limit.SPEED, 3));
    assertThat(pager.pages()).isEqualTo(2);
  }

  @Test
  void aSecondClusterWithTheSameMissionHasAlertsOfItsOwn() {
    hear(crowded(0, 1));
    Alert alert = Alert.firing(shift.only(), 1);

    assertThat(
            Stream.of("one", "twin")
                .map(
                    cluster ->
                        alert
                            .forAlertmanager(
                                new AlertOrigin("m", cluster, SendingRegion.NONE, "", List.of()), 0)
                            .path("labels")))
        .doesNotHaveDuplicates();
  }

  @Test
  void aNoteOnLostEvidenceDoesNotCoverAClearThatIsMarkedLater() {
    List<Missing> gone = List.of(new Missing(2, 1, 9, 0, Missing.Cause.EXPIRED));
    hear(Verdict.questionedClear(window(CELLS, 0, 1), gone));
    shift.acknowledge(shift.only().id(), "day");
    hear(Verdict.questionedClear(window(CELLS, 1, 1), gone));

    assertThat(shift.notes().isOpen(shift.only())).isTrue();
  }

  @Test
  void aRevokedKeyBlocksLikeAnyOtherCause() {
    List<Missing> stolen = List.of(new Missing(2, 1, Missing.OPEN, 0, Missing.Cause.REVOKED_KEY));
    hear(Verdict.unknown(window(CELLS, 0, 1), Evidence.INCOMPLETE, stolen, true));

    assertThat(shift.only().kind()).isEqualTo(Incident.Kind.BLOCKED);
  }

  @Test
  void aBreachThatReturnsWithinTheHoldIsNeverCalledAcknowledged() {
    pager.add(route -> route.put("hold", "20s"));
    hear(crowded(0, 1), clear(2), crowded(0, 3));
    shift.nowMs += 20_000;
    pager.round();

    assertThat(pager.states()).containsExactly("firing", "firing", "resolved");
  }

  @Test
  void anEditedRouteIsOwedWhatWasUndeliveredAndNoOtherHistory() {
    for (String url : List.of("http://p/", "http://corrected/")) {
      ScriptedPager own = new ScriptedPager();
      own.add(route -> route.putArray("rules").add("crowding"));
      own.shift.hear(crowded(0, 1), clear(2), broke(Limit.SPEED, 1));
      own.shift.acknowledge(own.shift.incidents().getFirst().id(), "day");
      own.round();
      own.round();
      own.shift.hear(crowded(0, 50), clear(51));
      own.add(route -> route.put("url", url).put("heartbeat", "30s"));
      own.round();

      assertThat(own.states()).containsExactly("firing", "resolved", "firing");
    }
  }

  @Test
  void aRouteThatIsAddedAgainForAnotherRuleStillGetsWhatItWasOwed() {
    pager.add(route -> route.putArray("rules").add("crowding"));
    shift.hear(crowded(0, 1), clear(2));
    pager.add(route -> route.putArray("rules").add("jigsaw"));
    pager.round();
    assertThat(pager.states()).containsExactly("firing");
  }

  @Test
  void aRouteFollowsItsRuleOrRegionToANewName() {
    pager.add(route -> route.putArray("rules").add("crowding"));
    RuleSpec was = MISSION.rules().getFirst();
    RuleSpec renamed =
        new RuleSpec("keep-out", was.type(), was.scope(), was.places(), 0, List.of());
    change(MISSION.agents(), List.of(renamed, MISSION.rules().getLast()));
    hear(violation(2, 200_000, 0), ScriptedShift.collected(200_000, 1, 1));
    assertThat(pager.messages).map(one -> one.path("rule").asString()).containsExactly("keep-out");

    ScriptedPager regional = new ScriptedPager();
    regional.add(route -> route.putArray("regions").add("south"));
    regional.change(changed(moved(region -> region.replace("south", "coast")), MISSION.rules()));
    regional.shift.hear(violation(CELLS, 200_000, 3), violation(CELLS, 200_100, 0));
    regional.round();
    assertThat(regional.pages()).isEqualTo(1);
  }

  @Test
  void aBudgetsBreachConcernsEveryRegionThatCanHaveEmittedThere() {
    pager.add(route -> route.putArray("regions").add("south"));
    RuleSpec cells = MISSION.rules().getFirst();
    RuleSpec radio =
        new RuleSpec("radio", "budget", cells.scope(), cells.places(), 1000, List.of());
    change(MISSION.agents(), List.of(cells, MISSION.rules().getLast(), radio));
    hear(violation(CELLS, 200_000, 0), violation(2, 200_000, 0));

    assertThat(pager.messages).map(one -> one.path("rule").asString()).containsExactly("radio");
  }

  @Test
  void aNodeThatReadsTheFeedAfterAChangeOfRegionHasTheSameIncident() {
    shift.hear(crowded(0, 1));
    ScriptedShift rebuilt = new ScriptedShift();
    rebuilt.mission = changed(moved(_ -> "coast"), MISSION.rules());
    rebuilt.hear(crowded(0, 1));

    assertThat(rebuilt.only()).isEqualTo(shift.only());
  }

  @Test
  void aPlaceThatIsRemovedAndAddedAgainHasTheSameIncidentsWheneverANodeTidies() {
    Mission without = changed(MISSION.agents(), List.of(MISSION.rules().getLast()));
    Mission again = Amendment.apply(without, MISSION, MISSION.startOf(200_003)).mission();
    ScriptedShift rebuilt = new ScriptedShift();
    rebuilt.mission = again;
    shift.mission = without;
    for (ScriptedShift node : List.of(shift, rebuilt)) {
      node.hear(0, crowded(0, 199_999), MISSION.startOf(199_999));
    }
    shift.nowMs = MISSION.startOf(200_001);
    shift.book().tidy(without, _ -> true, shift.nowMs);
    assertThat(shift.notes().isOpen(shift.only())).isFalse();
    shift.mission = again;
    int rule = new Names(again).ruleNamed("crowding");
    int place = new Names(again).placeNamed(rule, "p");
    Verdict later =
        Verdict.violation(window(rule, place, 200_020), Evidence.COMPLETE, List.of(), List.of());
    for (ScriptedShift node : List.of(shift, rebuilt)) {
      node.nowMs = MISSION.startOf(200_020);
      node.hear(later);
    }

    assertThat(rebuilt.incidents()).hasSize(2).isEqualTo(shift.incidents());
  }

  @Test
  void anAlertEndsUnderTheLabelsThatItFiredWith() {
    pager.add(ALERTMANAGER);
    hear(crowded(0, 1));
    ScriptedShift other = new ScriptedShift();
    other.hear(violation(CELLS, 1, 3), clear(2));
    pager.deliveries = pager.copyInto(new Deliveries());
    pager.round(other.incidents());

    assertThat(pager.active).isEmpty();
  }

  @Test
  void whatACutOffSenderFiresAgainIsEndedAgain() {
    pager.add(ALERTMANAGER);
    hear(crowded(0, 1));
    List<Incident> stale = shift.incidents();
    Deliveries cutOff = pager.copyInto(new Deliveries());
    Deliveries majority = pager.deliveries;
    hear(clear(2));
    pager.deliveries = cutOff;
    shift.nowMs += 60_000;
    pager.round(stale);
    assertThat(pager.active).hasSize(1);

    pager.deliveries = pager.copyInto(majority);
    pager.round();
    assertThat(pager.active).isEmpty();
  }

  @Test
  void aRouteThatIsRemovedOrMovedStillEndsWhatItFiredAtAlertmanager() {
    pager.add(ALERTMANAGER);
    hear(crowded(0, 1));
    pager.add(ALERTMANAGER.andThen(route -> route.put("url", "http://other/")));
    pager.round();
    pager.remove();
    hear(crowded(1, 1));
    assertThat(pager.active).hasSize(2);

    hear(clear(2));
    assertThat(pager.active).isEmpty();
  }

  /** Some windows settle only after later ones, as a lost agent's spool makes them. */
  @Test
  @Tag("slow")
  void anyFeedWithAnyNotesEditsAndSendersPagesEachNewStretchAndEndsAll() {
    for (int seed = 0; seed < 250; seed++) {
      Random random = new Random(seed);
      ScriptedPager own = new ScriptedPager();
      own.add(ALERTMANAGER);
      Set<Long> broken = new HashSet<>();
      for (Verdict record : randomFeed(random)) {
        long window = MISSION.windowOf(record.fromMs());
        boolean news =
            !record.isAllClear()
                && LongStream.rangeClosed(window - 1, window + 1).noneMatch(broken::contains);
        if (!record.isAllClear()) {
          broken.add(window);
        }
        Set<String> before = new HashSet<>(firedIds(own));
        own.shift.hear(record);
        own.shift.nowMs += random.nextInt(20_000);
        disturb(own, random);
        own.round();
        if (news) {
          assertThat(before.containsAll(firedIds(own))).as("seed %d: %s", seed, record).isFalse();
        }
      }
      own.shift.hear(clear(1000));
      own.round();
      own.round();
      assertThat(own.active).as("seed %d", seed).isEmpty();
      assertThat(own.states()).doesNotContain("acknowledged");
    }
  }

  private static List<String> firedIds(ScriptedPager pager) {
    return pager.messages.stream()
        .filter(one -> one.path("state").asString().equals("firing"))
        .map(one -> one.path("id").asString())
        .toList();
  }

  private static List<Verdict> randomFeed(Random random) {
    List<Verdict> inOrder = new ArrayList<>();
    List<Verdict> late = new ArrayList<>();
    for (long window = 0; window < 60; window++) {
      Verdict record =
          random.nextInt(5) == 0 ? violation(CELLS, window, random.nextInt(4)) : clear(window);
      (random.nextInt(3) == 0 ? late : inOrder).add(record);
    }
    Collections.shuffle(late, random);
    late.forEach(record -> inOrder.add(random.nextInt(inOrder.size() + 1), record));
    return inOrder;
  }

  private static void disturb(ScriptedPager pager, Random random) {
    switch (random.nextInt(12)) {
      case 0 -> pager.shift.incidents().forEach(one -> pager.shift.acknowledge(one.id(), "day"));
      case 1 ->
          pager.add(ALERTMANAGER.andThen(r -> r.put("heartbeat", random.nextInt(1, 9) + "m")));
      case 2 -> pager.add(ALERTMANAGER.andThen(r -> r.put("url", "http://p" + random.nextInt(3))));
      case 3 -> pager.deliveries = pager.copyInto(new Deliveries());
      default -> {}
    }
  }

  private void hear(Verdict... records) {
    for (Verdict record : records) {
      shift.hear(record);
      pager.round();
    }
  }

  private void change(List<AgentSpec> agents, List<RuleSpec> rules) {
    pager.change(changed(agents, rules));
  }

  private static Mission changed(List<AgentSpec> agents, List<RuleSpec> rules) {
    Mission stated = new Mission("m", 1, 0, Mission.NO_END, 10_000, 30, agents, List.of(), rules);
    return Amendment.apply(MISSION, stated, MISSION.startOf(200_000)).mission();
  }

  private static List<AgentSpec> moved(UnaryOperator<String> region) {
    return MISSION.agents().stream()
        .map(
            a ->
                new AgentSpec(
                    a.name(),
                    a.squad(),
                    region.apply(a.region()),
                    null,
                    1,
                    List.of(),
                    0,
                    1,
                    -1,
                    ""))
        .toList();
  }

  private static Verdict violation(int rule, long window, int agent) {
    List<EventRange> events = List.of(new EventRange(agent, window + 1, window + 1));
    return Verdict.violation(window(rule, 0, window), Evidence.COMPLETE, events, List.of());
  }

  private static Verdict broke(Limit limit, long window) {
    return Verdict.limits(
        0, MISSION.startOf(window), MISSION.endOf(window), limit, List.of(), List.of());
  }
}
