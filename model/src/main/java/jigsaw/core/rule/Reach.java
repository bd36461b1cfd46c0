package jigsaw.core.rule;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Geo;
import jigsaw.core.geo.Shape;
import jigsaw.core.log.EventView;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.Tolerance;
import org.jspecify.annotations.Nullable;

/** Where an agent can have been, by its limits. Distances are rounded outwards. Thread-safe. */
public final class Reach {
  public static final long NEVER = Long.MAX_VALUE;

  private static final double OUTWARD_FACTOR = 1.01;
  private static final double OUTWARD_M = 5;

  private record Approach(int rule, int place, int area, double rangeM) {}

  private final Mission mission;
  private final List<Shape> areas;
  private final Map<Approach, Optional<Shape>> approaches = new ConcurrentHashMap<>();

  public Reach(Mission mission) {
    this.mission = mission;
    this.areas = mission.areas().stream().map(area -> new Shape(area.shape())).toList();
  }

  /** The shapes of the mission's areas. */
  public List<Shape> areas() {
    return areas;
  }

  /** Whether the fix lies outside that area by more than the position error. */
  public boolean isOutside(int area, int latE7, int lonE7) {
    return area != AgentSpec.NO_AREA
        && areas.get(area).distanceM(latE7, lonE7) > mission.positionErrorM();
  }

  /** The same for a range. */
  public boolean isOutside(@Nullable RangeLimit rangeLimit, int latE7, int lonE7) {
    return rangeLimit != null
        && Geo.distanceM(rangeLimit.baseLatE7(), rangeLimit.baseLonE7(), latE7, lonE7)
            > rangeLimit.rangeM() + mission.positionErrorM();
  }

  /** The same for both. */
  public boolean isOutsideBound(AgentSpec agent, int latE7, int lonE7) {
    return isOutside(agent.rangeLimit(), latE7, lonE7) || isOutside(agent.area(), latE7, lonE7);
  }

  /** Holds every place, of any rule, for which the agent can have made a piece by then. */
  public Box box(AgentSpec agent, @Nullable Fix anchor, long byMs) {
    return anchor == null ? Box.EVERYWHERE : box(agent, anchor, agent.sensorRangeM(), byMs);
  }

  /** The same for an agent that is taken to keep its limits, as in {@link #earliestMs}. */
  public Box boxWithinRange(AgentSpec agent, @Nullable Fix anchor, long byMs) {
    RangeLimit rangeLimit = agent.rangeLimit();
    if (rangeLimit == null
        || (anchor != null
            && (radiusM(agent, anchor, byMs) < rangeLimit.rangeM()
                || isOutside(rangeLimit, anchor.latE7(), anchor.lonE7())))) {
      return box(agent, anchor, byMs);
    }
    return Box.around(
        rangeLimit.baseLatE7(),
        rangeLimit.baseLonE7(),
        furthestM(rangeLimit, agent.sensorRangeM()));
  }

  /** The same for all agents that were in the box so long before, and have these limits at most. */
  public Box box(Box anchors, double speedMps, double rangeM, long sinceMs) {
    double radiusM = speedMps * (double) Math.max(0, sinceMs) / 1000 + errorM(speedMps);
    return anchors.grown((radiusM + rangeM) * OUTWARD_FACTOR + OUTWARD_M);
  }

  /**
   * The first time at which the agent can have made a piece for the place: 0 if at once, and {@link
   * #NEVER} if not by {@code byMs}.
   */
  public long earliestMs(AgentSpec agent, @Nullable Fix anchor, Rule rule, int place, long byMs) {
    Shape target = rule.places().shape(place);
    double rangeM = rule.rangeM(agent);
    if (anchor != null && !box(agent, anchor, rangeM, byMs).intersects(target.box())) {
      return NEVER;
    }
    // A bound that the agent is known to have left says nothing of where it goes next.
    RangeLimit rangeLimit = agent.rangeLimit();
    if (rangeLimit != null
        && (anchor == null || !isOutside(rangeLimit, anchor.latE7(), anchor.lonE7()))
        && target.distanceM(rangeLimit.baseLatE7(), rangeLimit.baseLonE7())
            > furthestM(rangeLimit, rangeM)) {
      return NEVER;
    }
    boolean fenced =
        agent.area() != AgentSpec.NO_AREA
            && (anchor == null || !isOutside(agent.area(), anchor.latE7(), anchor.lonE7()));
    if (fenced) {
      target = approach(new Approach(rule.index(), place, agent.area(), rangeM), target);
      rangeM = 0;
    }
    if (target == null) {
      return NEVER;
    }
    if (anchor == null) {
      return 0;
    }
    // The answer must not depend on byMs, so it is never earlier than the box above allows. An
    // approach is rounded outwards, and could otherwise be nearer than the place itself.
    double distanceM = target.distanceM(anchor.latE7(), anchor.lonE7());
    if (fenced) {
      double directM = rule.places().shape(place).distanceM(anchor.latE7(), anchor.lonE7());
      distanceM = Math.max(distanceM, directM - rule.rangeM(agent) * OUTWARD_FACTOR);
    }
    double travelM =
        (distanceM - OUTWARD_M) / OUTWARD_FACTOR
            - errorM(agent.maxSpeedMps())
            - rangeM
            - anchor.radiusM();
    if (travelM <= 0) {
      return 0;
    }
    double arrivalMs = anchor.timeMs() + 1000 * travelM / agent.maxSpeedMps();
    return arrivalMs <= (double) byMs ? (long) Math.ceil(arrivalMs) : NEVER;
  }

