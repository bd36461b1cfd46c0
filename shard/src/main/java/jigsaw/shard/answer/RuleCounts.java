package jigsaw.shard.answer;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import jigsaw.api.feed.Selector;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;

/** Counts place-windows by rule and answer. All versions of a rule count as its first. */
public final class RuleCounts {
  private static final class Counts {
    long clear;
    long violation;
    long unknown;
    long lost;
    long contradicted;
    long unavailable;
  }

  private final Mission mission;
  private final long endedMs;
  private final long latestEndMs;
  private final Map<Integer, Counts> counts = new HashMap<>();
  private final Map<Integer, Integer> firstNamed = new HashMap<>();
  private final Map<Selector.Place, MissionStatus.Broken> broken = new LinkedHashMap<>();

  /** Of the windows after {@code endedMs}, only Violations and contradicted Clears count. */
  public RuleCounts(Mission mission, long endedMs) {
    this.mission = mission;
    this.endedMs = endedMs;
    latestEndMs = Math.min(endedMs, mission.endOf(mission.lastWindow()));
  }

  /** The end of the latest window to have ended. */
  long latestEndMs() {
    return latestEndMs;
  }

  public void add(Verdict verdict) {
    Counts rule = countsOf(verdict.rule());
    long ended = ended(verdict.subject());
    if (verdict.answer() == Answer.VIOLATION) {
      rule.violation += windows(verdict.fromMs(), verdict.toMs());
    } else if (verdict.contradicted()) {
      rule.contradicted += windows(verdict.fromMs(), verdict.toMs());
    } else if (verdict.isAllClear()) {
      rule.clear += ended;
    } else if (verdict.isUnavailable()) {
      rule.unavailable += ended;
    } else {
      rule.unknown += ended;
      rule.lost += verdict.shownEvidence() == Evidence.LOST ? ended : 0;
    }
  }

  /** Counts each ended window among these milliseconds as one Unknown. */
  public void addUnknown(int rule, RangeSet times) {
    long ended = ended(times);
    if (ended > 0) {
      countsOf(rule).unknown += ended;
    }
  }

  /** Counts each ended window among these milliseconds as one that is unavailable. */
  public void addUnavailable(int rule, RangeSet times) {
    countsOf(rule).unavailable += ended(times);
  }

  void addUnavailable(Verdict.Subject run) {
    countsOf(run.rule()).unavailable += ended(run);
  }

  /** Takes in the counts and the broken places of an earlier scan. */
  public void addAll(MissionStatus status) {
    for (MissionStatus.Rule more : status.rules()) {
      Counts rule = countsOf(more.rule());
      rule.clear += more.clear();
      rule.violation += more.violation();
      rule.unknown += more.unknown();
      rule.lost += more.lost();
      rule.contradicted += more.contradicted();
      rule.unavailable += more.unavailable();
    }
    status.broken().forEach(this::note);
  }

  /** See {@link MissionStatus#broken}. It changes no count. */
  public void noteIfBroken(Verdict run) {
    if (mission.homes().isSlice()
        && run.rule() != Verdict.LIMITS
        && (run.answer() == Answer.VIOLATION || run.contradicted())) {
      note(
          new MissionStatus.Broken(
              run.rule(),
              run.place(),
              windows(run.fromMs(), run.toMs()),
              ended(run.subject()),
              run.toMs() >= latestEndMs));
    }
  }

  /** How many of the run's windows have ended. */
  long ended(Verdict.Subject run) {
    return windows(run.fromMs(), Math.min(run.toMs(), endedMs));
  }

  /** These rules and any other that has been counted, in order, and then limits. */
  public List<MissionStatus.Rule> rules(IntStream listed) {
    IntStream counted = List.copyOf(counts.keySet()).stream().mapToInt(Integer::intValue);
    return IntStream.concat(
            IntStream.concat(listed, counted)
                .filter(rule -> rule != Verdict.LIMITS)
                .distinct()
                .sorted(),
            IntStream.of(Verdict.LIMITS))
        .mapToObj(this::rule)
        .toList();
  }

  public List<MissionStatus.Broken> broken() {
    return List.copyOf(broken.values());
  }

  private MissionStatus.Rule rule(int rule) {
    Counts of = countsOf(rule);
    boolean allClear = of.clear > 0 && of.unknown + of.contradicted + of.unavailable == 0;
    Answer answer = of.violation > 0 ? Answer.VIOLATION : allClear ? Answer.CLEAR : Answer.UNKNOWN;
    return new MissionStatus.Rule(
        rule, answer, of.clear, of.violation, of.unknown, of.lost, of.contradicted, of.unavailable);
  }

  private void note(MissionStatus.Broken place) {
    broken.merge(
        new Selector.Place(place.rule(), place.place()), place, MissionStatus.Broken::plus);
  }

  private Counts countsOf(int rule) {
    return counts.computeIfAbsent(
        firstNamed.computeIfAbsent(rule, mission::firstRuleNamedAs), _ -> new Counts());
  }

  private long ended(RangeSet times) {
    return times.within(0, endedMs - 1).size() / mission.windowMs();
  }

  private long windows(long fromMs, long toMs) {
    return Math.max(0, toMs - fromMs) / mission.windowMs();
  }
}
