package jigsaw.operator.proof;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Lookalike;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.coverage.Blocking;
import jigsaw.files.text.Json;
import jigsaw.files.trace.LogLines;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a bundle may leave out of a log: a part that would block none of its Clears if it had never
 * arrived. The prover and the verifier both ask here. See {@code journal/abridged-proofs.md}.
 * Thread-safe.
 */
final class Omissions {
  static final long NEVER = Long.MAX_VALUE;

  private static final String FIELD = "left_out";

  private record Place(int rule, int index) {}

  private final Rulebook rulebook;
  private final Mission mission;

  /** For each version of the place, the windows whose pieces could change one of its Clears. */
  private final Map<Place, RangeSet> bearing = new HashMap<>();

  Omissions(Rulebook rulebook, List<Verdict> runs) {
    this.rulebook = rulebook;
    this.mission = rulebook.mission();
    for (Verdict run : runs) {
      if (Claims.restsOnAbsence(run, mission) && run.rule() != Verdict.LIMITS) {
        bearing
            .computeIfAbsent(new Place(run.rule(), run.place()), _ -> new RangeSet())
            .add(firstBearingOn(run), mission.windowOf(run.toMs() - 1));
      }
    }
  }

  private long firstBearingOn(Verdict run) {
    Rule rule = rulebook.rules().get(run.rule());
    long window = mission.windowOf(Math.max(0, run.fromMs() - rule.lookbackMs()));
    for (; window > 0; window--) {
      long earlierMs = mission.startOf(window) - 1;
      if (Math.max(rule.lastCloseMs(earlierMs), rule.lastDoubtedMs(earlierMs)) < run.fromMs()) {
        break;
      }
    }
    return window;
  }

  /** The line which says that the events up to this marker are left out. */
  static String lineOf(Marker marker) {
    ObjectNode base = (ObjectNode) Json.MAPPER.readTree(LogLines.of(LogBase.bare(marker)));
    return base.put(FIELD, true).toString();
  }

  static boolean isStatedBy(String baseLine) {
    return Json.MAPPER.readTree(baseLine).has(FIELD);
  }

  /**
   * The first window in which an agent that is sealed only so far could have made a piece for a
   * Clear, or {@link #NEVER}.
   */
  long firstThatMatters(Coverage log) {
    // A thief may have signed the fix or the off that would excuse it.
    boolean stolen = mission.history().revocations().containsKey(log.agent());
    long first = NEVER;
    for (Map.Entry<Place, RangeSet> one : bearing.entrySet()) {
      Rule rule = rulebook.rules().get(one.getKey().rule());
      RangeSet windows = one.getValue();
      long reached =
          stolen
              ? 0
              : new Blocking(rulebook)
                  .first(log.withOrders(mission), rule, one.getKey().index(), 0, windows.max() + 1);
      first = Math.min(first, windows.nextPresent(reached));
    }
    return first;
  }

  /** Whether a log may skip to the marker, and go on with that event. */
  boolean allows(long firstThatMatters, Marker marker, Event next) {
    return firstThatMatters == NEVER
        || (next.hasFix()
            && Lookalike.asBlind(next).type() != EventType.BLIND
            && next.timeMs() >= mission.countsFromMs(marker.agent())
            && next.timeMs() >= mission.endOf(marker.window())
            && mission.windowOf(next.timeMs()) < firstThatMatters);
  }
}
