package jigsaw.summary.doubts;

import java.util.Arrays;
import java.util.List;
import jigsaw.core.filter.Filter;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.EventType;
import jigsaw.core.log.EventView;
import jigsaw.core.report.Disproof;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * Reports the pieces of one agent that may count though the rules' tracks pass over them: those
 * from just before the start, and those that only a disproved {@code max_height} keeps from a
 * layer. Tracks take events in any order, and so cannot know of that. They are late, since a Clear
 * may have rested on the limit.
 */
final class UncertainPieces {
  private final Rulebook rulebook;
  private final Mission mission;
  private final int agent;
  private final FoldSink sink;
  private final List<Rule> layered;

  UncertainPieces(Rulebook rulebook, int agent, FoldSink sink) {
    this.rulebook = rulebook;
    this.agent = agent;
    this.sink = sink;
    mission = rulebook.mission();
    layered = rulebook.rules().stream().filter(rule -> rule.narrowing().hasLayers()).toList();
  }

  /** Whether the roster then keeps the agent below some height, and that can matter. */
  boolean hasCeilingAt(long timeMs) {
    return !layered.isEmpty() && rowAt(timeMs).maxHeightM() != AgentSpec.ANY_HEIGHT;
  }

  private AgentSpec rowAt(long timeMs) {
    return mission.rosterHistory(agent).at(timeMs);
  }

  private boolean isAboveCeiling(long timeMs, Disproof disproof) {
    return !disproof.isEmpty()
        && hasCeilingAt(timeMs)
        && disproof.widen(rowAt(timeMs), mission, agent, timeMs).maxHeightM()
            == AgentSpec.ANY_HEIGHT;
  }

  /** Takes an event for its own instant. Only a late fix has no {@linkplain #stayed stay}. */
  void accept(EventView event, boolean late, Disproof disproof) {
    if (event.timeMs() < mission.countsFromMs(agent)) {
      rulebook.rules().forEach(rule -> acceptEarly(rule, event, disproof));
    } else if (Double.isNaN(event.height().aglM()) && isAboveCeiling(event.timeMs(), disproof)) {
      for (Rule rule : layered) {
        if (late || !rule.filter().reads().position()) {
          report(rule, rule.filter().placesAbove(agent, event), event, disproof);
        }
      }
    }
  }

  private void acceptEarly(Rule rule, EventView event, Disproof disproof) {
    if (mayCountFromTheStart(rule, event.timeMs())) {
      EventView moved = event.toEvent().stamped(event.seq(), mission.startsMs());
      Filter filter = rule.filter();
      int[] places = filter.placesOf(agent, moved);
      report(rule, places, moved, disproof);
      report(rule, filter.placesBeside(agent, moved, places), moved, disproof);
    }
  }

  /** Whether a piece with that stamp, from before the mission, may have happened in it. */
  boolean mayCountFromTheStart(Rule rule, long stampMs) {
    long startsMs = mission.startsMs();
    return stampMs < startsMs
        && stampMs + rule.filter().stampErrorMs() >= startsMs
        && mission.countsFromMs(agent) == startsMs;
  }

  private void report(Rule rule, int[] places, EventView piece, Disproof disproof) {
    for (int place : places) {
      report(
          new Doubt(
              rule.index(),
              agent,
              piece.seq(),
              Missing.Cause.TOO_CLOSE,
              piece.timeMs(),
              piece.timeMs(),
              null,
              List.of(),
              place,
              true,
              rule.summary().weigh(piece),
              disproof));
    }
  }

  /**
   * Takes the way on from a fix.
   *
   * @param next the event that ends it, or null if it goes on
   */
  void stayed(EventView fix, @Nullable EventView next, long throughMs, Disproof disproof) {
    if (throughMs < fix.timeMs() || !isAboveCeiling(fix.timeMs(), disproof)) {
      return;
    }
    Fix anchor = new Fix(departureMs(fix, next, throughMs), fix.latE7(), fix.lonE7());
    if (lacksHeight(fix)) {
      reportStay(fix.seq(), fix.timeMs(), throughMs, anchor, disproof);
    } else if (next != null && lacksHeight(next)) {
      // A window goes only by the fixes that are stamped before its end.
      long fromMs = Math.max(fix.timeMs(), mission.startOf(mission.windowOf(throughMs)));
      reportStay(fix.seq(), fromMs, throughMs, anchor, disproof);
    }
  }

  /** An agent that is off stays for as long as it can and still be where it comes back. */
  private long departureMs(EventView fix, @Nullable EventView next, long throughMs) {
    if (fix.type() != EventType.OFF) {
      return fix.timeMs();
    }
    double movedM =
        next == null || !next.hasFix()
            ? 0
            : Geo.distanceM(fix.latE7(), fix.lonE7(), next.latE7(), next.lonE7());
    double speedMps =
        mission.rosterHistory(agent).loosestDuring(fix.timeMs(), throughMs).maxSpeedMps();
    return speedMps == 0
        ? throughMs
        : Math.max(fix.timeMs(), throughMs - (long) Math.ceil(1000 * movedM / speedMps));
  }

  private static boolean lacksHeight(EventView event) {
    return event.hasFix() && Double.isNaN(event.height().aglM());
  }

  private void reportStay(
      long seq, long fromMs, long throughMs, @Nullable Fix anchor, Disproof disproof) {
    AgentSpec stated = rowAt(fromMs);
    AgentSpec loosest = mission.rosterHistory(agent).loosestDuring(fromMs, throughMs);
    for (Rule rule : layered) {
      if (rule.filter().reads().position()) {
        Arrays.stream(
                rule.places().touching(rulebook.reach().box(loosest, anchor, throughMs), fromMs))
            .filter(cell -> rule.narrowing().hasLayerAbove(stated, cell))
            .forEach(
                cell ->
                    report(
                        new Doubt(
                            rule.index(),
                            agent,
                            seq,
                            Missing.Cause.TOO_CLOSE,
                            fromMs,
                            throughMs,
                            anchor,
                            List.of(),
                            cell,
                            true,
                            DoubtTerms.Unplaced.PLAIN,
                            disproof)));
      }
    }
  }

  private void report(Doubt doubt) {
    ServingPeriodDoubts.partsOf(doubt, rulebook).forEach(sink::doubt);
  }
}
