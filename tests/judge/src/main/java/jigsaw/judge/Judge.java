package jigsaw.judge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Delegates;
import jigsaw.judge.oracle.Hearing;
import jigsaw.judge.oracle.Held;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Seals;
import org.jspecify.annotations.Nullable;

/** Holds a recorded run against the oracle and the contract's five promises. It does no I/O. */
public final class Judge {
  private final Oracle oracle;
  private final Mission mission;
  private final Run run;
  private final Findings findings;
  private final Seals earliest;
  private final Seals latest;
  private final Seals received;
  private final Seals replayed;
  private final Hearing hearing;
  private final boolean mayLoseHistory;
  private final Map<Answer, Long> answers = new ConcurrentHashMap<>();

  private Judge(Oracle oracle, Run run, Findings findings, boolean mayLoseHistory) {
    this.mayLoseHistory = mayLoseHistory;
    this.oracle = oracle;
    this.run = run;
    this.findings = findings;
    mission = oracle.mission();
    earliest = new Seals(oracle, run.earliest(), true);
    latest = new Seals(oracle, run.latest(), false);
    received = run.lapses().received(latest);
    replayed = run.lapses().backlogs().received(received);
    hearing = new Hearing(oracle, run.heard());
  }

  /** Judges a whole run: its verdicts, its acknowledgements and its stored evidence. */
  public static Judgement judge(Oracle oracle, Run run, EvidenceAudit audit) {
    return new Judge(oracle, run, audit.finish(run.latest()), false).judgePlaces();
  }

  /** Judges only the verdicts, for a run of the engine that has no storage. */
  public static Judgement judgeVerdicts(Oracle oracle, Run run) {
    return new Judge(oracle, run, new Findings(), false).judgePlaces();
  }

  /** The same where a region may be lost, which puts its neighbours' Clears in question. */
  public static Judgement judgeRegions(Oracle oracle, Run run) {
    return new Judge(oracle, run, new Findings(), true).judgePlaces();
  }

  private Judgement judgePlaces() {
    if (run.finalVerdicts().isEmpty() || run.feeds().isEmpty()) {
      findings.add(Fault.EMPTY_RUN, "there are no final verdicts, or no reader followed the feed");
      return new Judgement(findings, answers, Timing.NONE);
    }
    List<Readings.Key> keys = new ArrayList<>();
    for (int rule = Verdict.LIMITS; rule < mission.rules().size(); rule++) {
      for (int place = 0; place < placeCount(rule); place++) {
        keys.add(new Readings.Key(rule, place));
      }
    }
    Map<Readings.Key, Readings> readings = Readings.sort(run, keys, this::admit);
    List<Verdict.Subject> contradicted =
        run.finalVerdicts().stream().flatMap(this::explainedBy).toList();
    // This needs the pool's workers, so none of them may be waiting for it.
    IntStream.range(0, mission.rules().size()).forEach(oracle::closenessInTheEnd);
    // A stream splits its list into runs, and one rule's places cost far more than another's.
    Collections.shuffle(keys, new Random(0));
    List<Timing> timings =
        keys.parallelStream()
            .map(key -> judgePlace(key, Objects.requireNonNull(readings.get(key)), contradicted))
            .toList();
    return new Judgement(findings, new TreeMap<>(answers), Timing.sum(timings));
  }

  /**
   * A Clear that a late record, a stood-down agent's fix or a region's totals contradict names the
   * events itself.
   */
  private Stream<Verdict.Subject> explainedBy(Verdict verdict) {
    return verdict.answer() == Answer.CLEAR
            && verdict.contradicted()
            && (needsUnawaited(verdict) || sumsUpAnOffender(verdict))
        ? Stream.of(verdict.subject())
        : verdict.contradicts().stream();
  }

  /** A summed zone names no offender, but the oracle must know of one among its contributors. */
  private boolean sumsUpAnOffender(Verdict clear) {
    Held named = Delegates.named(oracle.trace(), clear.events());
    return clear.events().stream().anyMatch(range -> Delegates.isOne(mission, range.agent()))
        && IntStream.range(0, mission.agents().size())
            .anyMatch(agent -> oracle.isToBlame(agent, clear.subject(), named));
  }

  private boolean wasStoodDown(EventRange range) {
    return !Delegates.isOne(mission, range.agent())
        && !mission.service(range.agent()).standDowns().isEmpty();
  }

