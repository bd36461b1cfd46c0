package jigsaw.simulation;

import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import jigsaw.core.log.Event;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Fault;
import jigsaw.judge.Judge;
import jigsaw.judge.Judgement;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;

/** Once the agents' whole logs are known, the judge holds each record against its own moment. */
final class FinalCheck {
  /** One wrong clock may move a shard's time this far, with the drift of the right ones. */
  private static final long CLOCK_SLACK_MS = 300;

  /** With nothing wrong in the cluster: 250 ms for each tier, and the wait for event responses. */
  private static final long UNHINDERED_WAIT_MS = 600;

  private final Stage stage;
  private final ReportedSeals seals;
  private final long slackMs;

  /** With wrong clocks all is taken to happen a little later, which loosens only windows' edges. */
  FinalCheck(Stage stage, ReportedSeals seals, boolean clocksWereWrong) {
    this.seals = seals;
    this.stage = stage;
    slackMs = clocksWereWrong ? CLOCK_SLACK_MS : 0;
  }

  /**
   * @param promptFromMs from when at most one machine was faulty, and the others served
   */
  void judge(
      long promptFromMs, List<FeedReader> readers, List<Run.Poll> polls, List<Verdict> finals) {
    Run run =
        new Run(
            stage.copies().arrivals(0, slackMs),
            stage.copies().arrivals(promptFromMs, slackMs),
            0,
            stage.setup().severity() == Setup.Severity.NONE
                ? UNHINDERED_WAIT_MS
                : Run.PROMISED_WAIT_MS,
            readers.stream()
                .map(reader -> reader.seen().stream().map(this::later).toList())
                .toList(),
            polls.stream().map(this::later).toList(),
            finals);
    Oracle oracle = new Oracle(truth());
    report(stage, Judge.judgeVerdicts(oracle, run), finals);
    judgeAcknowledgements(stage, promptFromMs);
    judgeWholeWaits(
        stage,
        oracle,
        run,
        stage.copies().offers(promptFromMs, slackMs, stage.logs()),
        Judge::judgeVerdicts);
    seals.check(oracle, readers.getFirst().seen());
  }

  static void judgeAcknowledgements(Stage stage, long promptFromMs) {
    stage.logs().forEach(log -> log.waits().judge(promptFromMs, stage.invariantChecker()));
  }

  /** A piece's wait to be stored and its Violation's wait after that have 5 s together. */
  static void judgeWholeWaits(
      Stage stage,
      Oracle oracle,
      Run run,
      Arrivals offers,
      BiFunction<Oracle, Run, Judgement> judge) {
    Run whole =
        new Run(
            run.earliest(),
            offers,
            run.liveFromMs(),
            Run.PROMISED_WAIT_MS,
            run.feeds(),
            List.of(),
            run.finalVerdicts(),
            run.lapses(),
            run.heard());
    report(stage, judge.apply(oracle, whole), List.of());
  }

  static void report(Stage stage, Judgement judgement, List<Verdict> finals) {
    judgement.findings().faults().stream()
        .sorted()
        .forEach(
            fault ->
                stage.invariantChecker().broken(invariantOf(fault), "%s", judgement.findings()));
    for (Verdict verdict : finals) {
      String outcome =
          verdict.contradicted()
              ? "contradicted"
              : verdict.broke() != null ? "limits" : verdict.answer() + " " + verdict.evidence();
      stage.invariantChecker().note("ends " + outcome.toLowerCase(Locale.ROOT), verdict);
    }
  }

  private Trace truth() {
    Trace truth = new Trace(stage.mission());
    for (int agent = 0; agent < stage.logs().size(); agent++) {
      for (Event event : stage.logs().get(agent).events().values()) {
        stage.invariantChecker().note("event", event);
        truth.add(agent, event);
      }
    }
    return truth;
  }

  private Run.Seen later(Run.Seen seen) {
    return new Run.Seen(seen.atMs() + (double) slackMs, seen.verdict());
  }

  private Run.Poll later(Run.Poll poll) {
    return new Run.Poll(
        poll.askedMs(), poll.answeredMs() + (double) slackMs, poll.askedFor(), poll.verdicts());
  }

  private static Invariant invariantOf(Fault fault) {
    return switch (fault) {
      case FALSE_CLEAR, EARLY_CLEAR, WRONG_CONTRADICTION -> Invariant.CLEAR_IS_COMPLETE;
      case WRONG_BLOCKERS, WRONG_AT_RISK -> Invariant.UNKNOWN_NAMES_BLOCKERS;
      case NOT_FINAL -> Invariant.VERDICT_IS_FINAL;
      case FEED_GAP -> Invariant.FEED_IS_WRITTEN_ONCE;
      case FALSE_VIOLATION, UNPROVED_VIOLATION, EARLY_VIOLATION -> Invariant.VIOLATION_IS_PROVED;
      case LATE_VIOLATION, MISSED_VIOLATION -> Invariant.VIOLATION_IS_PROMPT;
      case MALFORMED_RECORD -> Invariant.ONLY_FAULTS_STOP_A_PROCESS;
      default -> Invariant.NOTHING_IS_DROPPED;
    };
  }
}
