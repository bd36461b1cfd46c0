package jigsaw.operator.explain;

import java.util.Locale;
import jigsaw.core.report.Coverage;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDown;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Times;
import jigsaw.files.verdict.VerdictText;

/** Says why an agent that is not sealed through a window does or does not block a place. */
record Reasons(Rulebook rulebook, Verdict verdict) {
  String blocks(Coverage coverage, Missing missing) {
    String since = Times.format(missing.sinceMs());
    return switch (missing.cause()) {
      case BLIND ->
          "it was blind within reach from "
              + since
              + VerdictText.lasting(missing)
              + remedyForBlind();
      case TOO_CLOSE -> "within the tolerance, its events from " + since + " could break the rule";
      case NO_FIX ->
          "it had no fix within reach from "
              + since
              + VerdictText.lasting(missing)
              + (rulebook.mission().tolerance().isNone()
                  ? ""
                  : "; the rule may be broken if it was here");
      case REGION_CLOCK ->
          "at " + since + " its region's time was too far off to tell when it acted";
      case UNKNOWN_ACTION ->
          "within reach at "
              + since
              + " it sent what looks like an action, but its type is not 'collect' or 'emit'";
      case DECLARED_LOST -> "an operator declared its evidence lost from " + since;
      case STOOD_DOWN ->
          "it was stood down while sealed only through "
              + since
              + ", and what it did before then is still awaited";
      case HISTORY_LOST ->
          "it is sealed only through "
              + since
              + ", and the cluster may have lost what it sent later";
      case PARKED ->
          "it said 'off' here and has signed nothing since "
              + since
              + "; the rule is broken if it has stayed";
      case FOLDING -> "its squad is still reading the past since " + since + " for this place";
      case EXPIRED -> "its evidence up to that number had expired before this place could read it";
      case STRAYED -> "its unsealed events break its limits, so it could be anywhere";
      case WRONG_DIGEST -> "its marker does not match its events, and " + reach(coverage);
      case REVOKED_KEY ->
          "only a revoked key has sealed it since " + since + ", and " + reach(coverage);
      case TWO_ACCOUNTS -> "it gave two accounts of its log, and " + reach(coverage);
      case SILENT, REPLAYING -> "it is sealed only through " + since + ", and " + reach(coverage);
    };
  }

  private String remedyForBlind() {
    return verdict.answer() == Answer.UNKNOWN
            && !rulebook.rules().get(verdict.rule()).filter().reads().position()
        ? "; its sensors' own record of that time would settle this (jigsaw agent import)"
        : "";
  }

  String isExcused(Coverage coverage) {
    ServicePeriod service = rulebook.mission().service(coverage.agent());
    if (service.isOverBy(verdict.fromMs())) {
      return (service.lost() ? "this log was declared lost from " : "it was retired from ")
          + Times.format(service.leavesMs());
    }
    StandDown standDown = service.standDowns().at(verdict.fromMs());
    if (standDown != null) {
      return "it was stood down from " + standDown.describeStart();
    }
    AgentSpec agent = limitsOf(coverage);
    Rule rule = rulebook.rules().get(verdict.rule());
    if (!rule.narrowing().isTagged(agent)) {
      return "it has none of the rule's tags";
    }
    if (!rule.narrowing()
        .counts(
            coverage.agent(), verdict.place(), coverage.sealedThroughMs(), verdict.toMs() - 1, 0)) {
      return "all its unsealed time is under a permit, or outside the rule's hours";
    }
    if (!rule.narrowing().isWithinHeightOf(agent, verdict.place())) {
      return "its max_height keeps it below this place";
    }
    if (!rule.concerns(agent)) {
      return "its limits allow it no piece for this rule";
    }
    return reach(coverage)
        + (agent.area() == AgentSpec.NO_AREA ? "" : ", and it keeps to its area")
        + (agent.rangeLimit() == null
            ? ""
            : ", and it keeps within "
                + Math.round(agent.rangeLimit().rangeM())
                + " m of its base");
  }

  private AgentSpec limitsOf(Coverage coverage) {
    return coverage.limitsInServingPeriod(rulebook.mission());
  }

  private String reach(Coverage coverage) {
    Rule rule = rulebook.rules().get(verdict.rule());
    AgentSpec agent = limitsOf(coverage);
    Fix anchor = coverage.anchor();
    if (rule.spec().scope() == RuleSpec.Scope.FLEET) {
      return "every agent is relevant under scope: fleet";
    }
    if (anchor == null) {
      return "it has no sealed fix";
    }
    double reachM = rulebook.reach().radiusM(agent, anchor, verdict.toMs()) + rule.rangeM(agent);
    double distanceM =
        rule.places().shape(verdict.place()).distanceM(anchor.latE7(), anchor.lonE7());
    return String.format(
        Locale.ROOT,
        "%s is %,.0f m away with a reach of %,.0f m",
        anchor.radiusM() > 0 ? "the base at which it resumed" : "its last sealed fix",
        distanceM,
        reachM);
  }
}
