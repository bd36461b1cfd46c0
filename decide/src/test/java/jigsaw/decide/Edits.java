package jigsaw.decide;

import static jigsaw.core.sample.Field.agent;
import static jigsaw.core.sample.Field.square;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;

/** Ways in which a test edits a mission's files. */
public final class Edits {
  private Edits() {}

  static Mission withRule(Mission now, int rule, UnaryOperator<RuleSpec> edit) {
    List<RuleSpec> rules = new ArrayList<>(now.rules());
    rules.set(rule, edit.apply(rules.get(rule)));
    return new Mission(
            now.name(),
            1,
            now.startsMs(),
            now.endsMs(),
            now.windowMs(),
            now.positionErrorM(),
            now.agents(),
            now.areas(),
            rules)
        .withTolerance(now.tolerance());
  }

  static RuleSpec within(RuleSpec rule, long withinMs) {
    return new RuleSpec(
        rule.name(), rule.type(), rule.scope(), rule.places(), withinMs, rule.kinds());
  }

  static RuleSpec ofFleet(RuleSpec rule) {
    return new RuleSpec(
        rule.name(),
        rule.type(),
        RuleSpec.Scope.FLEET,
        rule.places(),
        rule.withinMs(),
        rule.kinds());
  }

  /** A site of 20 m by 20 m whose middle is so far east. */
  static PlaceSpec site(String name, double eastM) {
    return new PlaceSpec(name, square(eastM - 10, -10, 20), 0);
  }

  /** An agent of 1 m/s that can neither collect nor emit. */
  static AgentSpec harmless(String name, double eastM) {
    return new AgentSpec(
        name, "s", "r", agent(name, eastM).start(), 1, List.of(), 50, 0, AgentSpec.NO_AREA, "");
  }

  public static Mission endless(AgentSpec... agents) {
    return Field.mission(agents).endingAt(Mission.NO_END);
  }

  static AgentSpec inSquad(String squad, AgentSpec agent) {
    return new AgentSpec(
        agent.name(),
        squad,
        agent.region(),
        agent.start(),
        agent.maxSpeedMps(),
        agent.kinds(),
        agent.sensorRangeM(),
        agent.maxEmit(),
        agent.area(),
        agent.key());
  }
}
