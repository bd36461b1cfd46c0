package jigsaw.core.region;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.change.MissionItem;
import jigsaw.core.report.Exemption;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.Span;
import jigsaw.core.spec.StandDown;
import org.jspecify.annotations.Nullable;

/**
 * What an order or a plan would change that other regions must hear of beforehand: the logs whose
 * reach it widens, and the places that it adds or ends. Whatever only narrows is left out, since a
 * region that hears of that late merely waits for more than it need.
 *
 * @param fromMs the first window that any of it applies to
 * @param items those logs and places as they would be, with their history
 */
public record Intent(String id, long fromMs, Mission items) {
  /** Empty if the later version of a slice widens nothing. */
  public static Optional<Intent> between(String id, Mission before, Mission after) {
    LongSummaryStatistics times = new LongSummaryStatistics();
    LongPredicate counts =
        fromMs -> {
          times.accept(fromMs);
          return fromMs < Mission.NO_END;
        };
    Mission items =
        MissionParts.only(
            after,
            agent -> counts.test(widerFromMs(before, after, agent)),
            (rule, place) -> counts.test(changedFromMs(before, after, rule, place)));
    List<RuleSpec> rules = new ArrayList<>(items.rules());
    // Other regions hold planned places, which must end unbegun if their plan goes or works out
    // otherwise.
    for (RuleSpec rule :
        MissionParts.only(
                before, _ -> false, (index, place) -> sameIn(after, before, index, place) == null)
            .rules()) {
      if (!rule.places().isEmpty()) {
        rule.places().forEach(place -> times.accept(place.span().fromMs()));
        rules.add(
            rule.withEachPlace(
                place -> place.during(new Span(0, place.span().fromMs(), place.span().fromMs()))));
      }
    }
    return times.getMin() < Mission.NO_END
        ? Optional.of(new Intent(id, times.getMin(), items.withRules(rules)))
        : Optional.empty();
  }

  public Set<MissionItem> names() {
    return MissionParts.namesOf(items, items.homes().own());
  }

  public Intent about(Set<MissionItem> names) {
    return new Intent(id, fromMs, MissionParts.named(items, names));
  }

  /** Whether the two differ only in the numbers of the versions that would bring them. */
  public boolean saysTheSameAs(Intent other) {
    return items.agents().equals(other.items.agents())
        && items.areas().equals(other.items.areas())
        && items.history().services().equals(other.items.history().services())
        && unnumberedRules().equals(other.unnumberedRules());
  }

  private List<RuleSpec> unnumberedRules() {
    return items.rules().stream()
        .filter(rule -> !rule.places().isEmpty())
        .map(
            rule ->
                rule.withEachPlace(
                    place -> place.during(new Span(0, place.span().fromMs(), place.span().toMs()))))
        .toList();
  }

  private static long widerFromMs(Mission before, Mission after, int agent) {
    if (agent >= before.agents().size()) {
      return after.joinsMs(agent);
    }
    RosterHistory was = before.rosterHistory(agent);
    RosterHistory is = after.rosterHistory(agent);
    if (was.equals(is)) {
      return Mission.NO_END;
    }
    // Even at its old base, a resumed agent reaches what it did not while it was stood down.
    long resumedMs =
        is.service().standDowns().all().stream()
            .filter(one -> !was.service().standDowns().all().contains(one))
            .mapToLong(StandDown::untilMs)
            .reduce(Mission.NO_END, Math::min);
    return Stream.concat(was.service().earlierRows().stream(), is.service().earlierRows().stream())
        .mapToLong(ServicePeriod.Row::untilMs)
        .filter(
            fromMs ->
                !Exemption.allCover(was.at(fromMs), is.at(fromMs), after.areas())
                    || changesPermits(after, was.at(fromMs), is.at(fromMs)))
        .reduce(resumedMs, Math::min);
  }

  /** Whether it moves out of, or into, a squad that a permit names. */
  private static boolean changesPermits(Mission mission, AgentSpec was, AgentSpec is) {
    return !was.squad().equals(is.squad())
        && mission.rules().stream()
            .flatMap(rule -> rule.places().stream())
            .flatMap(place -> place.terms().permits().stream())
            .anyMatch(permit -> permit.covers(was) != permit.covers(is));
  }

  private static long changedFromMs(Mission before, Mission after, int rule, int place) {
    Span is = after.rules().get(rule).places().get(place).span();
    PlaceSpec was = sameIn(before, after, rule, place);
    if (was == null) {
      // One that a hand-over gives back is over before its version applies, and needs no earlier
      // fence.
      List<Long> changes = after.history().changesFromMs();
      long addedMs =
          is.changeNumber() > 0 && is.changeNumber() <= changes.size()
              ? changes.get(is.changeNumber() - 1)
              : 0;
      return is.toMs() <= addedMs ? addedMs : is.fromMs();
    }
    return is.toMs() == was.span().toMs() ? Mission.NO_END : Math.min(is.toMs(), was.span().toMs());
  }

  /** Plans come after all else in a rule's list, so another version may give them other indexes. */
  private static @Nullable PlaceSpec sameIn(Mission other, Mission mission, int rule, int place) {
    RuleSpec spec = mission.rules().get(rule);
    PlaceSpec sought = spec.places().get(place);
    Predicate<RuleSpec> hasItsTerms = one -> one.bare().equals(spec.bare());
    List<PlaceSpec> known =
        rule < other.rules().size() && hasItsTerms.test(other.rules().get(rule))
            ? other.rules().get(rule).places()
            : List.of();
    if (place < known.size() && isOnePlace(known.get(place), sought)) {
      return known.get(place);
    }
    return other.rules().stream()
        .filter(hasItsTerms)
        .flatMap(
            one ->
                one.places().reversed().stream()
                    .takeWhile(late -> late.span().fromMs() >= sought.span().fromMs()))
        .filter(one -> isOnePlace(one, sought))
        .findFirst()
        .orElse(null);
  }

  private static boolean isOnePlace(PlaceSpec one, PlaceSpec other) {
    return one.span().fromMs() == other.span().fromMs() && one.during(other.span()).equals(other);
  }
}
