package jigsaw.rules.separation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import jigsaw.core.geo.Geo;
import jigsaw.core.report.Fact;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.rules.shared.presence.Stay;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Movement} or a {@link Parking} as the shard holds it, with a circle around all that it
 * says. Most pairs are dismissed by their circles alone.
 */
final class HeldMovement {
  private static final double LEAST_M_IN_A_UNIT_OF_LATITUDE = 0.011;

  final Fact fact;
  final int agent;

  /** With {@code untilMs}, the time of which it tells. */
  final long fromMs;

  final long untilMs;
  final double speedMps;
  final double latE7;
  final double lonE7;

  /** Its positions are within this of the centre. It is negative if it has none. */
  final double spreadM;

  /** Under the tolerance, so was the agent within this. */
  final double reachM;

  /** Whether it has a box of which the squad may yet give more details. */
  final boolean lacksDetails;

  /**
   * False only if no other sighting comes near. This spares work and changes no result, so it is
   * not saved.
   */
  boolean hasNeighbour;

  private final Mission mission;

  /**
   * Whether it may be the first of a pair, and the second. Without {@code between} it may be both.
   */
  private final boolean mayBeFirst;

  private final boolean mayBeSecond;

  HeldMovement(Fact fact, Mission mission, List<String> between) {
    this.fact = fact;
    this.mission = mission;
    agent = fact instanceof Movement movement ? movement.agent() : ((Parking) fact).agent();
    fromMs = fact.fromMs();
    untilMs = fact instanceof Movement movement ? movement.untilMs() : fact.throughMs() + 1;
    AgentSpec row = mission.rosterHistory(agent).loosestDuring(fromMs - 1, untilMs);
    speedMps = row.maxSpeedMps();
    mayBeFirst = between.isEmpty() || row.hasAnyOf(between.subList(0, 1));
    mayBeSecond = between.isEmpty() || row.hasAnyOf(between.subList(1, 2));
    lacksDetails = fact instanceof Movement movement && !movement.unanswered().isEmpty();
    List<Whereabouts> all = roughly();
    latE7 = all.isEmpty() ? 0 : all.getFirst().latE7();
    lonE7 = all.isEmpty() ? 0 : all.getFirst().lonE7();
    double furthestM = -1;
    double travelM = 0;
    for (Whereabouts one : all) {
      double offM = Geo.distanceM(latE7, lonE7, one.latE7(), one.lonE7());
      furthestM = Math.max(furthestM, 1.001 * offM + one.spreadM());
      travelM = Math.max(travelM, one.travelM(fromMs, untilMs, mission.tolerance().clockMs()));
    }
    spreadM = furthestM;
    reachM =
        furthestM
            + 0.1
            + (mission.tolerance().isNone() ? 0 : mission.tolerance().outerFixM() + travelM);
  }

  /** Whether it tells of some time in {@code [sinceMs, toMs)}. */
  boolean overlaps(long sinceMs, long toMs) {
    return fromMs < toMs && sinceMs < untilMs;
  }

  /** False only if no {@link PairTest} of the two could find anything within that distance. */
  boolean comesWithin(double metres, HeldMovement other) {
    double withinM = metres + reachM + other.reachM;
    return Math.abs(latE7 - other.latE7) * LEAST_M_IN_A_UNIT_OF_LATITUDE < withinM
        && agent != other.agent
        && ((mayBeFirst && other.mayBeSecond) || (mayBeSecond && other.mayBeFirst))
        && fromMs < other.untilMs + SeparationType.PAIRED_MS
        && other.fromMs < untilMs + SeparationType.PAIRED_MS
        && spreadM >= 0
        && other.spreadM >= 0
        && Geo.distanceM(latE7, lonE7, other.latE7, other.lonE7) < 1.0001 * withinM;
  }

  /** Its box, if it has one. */
  @Nullable Whereabouts box() {
    return fact instanceof Movement movement && movement.extent() != null
        ? Whereabouts.ofBox(agent, movement.extent(), speedMps, movement.lagMs())
        : null;
  }

  /** All that it says without its details. That depends on the log alone, and on no request. */
  List<Whereabouts> outline() {
    List<Whereabouts> all = new ArrayList<>(2);
    if (fact instanceof Movement movement) {
      Whereabouts box = box();
      if (box != null) {
        all.add(box);
      }
      addLegs(movement, movement.stated(), all);
    } else {
      addStays(UnaryOperator.identity(), all);
    }
    return all;
  }

  /** As little as holds all that it says. Details may have come ahead of their box. */
  List<Whereabouts> roughly() {
    return fact instanceof Movement movement && movement.hasDetailsBeyondItsBox()
        ? withDetails(outline())
        : outline();
  }

  /** False only if it has nothing that could be part of a proof. */
  boolean hasFixes() {
    return !(fact instanceof Movement movement)
        || !movement.details().isEmpty()
        || !movement.stated().isEmpty();
  }

  /** The most exact account that it can give. A parked agent is taken to keep its promise. */
  List<Whereabouts> inDetail() {
    if (!(fact instanceof Movement movement) || !movement.hasAllDetails()) {
      return withDetails(outline());
    }
    List<Whereabouts> all = new ArrayList<>();
    addLegs(movement, movement.stated(), all);
    return withDetails(all);
  }

  /** The same without what is only promised. */
  List<Whereabouts> proved() {
    if (fact instanceof Movement) {
      return inDetail();
    }
    List<Whereabouts> all = new ArrayList<>(1);
    addStays(Stay::proved, all);
    return all;
  }

  /** The stays of a parked agent, which end with its service and at a stand-down. */
  List<Stay> stays() {
    if (!(fact instanceof Parking parking)) {
      return List.of();
    }
    ServicePeriod service = mission.service(agent);
    return !service.isEverExcused()
        ? parking.stays()
        : parking.inService(mission).stays().stream()
            .flatMap(stay -> stay.inFirstServingPeriod(service.standDowns()).stream())
            .toList();
  }

  private List<Whereabouts> withDetails(List<Whereabouts> all) {
    if (fact instanceof Movement movement) {
      addLegs(movement, movement.details(), all);
    }
    return all;
  }

  private void addLegs(Movement movement, List<Leg> legs, List<Whereabouts> all) {
    for (Leg leg : legs) {
      double legMps =
          leg.stampMs() >= fromMs
              ? speedMps
              : mission.rosterHistory(agent).loosestDuring(leg.stampMs(), untilMs).maxSpeedMps();
      all.add(Whereabouts.ofLeg(agent, leg, legMps, movement.lagMs()));
    }
  }

  private void addStays(UnaryOperator<Stay> part, List<Whereabouts> all) {
    for (Stay stay : stays()) {
      all.add(Whereabouts.ofStay(agent, ((Parking) fact).off(), part.apply(stay), speedMps));
    }
  }
}
