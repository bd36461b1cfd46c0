package jigsaw.client.reading;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.RegionCursors;

/**
 * The proofs that a reader's cursor has passed unshown, being another side's, and that their owners
 * have yet to bring. That takes an instant, unless a cut comes between.
 */
final class PassedProofs {
  /** With no rule and place, it stands for any proof of that region. */
  private record Key(String rule, String place, String prover) {}

  private final Map<Key, RangeSet> times = new LinkedHashMap<>();

  /** Their owners may have brought them before the cursor was made. */
  private final Set<Key> resumed = new HashSet<>();

  PassedProofs(List<RegionCursors.Proof> listed) {
    listed.stream()
        .filter(proof -> !proof.wasShown())
        .forEach(
            proof ->
                add(
                    proof.rule(),
                    proof.place(),
                    proof.passedIn(),
                    RangeSet.of(proof.fromMs(), proof.toMs() - 1)));
    resumed.addAll(times.keySet());
  }

  void add(String rule, String place, String prover, RangeSet passed) {
    if (!passed.isEmpty()) {
      times.computeIfAbsent(new Key(rule, place, prover), _ -> new RangeSet()).addAll(passed);
    }
  }

  boolean isEmpty() {
    return times.isEmpty();
  }

  /** Takes a record of the place's owner. */
  void heard(String rule, String place, Verdict record) {
    times.forEach(
        (key, passed) -> {
          if (!key.rule.equals(rule) || !key.place.equals(place)) {
            return;
          }
          if (record.answer() == Answer.VIOLATION || record.contradicted()) {
            passed.remove(record.fromMs(), record.toMs() - 1);
          }
          if (record.settled() && resumed.remove(key)) {
            passed.remove(0, record.fromMs() - 1);
          }
        });
    times.values().removeIf(RangeSet::isEmpty);
  }

  /** Gives those of a proof's times that were passed. */
  RangeSet take(String rule, String place, String prover, RangeSet proved) {
    RangeSet own = times.getOrDefault(new Key(rule, place, prover), new RangeSet());
    RangeSet passed = own.sharedWith(proved);
    passed.addAll(times.getOrDefault(new Key("", "", prover), new RangeSet()).sharedWith(proved));
    own.removeAll(proved);
    times.values().removeIf(RangeSet::isEmpty);
    return passed;
  }

  List<RegionCursors.Proof> forCursor() {
    Map<Key, RangeSet> listed = times;
    if (times.values().stream().mapToInt(RangeSet::rangeCount).sum() > ShownProofs.MOST_LISTED) {
      listed = new LinkedHashMap<>();
      for (Map.Entry<Key, RangeSet> one : times.entrySet()) {
        RangeSet span =
            listed.computeIfAbsent(new Key("", "", one.getKey().prover), _ -> new RangeSet());
        span.addAll(one.getValue());
        span.add(span.first(0), span.max());
      }
    }
    List<RegionCursors.Proof> proofs = new ArrayList<>();
    listed.forEach(
        (key, passed) -> {
          for (int i = 0; i < passed.rangeCount(); i++) {
            proofs.add(
                new RegionCursors.Proof(
                    key.rule, key.place, passed.first(i), passed.last(i) + 1, key.prover));
          }
        });
    return proofs;
  }
}
