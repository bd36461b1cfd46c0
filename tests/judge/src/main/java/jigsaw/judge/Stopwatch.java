package jigsaw.judge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.OracleBlockers;
import jigsaw.judge.oracle.OracleShortfall;
import jigsaw.judge.oracle.Pieces;
import jigsaw.judge.oracle.Seals;
import org.jspecify.annotations.Nullable;

/** Times one rule and place's verdicts against an ideal monitor, and checks promise 4. */
final class Stopwatch {
  private final Case subject;
  private final Mission mission;
  private final Pieces pieces;
  private final OracleBlockers blockers;
  private final @Nullable OracleShortfall shortfall;
  private final List<Timing.Wait> waits = new ArrayList<>();

  Stopwatch(Case subject) {
    this.subject = subject;
    mission = subject.oracle().mission();
    pieces = subject.oracle().pieces(subject.rule());
    blockers = subject.oracle().blockers(subject.rule());
    shortfall =
        mission.rules().get(subject.rule()).isShortfall()
            ? new OracleShortfall(subject.oracle(), subject.rule(), subject.place())
            : null;
  }

  Timing measure(List<Run.Seen> feed, BitSet broken) {
    double[] seenMs = new double[subject.oracle().windowCount()];
    Arrays.fill(seenMs, Double.POSITIVE_INFINITY);
    List<List<Missing>> lastNamed = new ArrayList<>(Collections.nCopies(seenMs.length, List.of()));
    for (Run.Seen seen : feed) {
      for (int i : subject.offsets(seen.verdict())) {
        if (seen.verdict().answer() == Answer.UNKNOWN) {
          lastNamed.set(i, seen.verdict().missing());
        }
        if (seen.verdict().answer() == (broken.get(i) ? Answer.VIOLATION : Answer.CLEAR)
            || seen.verdict().contradicted()) {
          seenMs[i] = Math.min(seenMs[i], seen.atMs());
        }
      }
    }
    List<Timing.Wait> clears = new ArrayList<>();
    long decidable = 0;
    long decided = 0;
    for (int i = 0; i < seenMs.length; i++) {
      long window = subject.firstWindow() + i;
      long promptMs = mission.endOf(window) + Timing.PROMPT_MS;
      long idealMs =
          broken.get(i)
              ? timeViolation(window, i == 0 || !broken.get(i - 1), seenMs[i])
              : timeClear(window, promptMs, seenMs[i], lastNamed.get(i));
      if (idealMs <= promptMs && mission.endOf(window) > subject.run().liveFromMs()) {
        decidable++;
        decided += seenMs[i] <= (double) promptMs ? 1 : 0;
        if (!broken.get(i) && Double.isFinite(seenMs[i])) {
          long endMs = mission.endOf(window);
          clears.add(waitOf(Timing.Kind.CLEAR, window, false, endMs, endMs, seenMs[i]));
        }
      }
    }
    return new Timing(waits, clears, decidable, decided);
  }

  /** Returns when an ideal monitor has the Violation. */
  private long timeViolation(long window, boolean opensBreach, double seenMs) {
    long idealMs = firstProofMs(window, subject.earliest());
    if (idealMs < subject.run().liveFromMs()
        || Double.isInfinite(seenMs)
        || idealMs == Arrivals.NEVER) {
      return idealMs;
    }
    // A piece recorded just before a jam can be caught by it, through no fault of the monitor.
    long certainMs = firstProofMs(window, subject.latest());
    if (seenMs >= (double) certainMs && followsJam(window, subject.latest(), certainMs)) {
      add(Timing.Kind.LATE_VIOLATION, window, opensBreach, certainMs, certainMs, seenMs);
      requirePromptAfterJam(window, seenMs);
      return idealMs;
    }
    if (followsJam(window, subject.earliest(), idealMs)) {
      add(Timing.Kind.LATE_VIOLATION, window, opensBreach, idealMs, certainMs, seenMs);
      requirePromptAfterJam(window, seenMs);
      return idealMs;
    }
    add(Timing.Kind.LIVE, window, opensBreach, idealMs, certainMs, seenMs);
    long receivedMs =
        subject.received().equals(subject.latest())
            ? certainMs
            : firstProofMs(window, subject.received());
    requirePrompt(window, receivedMs, seenMs);
    return idealMs;
  }

  private void requirePromptAfterJam(long window, double seenMs) {
    if (subject.run().lapses().backlogs().areKnown()) {
      requirePrompt(window, firstProofMs(window, subject.replayed()), seenMs);
    }
  }

  private void requirePrompt(long window, long receivedMs, double seenMs) {
    if (seenMs > (double) subject.run().lapses().dueMs(receivedMs, subject.run().deadlineMs())) {
      subject.report(
          Fault.LATE_VIOLATION,
          window,
          "provable at "
              + receivedMs
              + ", seen "
              + Math.round(seenMs - (double) receivedMs)
              + " ms later");
    }
  }