  /** Whether its events prove it only with what no Clear waits for, in one window at least. */
  private boolean needsUnawaited(Verdict clear) {
    Held named = Delegates.named(oracle.trace(), clear.events());
    long from = mission.windowOf(clear.fromMs());
    long through = mission.windowOf(clear.toMs() - 1);
    return (oracle.anyLateRecord(named) || clear.events().stream().anyMatch(this::wasStoodDown))
        && oracle
                .pieces(clear.rule())
                .broken(clear.place(), from, through, Held.timely(named))
                .cardinality()
            <= through - from;
  }

  private Timing judgePlace(
      Readings.Key key, Readings readings, List<Verdict.Subject> contradicted) {
    Case subject =
        new Case(
            oracle,
            run,
            earliest,
            latest,
            received,
            replayed,
            hearing,
            findings,
            key.rule(),
            key.place());
    FinalityCheck.check(subject, readings);
    if (key.rule() == Verdict.LIMITS) {
      LimitsVerdictCheck.check(subject, readings);
      return Timing.NONE;
    }
    BitSet broken = oracle.broken(key.rule(), key.place());
    new RecordCheck(subject, broken, mayLoseHistory).check(readings.firstSeenMs());
    BitSet explained = new BitSet();
    for (Verdict.Subject clear : contradicted) {
      if (clear.rule() == key.rule() && clear.place() == key.place()) {
        Arrays.stream(subject.offsets(Verdict.clear(clear, true))).forEach(explained::set);
      }
    }
    @Nullable Verdict[] finals = subject.byWindow(readings.finals);
    if (mission.rules().get(key.rule()).isShortfall()) {
      ShortfallCheck shortfall = new ShortfallCheck(subject);
      shortfall.checkRecords(readings.firstSeenMs());
      shortfall.checkFinals(finals, broken);
      new OutcomeCheck(subject).check(finals, broken, shortfall.owed(broken), explained);
      // Only the windows that were proved have a wait.
      broken = new BitSet();
      for (int i = 0; i < finals.length; i++) {
        broken.set(i, Case.answerOf(finals[i]) == Answer.VIOLATION);
      }
    } else {
      new OutcomeCheck(subject).check(finals, broken, explained);
    }
    for (Verdict verdict : finals) {
      answers.merge(Case.answerOf(verdict), 1L, Long::sum);
    }
    return new Stopwatch(subject).measure(readings.feeds.getFirst(), broken);
  }

  private boolean admit(Verdict verdict) {
    boolean wellFormed =
        isOfMission(verdict.subject())
            && verdict.contradicts().stream()
                .allMatch(clear -> clear.rule() >= 0 && isOfMission(clear))
            && verdict.events().stream()
                .allMatch(range -> Delegates.isOne(mission, range.agent()) || wasRecorded(range))
            && (verdict.rule() != Verdict.LIMITS || verdict.answer() == Answer.VIOLATION)
            && (verdict.answer() != Answer.CLEAR
                || verdict.evidence() == Evidence.COMPLETE
                || FinalityCheck.isMarked(verdict))
            && (verdict.answer() != Answer.UNKNOWN || verdict.evidence() != Evidence.COMPLETE);
    if (!wellFormed) {
      findings.add(Fault.MALFORMED_RECORD, verdict.toString());
    }
    return wellFormed;
  }

  private boolean isOfMission(Verdict.Subject about) {
    return about.place() >= 0
        && about.place() < placeCount(about.rule())
        && about.fromMs() % mission.windowMs() == 0
        && about.toMs() % mission.windowMs() == 0
        && about.fromMs() < about.toMs()
        && about.fromMs() >= mission.startOf(mission.firstWindow())
        && about.toMs() <= mission.endOf(mission.lastWindow());
  }

  private boolean wasRecorded(EventRange range) {
    return range.agent() >= 0
        && range.agent() < mission.agents().size()
        && range.first() >= 1
        && range.first() <= range.last()
        && range.last() <= oracle.trace().log(range.agent()).size();
  }

  private int placeCount(int rule) {
    if (rule == Verdict.LIMITS) {
      return mission.agents().size();
    }
    return rule >= 0 && rule < mission.rules().size()
        ? mission.rules().get(rule).places().size()
        : 0;
  }
}
