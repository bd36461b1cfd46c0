package jigsaw.shard.answer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;

/**
 * Checks a scan off against the mission, so that no window of any place is left out of the counts
 * or counted twice. For limits, the place is an agent in service.
 */
final class PlaceAccount {
  private final Selector selector;
  private final Focus focus;
  private final long endedMs;

  /** By rule and place, the end of what the scan has given. */
  private final Map<Long, Long> givenToMs = new HashMap<>();

  /** It covers the windows up to that end. */
  PlaceAccount(Selector selector, Focus focus, long endedMs) {
    this.focus = focus;
    this.selector = selector;
    this.endedMs = endedMs;
  }

  /** Takes a run of windows, and returns the part in which a verdict is owed. */
  Verdict.Subject checkOff(Verdict.Subject run) {
    Verdict.Subject owed = owed(new Selector.Place(run.rule(), run.place()));
    givenToMs.merge(HotPlaces.key(run.rule(), run.place()), run.toMs(), Math::max);
    return new Verdict.Subject(
        run.rule(), run.place(), run.fromMs(), Math.min(run.toMs(), owed.toMs()));
  }

  /** The windows that the scan has said nothing of, because their shard's time lags. */
  List<Verdict.Subject> leftOut() {
    return places()
        .map(
            place -> {
              Verdict.Subject owed = owed(place);
              long givenMs = givenToMs.getOrDefault(HotPlaces.key(place.rule(), place.place()), 0L);
              return place.over(Math.max(owed.fromMs(), givenMs), Math.min(owed.toMs(), endedMs));
            })
        .filter(rest -> rest.fromMs() < rest.toMs())
        .toList();
  }

  /** How many verdicts the rules, without limits, owe for windows that have ended. */
  long owedByRules() {
    return places()
        .filter(place -> place.rule() != Verdict.LIMITS)
        .map(this::owed)
        .mapToLong(
            owed ->
                Math.max(0, Math.min(owed.toMs(), endedMs) - owed.fromMs())
                    / selector.mission().windowMs())
        .sum();
  }

  /** The rules that have a place in it, each by its first version. */
  IntStream rules() {
    return places()
        .mapToInt(Selector.Place::rule)
        .filter(rule -> rule != Verdict.LIMITS)
        .distinct()
        .map(selector.mission()::firstRuleNamedAs)
        .distinct()
        .sorted();
  }

  private Stream<Selector.Place> places() {
    return IntStream.range(0, selector.placement().shardCount())
        .boxed()
        .flatMap(
            shard ->
                selector.chosen(Selection.ALL, shard).stream()
                    .filter(place -> selector.isOwner(shard, place)))
        .filter(place -> focus.holds(place.rule(), place.place()));
  }

  private Verdict.Subject owed(Selector.Place place) {
    Mission mission = selector.mission();
    long toMs = mission.endOf(mission.lastWindow());
    if (place.rule() == Verdict.LIMITS) {
      toMs = Math.min(toMs, mission.service(place.place()).leavesMs());
    }
    return selector.inForce(place, selector.fromMs(Selection.ALL), toMs);
  }
}
