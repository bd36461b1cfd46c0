package jigsaw.api.feed;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;

/** Turns one place's records into its present verdicts, as maximal runs. */
public final class Runs {
  private Runs() {}

  /**
   * A verdict for every window of the span. One with no record is Unknown.
   *
   * @param records each after those that it replaces
   */
  public static List<Verdict> covering(
      Mission mission, Verdict.Subject span, List<Verdict> records) {
    NavigableMap<Long, Verdict> timeline = new TreeMap<>();
    timeline.put(span.fromMs(), Verdict.unknown(span, Evidence.INCOMPLETE, List.of(), true));
    for (Verdict record : within(span, records)) {
      cut(timeline, record.fromMs());
      cut(timeline, record.toMs());
      timeline.subMap(record.fromMs(), record.toMs()).clear();
      timeline.put(record.fromMs(), record);
    }
    return joined(mission, timeline.values());
  }

  /**
   * The Violations that a region has proved at another's place. It says nothing of other windows.
   * Readers get only their {@link Selector#provedPart}s.
   */
  public static List<Verdict> ofProofs(
      Mission mission, Verdict.Subject span, List<Verdict> records) {
    Predicate<Verdict> isProof = record -> record.answer() == Answer.VIOLATION;
    return covering(
            mission,
            span,
            records.stream()
                .filter(isProof)
                .map(proof -> Selector.asProof(proof).withRisk(proof.isLateProof()))
                .toList())
        .stream()
        .filter(isProof)
        .toList();
  }

  /** An agent's limits Violations in the span. Those of different limits may overlap. */
  public static List<Verdict> ofLimits(
      Mission mission, Verdict.Subject span, List<Verdict> records) {
    List<Verdict> inTime = within(span, records);
    if (inTime.isEmpty()) {
      // Nearly every agent, in every scan.
      return inTime;
    }
    inTime.sort(Comparator.comparingLong(Verdict::fromMs));
    List<Verdict> runs = new ArrayList<>();
    for (Limit limit : Limit.values()) {
      runs.addAll(
          joined(mission, inTime.stream().filter(record -> record.broke() == limit).toList()));
    }
    runs.sort(Comparator.comparingLong(Verdict::fromMs));
    return runs;
  }

  /** The parts of the records that lie in the span. */
  public static List<Verdict> within(Verdict.Subject span, List<Verdict> records) {
    List<Verdict> parts = new ArrayList<>();
    for (Verdict record : records) {
      long fromMs = Math.max(span.fromMs(), record.fromMs());
      long toMs = Math.min(span.toMs(), record.toMs());
      if (fromMs < toMs) {
        parts.add(part(record, fromMs, toMs));
      }
    }
    return parts;
  }

  /** The record's blockers, less those that are sealed through the earlier end. */
  public static List<Missing> missingBefore(Verdict record, long toMs) {
    return toMs >= record.toMs()
        ? record.missing()
        : record.missing().stream().filter(missing -> missing.sinceMs() < toMs).toList();
  }

  public static Verdict part(Verdict record, long fromMs, long toMs) {
    return RecordCodec.withMissing(
        record.over(fromMs, toMs, record.events()), missingBefore(record, toMs));
  }

  /**
   * Whether readers get both as one run. Breaches by different regions' agents stay apart, since a
   * region would otherwise be given a neighbour's earlier windows along with its own. So do those
   * on both sides of an agent's move to another region.
   */
  public static boolean continues(Mission mission, Verdict run, Verdict next) {
    // The status's scan drops the events of old records.
    return run.isContinuedBy(next)
        && (run.rule() == Verdict.LIMITS
            || run.events().isEmpty()
            || (regionsOf(mission, run).equals(regionsOf(mission, next))
                && !hasMoveBetween(mission, run.fromMs(), next.toMs())));
  }

  private static Set<String> regionsOf(Mission mission, Verdict record) {
    return record.events().stream()
        .map(range -> mission.rosterHistory(range.agent()).at(record.fromMs()).region())
        .collect(Collectors.toSet());
  }

  private static boolean hasMoveBetween(Mission mission, long fromMs, long toMs) {
    return mission.history().changesFromMs().stream()
        .filter(changeMs -> fromMs < changeMs && changeMs < toMs)
        .anyMatch(
            changeMs ->
                mission.history().services().keySet().stream()
                    .map(mission::rosterHistory)
                    .anyMatch(
                        rows ->
                            !rows.at(changeMs - 1).region().equals(rows.at(changeMs).region())));
  }

  private static void cut(NavigableMap<Long, Verdict> timeline, long atMs) {
    Map.Entry<Long, Verdict> before = timeline.lowerEntry(atMs);
    if (before != null && before.getValue().toMs() > atMs) {
      Verdict whole = before.getValue();
      timeline.put(whole.fromMs(), part(whole, whole.fromMs(), atMs));
      timeline.put(atMs, part(whole, atMs, whole.toMs()));
    }
  }

  private static List<Verdict> joined(Mission mission, Collection<Verdict> inTime) {
    List<Verdict> runs = new ArrayList<>();
    List<Verdict> run = new ArrayList<>();
    long toMs = 0;
    for (Verdict next : inTime) {
      if (!run.isEmpty() && next.fromMs() >= toMs && !continues(mission, run.getLast(), next)) {
        runs.add(union(run, toMs));
        run.clear();
      }
      run.add(next);
      toMs = Math.max(toMs, next.toMs());
    }
    if (!run.isEmpty()) {
      runs.add(union(run, toMs));
    }
    return runs;
  }

  /**
   * Joins a whole run at once, since joining pair by pair would sort its events again each time.
   */
  private static Verdict union(List<Verdict> run, long toMs) {
    Verdict last = run.getLast();
    if (run.size() == 1) {
      return last;
    }
    return new Verdict(
        last.rule(),
        last.place(),
        run.getFirst().fromMs(),
        toMs,
        last.answer(),
        last.evidence(),
        EventRange.joined(run.stream().flatMap(part -> part.events().stream()).toList()),
        last.missing(),
        run.stream().anyMatch(Verdict::atRisk),
        last.contradicted(),
        last.broke(),
        run.stream().flatMap(part -> part.contradicts().stream()).distinct().toList(),
        last.awaits());
  }
}
