package jigsaw.core.rule;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;

/**
 * Tells the agents of an earlier release about types of rule and settings that they cannot read.
 */
public final class OlderAgents {
  private OlderAgents() {}

  /** Hints name a rule by its number, so a rule's further stand-ins follow all the others. */
  public static Mission restate(Mission briefing) {
    List<RuleSpec> rules = new ArrayList<>();
    List<RuleSpec> further = new ArrayList<>();
    for (RuleSpec rule : briefing.rules()) {
      List<RuleSpec> standIns =
          RuleTypes.of(rule).forOlderAgents(rule.withSettings(rule.settings().judged()));
      rules.add(standIns.getFirst());
      further.addAll(standIns.subList(1, standIns.size()));
    }
    rules.addAll(further);
    return briefing.withRules(List.copyOf(rules));
  }
}
