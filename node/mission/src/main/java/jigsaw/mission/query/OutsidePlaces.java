package jigsaw.mission.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import jigsaw.core.geo.Shape;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * What the places outside a reader's focus add to its roll-ups and counts. Its agents can get to
 * such a place if they have no area or range, or if they leave it.
 */
final class OutsidePlaces {
  /** Distances are rounded outwards, at least as far as reach is. */
  private static final double OUTWARD_FACTOR = 1.02;

  private static final double OUTWARD_M = 10;

  /** An agent with no area or range. With no start, it may have begun anywhere. */
  private record Roamer(@Nullable Fix start, long fromMs, double speedMps, double marginM) {
    long arrivesMs(Shape place) {
      double metres =
          start == null
              ? 0
              : place.distanceM(start.latE7(), start.lonE7()) / OUTWARD_FACTOR - marginM;
      return metres <= 0
          ? fromMs
          : (long) Math.min(Mission.NO_END, fromMs + 1000 * metres / speedMps);
    }
  }

  private final Mission mission;
  private final Focus focus;
  private @Nullable List<Roamer> roamers;

  OutsidePlaces(Mission mission, Focus focus) {
    this.mission = mission;
    this.focus = focus;
  }

  static boolean exist(Mission mission, Focus focus) {
    return IntStream.range(0, mission.rules().size())
        .anyMatch(
            rule ->
                IntStream.range(0, mission.rules().get(rule).places().size())
                    .anyMatch(place -> !focus.holds(rule, place)));
  }

  boolean has(Verdict.Subject about) {
    return about.rule() != Verdict.LIMITS && !focus.holds(about);
  }

  /** The part of such a place's record that rests on the reader's agents, or awaits them. */
  Optional<Verdict> listedPart(Verdict record) {
    return from(listedFromMs(record), record);
  }

  /**
   * The same, and also the undecided windows whose breach could still turn out to rest on the
   * reader's agents. A roll-up that left those out could go from Clear to Violation.
   */
  Optional<Verdict> rolledUpPart(Verdict record) {
    boolean mayBreak = isOpen(record) && record.atRisk() && focus.maySeeOtherPlaces();
    return from(
        Math.min(
            listedFromMs(record), mayBreak ? firstArrivalMs(record.subject()) : Mission.NO_END),
        record);
  }

  /** The part of these unreadable windows whose verdict could rest on the reader's agents. */
  Optional<Verdict.Subject> unavailablePart(Verdict.Subject windows) {
    long fromMs = Math.max(windows.fromMs(), firstArrivalMs(windows));
    return fromMs < windows.toMs() && !Selector.isForeign(mission, windows.rule(), windows.place())
        ? Optional.of(new Verdict.Subject(windows.rule(), windows.place(), fromMs, windows.toMs()))
        : Optional.empty();
  }

  /** An open run names its last window's blockers, of which some block only its later windows. */
  private long listedFromMs(Verdict record) {
    if (!focus.concerns(record)) {
      return Mission.NO_END;
    }
    return !isOpen(record)
        ? record.fromMs()
        : record.missing().stream()
            .filter(gap -> focus.holdsAgent(gap.agent()))
            .mapToLong(Missing::sinceMs)
            .map(this::windowStartMs)
            .min()
            .orElse(record.fromMs());
  }

  private Optional<Verdict> from(long fromMs, Verdict record) {
    return fromMs >= record.toMs()
        ? Optional.empty()
        : Optional.of(
            focus.shown(
                record.over(Math.max(fromMs, record.fromMs()), record.toMs(), record.events())));
  }

  /** The start of the first window in which an unbounded agent in focus could have got there. */
  private long firstArrivalMs(Verdict.Subject at) {
    if (roamers == null) {
      roamers = findRoamers();
    }
    Shape place = new Shape(mission.rules().get(at.rule()).places().get(at.place()).shape());
    long firstMs = Mission.NO_END;
    for (Roamer roamer : roamers) {
      firstMs = Math.min(firstMs, roamer.arrivesMs(place));
      if (firstMs <= at.fromMs()) {
        break;
      }
    }
    return firstMs < at.toMs() ? windowStartMs(firstMs) : Mission.NO_END;
  }

  private List<Roamer> findRoamers() {
    List<Roamer> found = new ArrayList<>();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      RosterHistory history = mission.rosterHistory(agent);
      if (!focus.holdsAgent(agent)
          || history.rows().stream().map(ServicePeriod.Row::spec).allMatch(AgentSpec::isBounded)) {
        continue;
      }
      AgentSpec limits = history.loosestSince(0);
      found.add(
          new Roamer(
              // An agent that has been stood down may have been carried anywhere.
              history.service().standDowns().isEmpty() ? limits.start() : null,
              Math.max(mission.startsMs(), mission.joinsMs(agent)),
              limits.maxSpeedMps(),
              limits.sensorRangeM()
                  + mission.positionErrorM()
                  + mission.tolerance().fixM()
                  + OUTWARD_M));
    }
    return found;
  }

  private long windowStartMs(long timeMs) {
    return mission.startOf(mission.windowOf(timeMs));
  }

  private static boolean isOpen(Verdict record) {
    return record.answer() == Answer.UNKNOWN && !record.settled();
  }
}
