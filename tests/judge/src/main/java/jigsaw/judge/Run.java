package jigsaw.judge;

import java.util.List;
import java.util.function.BiPredicate;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.oracle.Arrivals;

/**
 * What the operator's side of one run saw. All times are on one clock, with fractions.
 *
 * @param earliest no evidence can have arrived sooner than this
 * @param latest by when a working monitor must have been handed it; never, if that is not certain
 * @param liveFromMs waits count from here on: what came before was back-dated or warming up
 * @param deadlineMs the longest live wait that keeps promise 4: 5,000 at normal load
 * @param feeds each reader's whole feed, from the start. Waits are measured on the first
 * @param finalVerdicts the answer to a query for everything, after the monitor had settled
 * @param heard by when whoever decides must have heard of it; never, if nothing promises that
 */
public record Run(
    Arrivals earliest,
    Arrivals latest,
    long liveFromMs,
    long deadlineMs,
    List<List<Seen>> feeds,
    List<Poll> polls,
    List<Verdict> finalVerdicts,
    Lapses lapses,
    Arrivals heard) {
  public static final long PROMISED_WAIT_MS = 5000;

  /** A run in which only promise 4 says by when evidence is heard of. */
  public Run(
      Arrivals earliest,
      Arrivals latest,
      long liveFromMs,
      long deadlineMs,
      List<List<Seen>> feeds,
      List<Poll> polls,
      List<Verdict> finalVerdicts,
      Lapses lapses) {
    this(
        earliest,
        latest,
        liveFromMs,
        deadlineMs,
        feeds,
        polls,
        finalVerdicts,
        lapses,
        lapses.heard(latest, liveFromMs, deadlineMs));
  }

  /** A run in which promise 4 holds throughout. */
  public Run(
      Arrivals earliest,
      Arrivals latest,
      long liveFromMs,
      long deadlineMs,
      List<List<Seen>> feeds,
      List<Poll> polls,
      List<Verdict> finalVerdicts) {
    this(
        earliest,
        latest,
        liveFromMs,
        deadlineMs,
        feeds,
        polls,
        finalVerdicts,
        new Lapses(List.of()));
  }

  /** A span that promise 4 does not cover: overload, or more than one machine out. */
  public record Lapse(long fromMs, long toMs) {}

  /** A record, and when its reader had it. */
  public record Seen(double atMs, Verdict verdict) {}

  /**
   * A query that was answered.
   *
   * @param askedFor the rules and places whose every window it asked for
   */
  public record Poll(
      double askedMs,
      double answeredMs,
      BiPredicate<Integer, Integer> askedFor,
      List<Verdict> verdicts) {}
}