  /**
   * The last time at which the agent can have made a piece for the place, and still have come to
   * that later fix. It is before {@code sinceMs} if there is none from then on.
   */
  public long latestMs(AgentSpec agent, Fix later, Rule rule, int place, long sinceMs) {
    // The way to a fix takes as long as the way from it.
    long arrivalMs = earliestMs(agent, later, rule, place, 2 * later.timeMs() - sinceMs);
    return arrivalMs == NEVER
        ? sinceMs - 1
        : later.timeMs() - Math.max(0, arrivalMs - 1 - later.timeMs());
  }

  /** True only if {@link #earliestMs} is by that time. It takes one distance. */
  public boolean isSurelyReached(AgentSpec agent, @Nullable Fix anchor, Shape place, long byMs) {
    return anchor != null
        && !agent.isBounded()
        && place.mostDistanceM(anchor.latE7(), anchor.lonE7())
            < agent.maxSpeedMps() * (double) (byMs - anchor.timeMs()) / 1000;
  }

  /** How far apart two honest fixes can be. */
  public double allowanceM(AgentSpec agent, long apartMs) {
    return agent.maxSpeedMps() * (double) apartMs / 1000 + mission.positionErrorM();
  }

  /** Whether the agent cannot have been both at the anchor and at that fix. */
  public boolean isTooFar(AgentSpec agent, Fix anchor, EventView fix) {
    return Geo.distanceM(anchor.latE7(), anchor.lonE7(), fix.latE7(), fix.lonE7())
        > anchor.radiusM() + allowanceM(agent, Math.abs(fix.timeMs() - anchor.timeMs()));
  }

  /** How far from the anchor the agent can be by that time. */
  public double radiusM(AgentSpec agent, Fix anchor, long byMs) {
    return anchor.radiusM() + radiusM(agent, byMs - anchor.timeMs());
  }

  /** How far from a fix the agent can be so much later. */
  public double radiusM(AgentSpec agent, long sinceMs) {
    return agent.maxSpeedMps() * (double) Math.max(0, sinceMs) / 1000 + errorM(agent.maxSpeedMps());
  }

  private double furthestM(RangeLimit rangeLimit, double sensingM) {
    return (rangeLimit.rangeM() + mission.positionErrorM() + sensingM) * OUTWARD_FACTOR + OUTWARD_M;
  }

  /** The anchor may be off in place and time, and a piece may be later than its stamp. */
  private double errorM(double speedMps) {
    Tolerance tolerance = mission.tolerance();
    return Math.max(
        mission.positionErrorM(),
        tolerance.fixM() + speedMps * 2 * (double) tolerance.clockMs() / 1000);
  }

  private Box box(AgentSpec agent, Fix anchor, double rangeM, long byMs) {
    double radiusM = radiusM(agent, anchor, byMs) + rangeM;
    return Box.around(anchor.latE7(), anchor.lonE7(), radiusM * OUTWARD_FACTOR + OUTWARD_M);
  }

  /** The part of an area from which a piece for the place can be made, or null. */
  private @Nullable Shape approach(Approach approach, Shape place) {
    Shape area = areas.get(approach.area());
    double errorM = mission.positionErrorM();
    if (!area.box().grown(errorM + approach.rangeM() + 1).intersects(place.box())) {
      return null;
    }
    return approaches
        .computeIfAbsent(
            approach, _ -> Optional.ofNullable(area.overlap(errorM, place, approach.rangeM())))
        .orElse(null);
  }
}