  /** Returns {@code promptMs} if an ideal monitor has the Clear by then. */
  private long timeClear(long window, long promptMs, double seenMs, List<Missing> named) {
    int place = subject.place();
    if (blockers.mustDoubt(place, window).findAny().isPresent()
        || subject
            .oracle()
            .closeness(subject.rule())
            .suspects(place, window)
            .findAny()
            .isPresent()) {
      return Arrivals.NEVER;
    }
    if (blockers.ideallyAwaited(place, window, subject.earliest(), promptMs).findAny().isEmpty()) {
      return promptMs;
    }
    // As for a Violation: a marker that was due just before a jam can be caught by it.
    long certainMs = lastBlockerReturnsMs(window, subject.latest(), promptMs);
    long freedMs =
        (double) certainMs <= seenMs
            ? certainMs
            : Math.max(
                lastBlockerReturnsMs(window, subject.earliest(), promptMs),
                lastCaughtReturnsMs(window, promptMs, seenMs, named));
    if (freedMs >= subject.run().liveFromMs()
        && (double) freedMs <= seenMs
        && Double.isFinite(seenMs)) {
      add(Timing.Kind.LATE_CLEAR, window, false, freedMs, freedMs, seenMs);
    }
    return Arrivals.NEVER;
  }

  /**
   * A jam may have caught several agents' markers, and did catch only some. One counts if the
   * oracle too may await it, the monitor named it, and it was back before the Clear.
   */
  private long lastCaughtReturnsMs(long window, long promptMs, double seenMs, List<Missing> named) {
    return blockers
        .awaitedAfterRounding(subject.place(), window, subject.latest(), promptMs)
        .filter(agent -> named.stream().anyMatch(missing -> missing.agent() == agent))
        .mapToLong(agent -> subject.latest().sealedAtMs(agent, window))
        .filter(returnsMs -> (double) returnsMs <= seenMs)
        .max()
        .orElse(promptMs);
  }

  /** With rounding, or a long jam just beyond exact reach would pass for a slow replay. */
  private long lastBlockerReturnsMs(long window, Seals seals, long fromMs) {
    long nextMs =
        blockers
            .awaitedAfterRounding(subject.place(), window, seals, fromMs)
            .mapToLong(agent -> seals.sealedAtMs(agent, seals.sealedThrough(agent, fromMs) + 1))
            .max()
            .orElse(fromMs);
    return nextMs == fromMs || nextMs == Arrivals.NEVER
        ? nextMs
        : lastBlockerReturnsMs(window, seals, nextMs);
  }

  private boolean followsJam(long window, Seals seals, long atMs) {
    // A shortfall's pieces include the markers of all that could have been there.
    return (shortfall != null
            ? blockers.awaitedAfterRounding(subject.place(), window, seals, atMs - 1)
            : pieces.contributors(subject.place(), window))
        .anyMatch(agent -> seals.arrivals().returnsAt(agent, atMs));
  }

  private long firstProofMs(long window, Seals seals) {
    OracleShortfall shortfall = this.shortfall;
    LongPredicate proved =
        shortfall != null
            ? atMs -> shortfall.mustBeProved(window, seals, atMs)
            : atMs -> pieces.broken(subject.place(), window, window, seals.heldAt(atMs)).get(0);
    long tooSoonMs = mission.startOf(window);
    // Most broken windows carry on a breach, and one weighing settles those.
    if (proved.test(tooSoonMs)) {
      return tooSoonMs;
    }
    if (!proved.test(Arrivals.IN_THE_END)) {
      return Arrivals.NEVER;
    }
    long enoughMs = tooSoonMs + mission.windowMs();
    for (long stepMs = 2 * mission.windowMs(); !proved.test(enoughMs); stepMs *= 2) {
      tooSoonMs = enoughMs;
      enoughMs += stepMs;
    }
    while (enoughMs - tooSoonMs > 1) {
      long middleMs = (tooSoonMs + enoughMs) / 2;
      if (proved.test(middleMs)) {
        enoughMs = middleMs;
      } else {
        tooSoonMs = middleMs;
      }
    }
    return enoughMs;
  }

  private void add(
      Timing.Kind kind,
      long window,
      boolean opensBreach,
      long fromMs,
      long certainMs,
      double seenMs) {
    waits.add(waitOf(kind, window, opensBreach, fromMs, certainMs, seenMs));
  }

  private Timing.Wait waitOf(
      Timing.Kind kind,
      long window,
      boolean opensBreach,
      long fromMs,
      long certainMs,
      double seenMs) {
    return new Timing.Wait(
        kind,
        subject.rule(),
        subject.place(),
        window,
        opensBreach,
        fromMs,
        seenMs - (double) fromMs,
        certainMs);
  }
}
