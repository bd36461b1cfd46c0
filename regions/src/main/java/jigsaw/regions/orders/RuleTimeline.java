package jigsaw.regions.orders;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import jigsaw.api.configuration.Plan;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.StatedMission;
import jigsaw.core.report.BorderNames;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;
import jigsaw.schema.orders.RuleTerms;

/** The rules that each region has now and will have by its plans, in the order of time. */
record RuleTimeline(List<List<RuleTerms>> regions) {
  /** One region's. */
  static List<RuleTerms> of(Map<Long, Mission> stages, List<Plan> plans) {
    List<RuleTerms> steps = new ArrayList<>();
    stages.forEach(
        (fromMs, slice) -> {
          RuleTerms.Builder step = RuleTerms.newBuilder().setFromMs(fromMs);
          for (RuleSpec rule : StatedMission.latest(slice).rules()) {
            step.putTerms(
                Unicode.composed(rule.name()), BorderNames.nameOf(rule) + rule.defaultLimit());
          }
          plans.stream()
              .filter(plan -> plan.fromMs() == fromMs)
              .flatMap(RuleTimeline::removedBy)
              .filter(rule -> !step.containsTerms(rule))
              .forEach(step::addRemoved);
          steps.add(step.build());
        });
    return steps;
  }

  private static Stream<String> removedBy(Plan plan) {
    List<String> stated = plan.edit().values().rules().stream().map(RuleSpec::name).toList();
    return plan.edit().items().stream()
        .filter(item -> item.kind() == MissionItem.Kind.RULE)
        .map(MissionItem::rule)
        .filter(rule -> !Unicode.contains(stated, rule));
  }

  /** The rules on which an order has made the regions disagree, at the time of some plan. */
  Set<String> dividedSince(RuleTimeline before) {
    List<RuleTerms> steps = regions.stream().flatMap(List::stream).toList();
    List<Long> times =
        steps.stream().map(RuleTerms::getFromMs).filter(atMs -> atMs > 0).distinct().toList();
    Set<String> rules = new TreeSet<>();
    steps.forEach(step -> rules.addAll(step.getTermsMap().keySet()));
    rules.removeIf(rule -> times.stream().noneMatch(atMs -> isSpoilt(rule, atMs, before)));
    return rules;
  }

  /** A plan for a region's first place brings the rule too, even if that is gone by then. */
  private boolean isSpoilt(String rule, long atMs, RuleTimeline before) {
    boolean comesBack = has(rule, atMs) && !has(rule, atMs - 1) && before.has(rule, atMs - 1);
    return comesBack || (isDivided(rule, atMs) && !before.isDivided(rule, atMs));
  }

  private boolean isDivided(String rule, long atMs) {
    boolean isRemoved =
        at(atMs).anyMatch(step -> step.getFromMs() == atMs && step.getRemovedList().contains(rule));
    return termsOf(rule, atMs).count() > (isRemoved ? 0 : 1);
  }

  private boolean has(String rule, long atMs) {
    return termsOf(rule, atMs).findAny().isPresent();
  }

  private Stream<Long> termsOf(String rule, long atMs) {
    return at(atMs).flatMap(step -> Stream.ofNullable(step.getTermsMap().get(rule))).distinct();
  }

  private Stream<RuleTerms> at(long atMs) {
    return regions.stream()
        .flatMap(
            steps -> steps.reversed().stream().filter(step -> step.getFromMs() <= atMs).limit(1));
  }
}
