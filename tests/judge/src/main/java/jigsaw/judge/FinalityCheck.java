package jigsaw.judge;

import java.util.Arrays;
import java.util.List;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/** Promise 3: once any reader has seen a verdict decided, no reader sees anything else. */
final class FinalityCheck {
  private FinalityCheck() {}

  static void check(Case subject, Readings readings) {
    @Nullable Verdict[] finals = subject.byWindow(readings.finals);
    double[] decidedMs = new double[finals.length];
    Arrays.fill(decidedMs, Double.POSITIVE_INFINITY);
    double[] markedMs = decidedMs.clone();
    readings
        .firstSeenMs()
        .forEach(
            (verdict, atMs) -> {
              for (int i : subject.offsets(verdict)) {
                if (verdict.answer() != Answer.UNKNOWN) {
                  decidedMs[i] = Math.min(decidedMs[i], atMs);
                  if (!verdict.isAllClear()) {
                    markedMs[i] = Math.min(markedMs[i], atMs);
                  }
                  if (Case.answerOf(finals[i]) != verdict.answer()
                      || isUnmarked(verdict, finals[i])) {
                    report(subject, Fault.NOT_FINAL, i, verdict, "ends as " + finals[i]);
                  }
                }
              }
            });
    readings.feeds.forEach(feed -> checkFeed(subject, feed, finals));
    for (Readings.Polled poll : readings.polls()) {
      @Nullable Verdict[] shown = subject.byWindow(poll.verdicts());
      for (int i = 0; i < shown.length; i++) {
        if (decidedMs[i] < poll.askedMs() && Case.answerOf(shown[i]) == Answer.UNKNOWN) {
          report(subject, Fault.NOT_FINAL, i, finals[i], "is Unknown in a later poll");
        }
        Verdict polled = shown[i];
        if (markedMs[i] < poll.askedMs() && polled != null && polled.isAllClear()) {
          report(subject, Fault.NOT_FINAL, i, finals[i], "is all-clear in a later poll");
        }
      }
    }
  }

  private static void checkFeed(Case subject, List<Run.Seen> feed, @Nullable Verdict[] finals) {
    @Nullable Verdict[] shown = new Verdict[finals.length];
    for (Run.Seen seen : feed) {
      for (int i : subject.offsets(seen.verdict())) {
        Verdict before = shown[i];
        if (before != null && goesBack(before, seen.verdict())) {
          report(subject, Fault.NOT_FINAL, i, before, "is followed by " + seen.verdict());
        }
        shown[i] = seen.verdict();
      }
    }
    for (int i = 0; i < finals.length; i++) {
      Verdict last = finals[i];
      Verdict fed = shown[i];
      if (last != null
          && last.answer() != Answer.UNKNOWN
          && (fed == null
              || fed.answer() != last.answer()
              || fed.contradicted() != last.contradicted()
              || fed.isAllClear() != last.isAllClear())) {
        report(subject, Fault.FEED_GAP, i, last, "is in a feed as " + fed);
      }
    }
  }

  private static boolean goesBack(Verdict before, Verdict after) {
    return before.answer() != Answer.UNKNOWN
        && (after.answer() != before.answer()
            || isUnmarked(before, after)
            || (before.evidence() == Evidence.COMPLETE
                && after.evidence() != Evidence.COMPLETE
                && !isMarked(after)));
  }

  private static boolean isUnmarked(Verdict before, @Nullable Verdict after) {
    return after != null
        && ((before.contradicted() && !after.contradicted())
            || (isMarked(before) && after.isAllClear()));
  }

  /**
   * Whether it is a Clear in doubt. {@link RecordCheck} asks whether something late explains that.
   */
  static boolean isMarked(Verdict verdict) {
    return verdict.answer() == Answer.CLEAR
        && verdict.evidence() == Evidence.LOST
        && !verdict.missing().isEmpty();
  }

  private static void report(
      Case subject, Fault fault, int offset, @Nullable Verdict verdict, String what) {
    subject.report(fault, subject.firstWindow() + offset, verdict + " " + what);
  }
}
