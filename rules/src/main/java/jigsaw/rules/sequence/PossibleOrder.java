package jigsaw.rules.sequence;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import jigsaw.core.rule.TolerantState;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Missing;

/**
 * Looks for different events that may have taken the steps in seconds that never fall, with the
 * last one in a window. A window waits for no later one's events. So the sequence may also have
 * ended just before it, if one of them is stamped in it.
 */
final class PossibleOrder {
  /** So many events, which are stamped somewhere in that time. */
  private record Candidate(int agent, long seq, long fromMs, long throughMs, long events) {
    boolean isOf(Candidate other) {
      return agent == other.agent && seq == other.seq;
    }
  }

  private final StepSummary summary;
  private final List<SequenceState> states;
  private final List<UnplacedPiece> unplaced;
  private final long startMs;
  private final long endMs;
  private final long clockMs;

  /** Steps may share a second, unless the log is judged exactly as it was recorded. */
  private final int leastGapS;

  private final List<Candidate> chosen = new ArrayList<>();

  PossibleOrder(
      StepSummary summary, List<SequenceState> states, List<UnplacedPiece> unplaced, long window) {
    this.summary = summary;
    this.states = states;
    this.unplaced = unplaced;
    Mission mission = summary.rule().mission();
    startMs = mission.startOf(window);
    endMs = mission.endOf(window);
    clockMs = mission.tolerance().clockMs();
    leastGapS = mission.tolerance().isNone() ? 1 : 0;
  }

  /** One that was not weighed names no step, and may take any. */
  static boolean mayTake(UnplacedPiece piece, int step) {
    return piece.weight().kind() == 0 || (piece.weight().kind() >> step & 1) != 0;
  }

  /** The pieces of one such sequence, or none. */
  List<Missing> find() {
    int last = summary.steps().count() - 1;
    long firstSecond = (startMs - clockMs) / 1000;
    for (Candidate one : candidates(last, firstSecond, endMs / 1000 - 1, Integer.MAX_VALUE)) {
      chosen.add(one);
      for (long second = Math.max(firstSecond, (one.fromMs - clockMs) / 1000);
          second <= lastSecondOf(one) && 1000 * second < endMs;
          second++) {
        if (goesBack(last - 1, second - leastGapS, second)) {
          return chosen.stream()
              .map(each -> TolerantState.piece(each.agent, each.seq, each.seq, each.fromMs))
              .toList();
        }
      }
      chosen.clear();
    }
    return List.of();
  }

  private long lastSecondOf(Candidate one) {
    return (one.throughMs + clockMs) / 1000;
  }

  /** Chooses an event for that step and each earlier one, none after {@code nextSecond}. */
  private boolean goesBack(int step, long nextSecond, long endSecond) {
    if (step < 0) {
      return 1000 * endSecond >= startMs
          || chosen.stream().anyMatch(one -> one.throughMs >= startMs);
    }
    for (Candidate one :
        candidates(step, endSecond - summary.spanS(), nextSecond, SequenceType.MOST_STEPS)) {
      if (chosen.stream().filter(one::isOf).count() < one.events) {
        chosen.add(one);
        if (goesBack(step - 1, Math.min(nextSecond, lastSecondOf(one)) - leastGapS, endSecond)) {
          return true;
        }
        chosen.removeLast();
      }
    }
    return false;
  }

  /**
   * The pieces that may have taken the step in one of those seconds. Of those with a place, only
   * the latest so many events are given, since an earlier one could do nothing that they cannot.
   */
  private List<Candidate> candidates(int step, long fromSecond, long throughSecond, int most) {
    long fromMs = 1000 * fromSecond - clockMs;
    long toMs = Math.min(endMs, 1000 * (throughSecond + 1) + clockMs);
    List<Candidate> found = new ArrayList<>();
    for (SequenceState state : states) {
      Set<EventRange> events = new HashSet<>();
      for (long second = state.before(step, Math.ceilDiv(toMs, 1000));
          second != SequenceState.NO_SECOND && second >= fromMs / 1000 && events.size() < most;
          second = state.before(step, second)) {
        for (Deed deed : state.deedsIn(step, second).reversed()) {
          if (fromMs <= deed.timeMs() && deed.timeMs() < toMs && events.size() < most) {
            events.add(deed.event());
            found.add(new Candidate(deed.agent(), deed.seq(), deed.timeMs(), deed.timeMs(), 1));
          }
        }
      }
    }
    for (UnplacedPiece one : unplaced) {
      if (mayTake(one, step) && one.overlaps(fromMs, toMs)) {
        long events = one.weight().amount() == 0 ? Long.MAX_VALUE : one.weight().amount();
        found.add(
            new Candidate(
                one.agent(),
                one.seq(),
                one.fromMs(),
                Math.min(one.throughMs(), endMs - 1),
                events));
      }
    }
    return found;
  }
}
