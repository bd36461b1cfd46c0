package jigsaw.operator.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.bytes.Release;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.SettingValue;
import jigsaw.core.spec.Span;
import jigsaw.decide.settle.Warning;
import jigsaw.files.text.Json;
import jigsaw.operator.ScriptedShift;
import jigsaw.operator.status.Regions;
import jigsaw.shard.answer.Situation;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class NearLimitAlertsTest {
  private final ScriptedPager pager = new ScriptedPager();
  private final RuleSpec rule = ScriptedShift.MISSION.rules().getFirst();

  private void pass(int seconds, boolean near, List<Integer> unavailableShards) {
    Mission mission = pager.configuration.mission();
    for (int second = 0; second < seconds; second++) {
      long nowMs = pager.shift.nowMs += 1000;
      List<Warning> found =
          near ? List.of(new Warning(0, 0, 1, 2, nowMs, List.of("radio"))) : List.of();
      pager.near.note(
          mission, new Regions(mission), new Situation(List.of(), found, unavailableShards), nowMs);
      pager.round();
    }
  }

  private void pass(int seconds, boolean near) {
    pass(seconds, near, List.of());
  }

  private void add(Consumer<ObjectNode> options) {
    Release finalized = new Release("test", FormatChange.WARNINGS.format());
    finalized.use(finalized.newestFormat());
    finalized.run(() -> pager.add(options));
  }

  private void handOver() {
    pager.deliveries = pager.copyInto(new Deliveries());
    pager.near = new NearWatch();
  }

  @Test
  void aPlaceThatHoversWarnsOnceAndAgainOnlyAfterACalmMinute() {
    add(route -> route.put("near_limit", true));
    for (int i = 0; i < 10; i++) {
      pass(1, true);
      pass(50, false);
    }
    assertThat(pager.states()).containsExactly("firing");
    JsonNode alert = pager.messages.getFirst();
    assertThat(alert.path("severity").asString()).isEqualTo("warning");
    assertThat(alert.path("kind").asString()).isEqualTo("near_limit");
    assertThat(alert.path("place").asString()).isEqualTo(rule.places().getFirst().name());
    pass(15, false);
    pass(1, true);
    assertThat(pager.states()).containsExactly("firing", "resolved", "firing");
    assertThat(pager.messages.getLast().path("id")).isNotEqualTo(alert.path("id"));
  }

  @Test
  void aNodeThatTakesOverNeitherRepeatsAWarningNorEndsItEarly() {
    add(route -> route.put("near_limit", true).put("format", "alertmanager"));
    pass(1, true);
    handOver();
    pass(5, true);
    pass(40, false);
    handOver();
    pass(50, false);
    assertThat(pager.states()).containsExactly("firing");
    pass(15, false);
    assertThat(pager.states()).containsExactly("firing", "resolved");
    assertThat(pager.active).isEmpty();
  }

  @Test
  void aRouteGetsWarningsOnlyOnceEveryNodeCanReadIt() {
    assertThatThrownBy(() -> pager.add(route -> route.put("near_limit", true)))
        .hasMessageContaining("cluster finalize");
  }

  @Test
  void aShardThatIsAwayEndsNoWarning() {
    add(route -> route.put("near_limit", true));
    pass(1, true);
    pass(200, false, List.of(0));
    pass(5, true);
    assertThat(pager.states()).containsExactly("firing");
  }

  @Test
  void onlyARouteThatAsksForTheRuleGetsItsWarnings() {
    add(_ -> {});
    pass(3, true);
    add(route -> route.put("near_limit", true).putArray("rules").add("limits"));
    pass(3, true);
    assertThat(pager.messages).isEmpty();
    add(route -> route.put("near_limit", true).putArray("rules").add(rule.name()));
    pass(3, true);
    add(_ -> {});
    pass(1, true);
    assertThat(pager.states()).containsExactly("firing", "resolved");
  }

  @Test
  void aBreachKeepsTheSeverityThatItsRuleHadWhenItWasFound() {
    RuleSpec lenient =
        rule.with("severity", new SettingValue.Word("warning"))
            .withEachPlace(place -> place.during(new Span(1, 5000, Mission.NO_END)));
    Mission changed = ScriptedShift.MISSION.withRules(List.of(rule, lenient));
    ObjectNode breach = Json.MAPPER.createObjectNode().put("kind", "breach");
    breach.put("rule", rule.name()).put("severity", "critical");
    assertThat(new Alert(breach, false, 4000, 9000).ratedBy(changed).content()).isEqualTo(breach);
    assertThat(new Alert(breach, true, 6000, 0).ratedBy(changed).content().path("severity"))
        .hasToString("\"warning\"");
  }
}
