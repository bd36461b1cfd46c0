package jigsaw.shard.answer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.api.feed.Focus;
import jigsaw.core.geo.Shape;
import jigsaw.core.log.RangeSet;
import jigsaw.core.scope.PlacesInBounds;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.spec.StandDown;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Says in which windows a reader's agents could have a piece at a place, if they keep their limits.
 * It goes by the roster rows that were in force then, so no later order changes it for the past.
 */
final class PossiblePieces {
  /** Distances are rounded outwards, at least as far as reach is. */
  private static final double OUTWARD_FACTOR = 1.02;

  private static final double OUTWARD_M = 10;

  /**
   * When an agent could make a piece.
   *
   * @param member the windows in which the agent is the reader's, for which alone its pieces count
   */
  private record Period(long fromMs, long toMs, Membership member) {}

  private record Membership(long fromMs, long toMs) {}

  /**
   * One row of an agent with no area or range.
   *
   * @param start where it was at {@code startMs}; null if it may have begun anywhere
   * @param carriedMs when it was first stood down, after which it may have been carried anywhere
   */
  private record Roamer(
      Period period,
      @Nullable Fix start,
      long startMs,
      long carriedMs,
      double speedMps,
      double marginM) {
    Period near(Shape place) {
      double metres =
          start == null
              ? 0
              : place.distanceM(start.latE7(), start.lonE7()) / OUTWARD_FACTOR - marginM;
      long arrivesMs =
          metres <= 0 ? startMs : Math.min(carriedMs, (long) (startMs + 1000 * metres / speedMps));
      return new Period(Math.max(period.fromMs, arrivesMs), period.toMs, period.member);
    }
  }

  private final Mission mission;
  private final Set<Roamer> roamers = new LinkedHashSet<>();
  private final Map<Period, List<AgentSpec>> boundedRows = new HashMap<>();

  /** When the reader had an agent that is at home in this mission, and no guest. */
  private final RangeSet withAgentAtHome = new RangeSet();

  /** By rule and place, the periods in which an area or a range touched it. */
  private final Map<Integer, Map<Integer, List<Period>>> touched = new HashMap<>();

  PossiblePieces(Mission mission, Focus focus) {
    this.mission = mission;
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      long startMs = Math.max(mission.startsMs(), mission.joinsMs(agent));
      for (Verdict.Subject held :
          focus.partsOf(new Verdict.Subject(Verdict.LIMITS, agent, 0, Mission.NO_END))) {
        addRows(mission.rosterHistory(agent), startMs, new Membership(held.fromMs(), held.toMs()));
        if (!mission.isGuest(agent)) {
          withAgentAtHome.add(held.fromMs(), held.toMs() - 1);
        }
      }
    }
  }

  /** The milliseconds of those among these windows. */
  RangeSet among(Verdict.Subject windows) {
    RuleSpec rule = mission.rules().get(windows.rule());
    RangeSet times = new RangeSet();
    touched
        .computeIfAbsent(
            windows.rule(), _ -> PlacesInBounds.keysByPlace(mission, rule, boundedRows))
        .getOrDefault(windows.place(), List.of())
        .forEach(period -> addAffected(rule, period, times));
    if (!roamers.isEmpty()) {
      Shape place = new Shape(rule.places().get(windows.place()).shape());
      for (Roamer roamer : roamers) {
        if (times.containsAll(windows.fromMs(), windows.toMs() - 1)) {
          break;
        }
        addAffected(rule, roamer.near(place), times);
      }
    }
    return times.within(windows.fromMs(), windows.toMs() - 1);
  }

  /**
   * The same if the agents may also have broken their limits, as a verdict that cannot be read may
   * say. Guests are taken to keep theirs, so that their region goes on while this one is away.
   */
  RangeSet evenIfStraying(Verdict.Subject windows) {
    RangeSet times = among(windows);
    times.addAll(withAgentAtHome.within(windows.fromMs(), windows.toMs() - 1));
    return times;
  }

  /** A piece counts for the rule's {@code within}, and a stay may last into the next window. */
  private void addAffected(RuleSpec rule, Period period, RangeSet times) {
    if (period.fromMs >= period.toMs) {
      return;
    }
    long fromMs = Math.max(period.member.fromMs, mission.startOf(mission.windowOf(period.fromMs)));
    long toMs =
        period.toMs == Mission.NO_END
            ? period.member.toMs
            : Math.min(
                period.member.toMs, mission.endOf(mission.windowOf(period.toMs + rule.withinMs())));
    if (fromMs < toMs) {
      times.add(fromMs, toMs - 1);
    }
  }

  private void addRows(RosterHistory history, long startMs, Membership member) {
    List<StandDown> standDowns = history.service().standDowns().all();
    long carriedMs = standDowns.isEmpty() ? Mission.NO_END : standDowns.getFirst().fromMs();
    long fromMs = startMs;
    for (ServicePeriod.Row row : history.rows()) {
      Period period =
          new Period(fromMs, Math.min(row.untilMs(), history.service().leavesMs()), member);
      if (row.spec().isBounded()) {
        boundedRows.computeIfAbsent(period, _ -> new ArrayList<>()).add(row.spec());
      } else {
        AgentSpec limits = history.loosestDuring(0, row.untilMs() - 1);
        double marginM =
            limits.sensorRangeM() + mission.positionErrorM() + mission.tolerance().fixM();
        roamers.add(
            new Roamer(
                period,
                limits.start(),
                startMs,
                carriedMs,
                limits.maxSpeedMps(),
                marginM + OUTWARD_M));
      }
      fromMs = Math.max(fromMs, row.untilMs());
    }
  }
}
