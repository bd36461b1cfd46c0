package jigsaw.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import jigsaw.core.verdict.Verdict;

/** All that the readers were told about one rule and place. */
final class Readings {
  /** The rule and place. */
  record Key(int rule, int place) {}

  /** One poll's answer about this place. */
  record Polled(double askedMs, double answeredMs, List<Verdict> verdicts) {}

  final List<List<Run.Seen>> feeds;
  final List<Verdict> finals = new ArrayList<>();
  private final Map<Integer, List<Verdict>> byPoll = new HashMap<>();
  private final Run run;
  private final Key key;

  private Readings(Run run, Key key) {
    this.run = run;
    this.key = key;
    feeds = run.feeds().stream().<List<Run.Seen>>map(feed -> new ArrayList<>()).toList();
  }

  /** Sorts a run's records by rule and place, and leaves out those that the filter refuses. */
  static Map<Key, Readings> sort(Run run, List<Key> keys, Predicate<Verdict> wellFormed) {
    Map<Key, Readings> all = new HashMap<>();
    keys.forEach(key -> all.put(key, new Readings(run, key)));
    Function<Verdict, Readings> of =
        verdict -> Objects.requireNonNull(all.get(new Key(verdict.rule(), verdict.place())));
    for (int reader = 0; reader < run.feeds().size(); reader++) {
      for (Run.Seen seen : run.feeds().get(reader)) {
        if (wellFormed.test(seen.verdict())) {
          of.apply(seen.verdict()).feeds.get(reader).add(seen);
        }
      }
    }
    for (int poll = 0; poll < run.polls().size(); poll++) {
      for (Verdict verdict : run.polls().get(poll).verdicts()) {
        if (wellFormed.test(verdict)) {
          of.apply(verdict).byPoll.computeIfAbsent(poll, p -> new ArrayList<>()).add(verdict);
        }
      }
    }
    run.finalVerdicts().stream().filter(wellFormed).forEach(v -> of.apply(v).finals.add(v));
    return all;
  }

  List<Polled> polls() {
    List<Polled> polls = new ArrayList<>();
    for (int i = 0; i < run.polls().size(); i++) {
      Run.Poll poll = run.polls().get(i);
      if (poll.askedFor().test(key.rule, key.place)) {
        polls.add(new Polled(poll.askedMs(), poll.answeredMs(), byPoll.getOrDefault(i, List.of())));
      }
    }
    return polls;
  }

  /** Every different record, with the first time at which any reader had it. */
  Map<Verdict, Double> firstSeenMs() {
    Map<Verdict, Double> first = new LinkedHashMap<>();
    feeds.forEach(
        feed -> feed.forEach(seen -> first.merge(seen.verdict(), seen.atMs(), Math::min)));
    byPoll.forEach(
        (poll, verdicts) ->
            verdicts.forEach(v -> first.merge(v, run.polls().get(poll).answeredMs(), Math::min)));
    finals.forEach(verdict -> first.putIfAbsent(verdict, Double.POSITIVE_INFINITY));
    return first;
  }
}
