package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import jigsaw.core.report.Coverage;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.Span;
import jigsaw.core.spec.StandDown;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Times;

/** The operators' orders that a proof rests on. No agent has signed them. */
final class ProofOrders {
  private ProofOrders() {}

  /** One sentence for each. {@code coverage} says how far the bundle seals an agent. */
  static List<String> behind(
      Rulebook rulebook, Claims claims, Set<Integer> abridged, IntFunction<Coverage> coverage) {
    Mission mission = rulebook.mission();
    Set<String> orders = new LinkedHashSet<>();
    for (Verdict run : claims.runs()) {
      if (run.rule() != Verdict.LIMITS) {
        Span span = rulebook.rules().get(run.rule()).span(run.place());
        if (span.changeNumber() > 0) {
          orders.add("the place has had these terms since " + Times.format(span.fromMs()));
        }
      }
    }
    for (Verdict clear : claims.lastOfAbsence(rulebook.mission())) {
      for (int agent = 0; agent < mission.agents().size(); agent++) {
        if (mission.service(agent).equals(ServicePeriod.WHOLE)) {
          continue;
        }
        orderAbout(rulebook, clear, coverage.apply(agent).withOrders(mission))
            .ifPresent(orders::add);
      }
    }
    if (claims.anyRestsOnAbsence(mission)) {
      orders.addAll(changesBehindOmissions(mission, abridged));
    }
    orders.addAll(standDownsBehind(rulebook, claims));
    return List.copyOf(orders);
  }

  /** An agent's limits excuse what is left out of its log. */
  private static List<String> changesBehindOmissions(Mission mission, Set<Integer> abridged) {
    Map<Long, List<String>> byTime = new TreeMap<>();
    for (int agent : abridged) {
      long amendedMs = mission.rosterHistory(agent).amendedMs();
      if (amendedMs > 0) {
        byTime
            .computeIfAbsent(amendedMs, _ -> new ArrayList<>())
            .add(mission.agents().get(agent).name());
      }
    }
    return byTime.entrySet().stream()
        .map(group -> limitsChanged(String.join(", ", group.getValue()), group.getKey()))
        .toList();
  }

  private static String limitsChanged(String agents, long atMs) {
    return "the limits of %s were changed at %s".formatted(agents, Times.format(atMs));
  }

  /**
   * Those that begin before a claim ends and last into it or its lookback. Agents with the same
   * times share a sentence.
   */
  private static List<String> standDownsBehind(Rulebook rulebook, Claims claims) {
    Mission mission = rulebook.mission();
    Verdict first = claims.runs().getFirst();
    boolean ofLimits = first.rule() == Verdict.LIMITS;
    long fromMs = first.fromMs() - (ofLimits ? 0 : rulebook.rules().get(first.rule()).lookbackMs());
    Map<String, List<String>> byTimes = new TreeMap<>();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      StandDowns standDowns = mission.service(agent).standDowns();
      for (StandDown one : standDowns.all()) {
        // Reach goes on from the base of the last resume before the claim.
        boolean bears =
            one.fromMs() < claims.toMs()
                && (one.untilMs() > fromMs || one.equals(standDowns.overBy(fromMs)));
        if (bears && (ofLimits ? agent == first.place() : claims.anyRestsOnAbsence(mission))) {
          String times =
              one.describeStart()
                  + (one.isResumed() ? " until " + Times.format(one.untilMs()) : "");
          byTimes
              .computeIfAbsent(times, _ -> new ArrayList<>())
              .add(mission.agents().get(agent).name());
        }
      }
    }
    return byTimes.entrySet().stream()
        .map(
            group ->
                "%s %s stood down from %s"
                    .formatted(
                        String.join(", ", group.getValue()),
                        group.getValue().size() == 1 ? "was" : "were",
                        group.getKey()))
        .toList();
  }

  /** The order without which an agent whose log ends too early would block the Clear, if any. */
  private static Optional<String> orderAbout(Rulebook rulebook, Verdict clear, Coverage log) {
    Mission mission = rulebook.mission();
    Rule rule = rulebook.rules().get(clear.rule());
    RosterHistory rosterHistory = mission.rosterHistory(log.agent());
    AgentSpec loosest = log.limitsSince(mission, 0);
    boolean couldBlock =
        log.sealedThroughMs() < clear.toMs()
            && rule.concerns(loosest)
            && (rule.spec().scope() == RuleSpec.Scope.FLEET
                || rulebook
                        .reach()
                        .earliestMs(loosest, log.anchor(), rule, clear.place(), clear.toMs())
                    != Reach.NEVER);
    ServicePeriod service = rosterHistory.service();
    if (!couldBlock) {
      return Optional.empty();
    }
    if (service.leavesMs() < clear.toMs()) {
      return Optional.of(
          "%s was %s, and is taken to have done nothing from %s"
              .formatted(
                  loosest.name(),
                  service.lost() ? "declared lost" : "retired",
                  Times.format(service.leavesMs())));
    }
    return Optional.of(limitsChanged(loosest.name(), rosterHistory.amendedMs()))
        .filter(_ -> rosterHistory.amendedMs() > 0);
  }
}
