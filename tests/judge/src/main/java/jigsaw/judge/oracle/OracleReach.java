package jigsaw.judge.oracle;

import java.util.List;
import java.util.Optional;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.core.text.Unicode;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;

/**
 * Whether an agent's limits let it affect a place. The contract allows rounding outwards, so a
 * monitor must block where {@link #surely} holds and may block only where {@link #possibly} does.
 */
final class OracleReach {
  private static final double ROUNDING_SHARE = 1.02;
  private static final double ROUNDING_M = 10;
  private static final double MEASURING_M = 0.05;

  private final Oracle oracle;
  private final OracleRule rule;
  private final double errorM;

  OracleReach(Oracle oracle, OracleRule rule) {
    this.oracle = oracle;
    this.rule = rule;
    errorM = oracle.mission().positionErrorM();
  }

  boolean everywhere() {
    return rule.spec().scope() == RuleSpec.Scope.FLEET;
  }

  /** Whether the agent can make a piece for this rule at all. */
  boolean able(int agent) {
    AgentSpec spec = oracle.mission().agents().get(agent);
    return switch (rule.type()) {
      case COLLECTION ->
          spec.kinds().stream().anyMatch(kind -> Unicode.contains(rule.spec().kinds(), kind));
      case BUDGET -> rule.canAdd(spec);
      case OCCUPANCY -> true;
    };
  }

  /**
   * True only with a witness: a point of the disc and the area from which the place is in range.
   */
  boolean surely(int agent, @Nullable Fix anchor, long byMs, int place) {
    if (everywhere()
        || !able(agent)
        || !rule.terms().canRiseTo(agent, place, oracle.mission().tolerance().heightM())) {
      return everywhere();
    }
    OracleShape shape = rule.shape(place);
    OracleShape area = areaKept(agent, anchor, errorM * 1.001 + MEASURING_M);
    double rangeM = rangeM(agent);
    RangeLimit rangeLimit = rangeLimitKept(agent, anchor, byMs, errorM * 1.001 + MEASURING_M);
    if (rangeLimit != null
        && !shape.within(
            (rangeLimit.rangeM() + errorM + rangeM) * 0.9999 - MEASURING_M,
            rangeLimit.baseLatE7(),
            rangeLimit.baseLonE7())) {
      return false;
    }
    if (anchor == null) {
      return area == null || area.within(errorM + rangeM - MEASURING_M, shape);
    }
    double radiusM = (radiusM(agent, anchor, byMs) + rangeM) * 0.9999 - MEASURING_M;
    if (!shape.within(radiusM, anchor.latE7(), anchor.lonE7())) {
      return false;
    }
    if (area == null) {
      return true;
    }
    Coordinate target = shape.nearest(anchor.latE7(), anchor.lonE7());
    double metres = shape.metresFrom(anchor.latE7(), anchor.lonE7());
    double share = metres <= rangeM ? 0 : 1 - rangeM / metres;
    return area.within(
        Math.max(0, errorM - MEASURING_M),
        Math.round(anchor.latE7() + share * (target.y - anchor.latE7())),
        Math.round(anchor.lonE7() + share * (target.x - anchor.lonE7())));
  }

  /** The place is within the rounded disc and, tested apart from that, the rounded area. */
  boolean possibly(int agent, @Nullable Fix anchor, long byMs, int place) {
    if (everywhere()
        || !able(agent)
        || !rule.terms().canRiseTo(agent, place, oracle.mission().tolerance().heightM())) {
      return everywhere();
    }
    OracleShape shape = rule.shape(place);
    OracleShape area = areaKept(agent, anchor, errorM * 0.999 - MEASURING_M);
    double rangeM = rangeM(agent);
    RangeLimit rangeLimit = rangeLimitKept(agent, anchor, byMs, errorM * 0.999 - MEASURING_M);
    if (rangeLimit != null
        && !shape.within(
            rounded(rangeLimit.rangeM() + errorM + rangeM),
            rangeLimit.baseLatE7(),
            rangeLimit.baseLonE7())) {
      return false;
    }
    return (anchor == null
            || shape.within(
                rounded(radiusM(agent, anchor, byMs) + rangeM), anchor.latE7(), anchor.lonE7()))
        && (area == null || area.within(rounded(errorM + rangeM), shape));
  }

  /**
   * The only places for which {@link #possibly} or {@link #surely} can hold, from one of these
   * anchors or from none. It is absent if the agent's range does not tell.
   */
  Optional<List<Integer>> placesInRange(int agent, List<Fix> anchors) {
    RangeLimit rangeLimit = oracle.mission().agents().get(agent).rangeLimit();
    double leastSlackM = errorM * 0.999 - MEASURING_M;
    if (rangeLimit == null
        || everywhere()
        || !oracle.mission().service(agent).standDowns().isEmpty()
        || anchors.stream().anyMatch(one -> rangeLimitKept(agent, one, 0, leastSlackM) == null)) {
      return Optional.empty();
    }
    // A metre is at most 91 units of latitude, and up to 60 degrees at most twice that of
    // longitude.
    double latE7 = 100 * rounded(rangeLimit.rangeM() + errorM + rangeM(agent));
    Envelope box = new Envelope(new Coordinate(rangeLimit.baseLonE7(), rangeLimit.baseLatE7()));
    box.expandBy(2 * latE7, latE7);
    return new Envelope(-179e7, 179e7, -60e7, 60e7).contains(box)
        ? Optional.of(rule.placesTouching(box))
        : Optional.empty();
  }

  /** The agent's area, unless the anchor lies further outside it than that. */
  private @Nullable OracleShape areaKept(int agent, @Nullable Fix anchor, double slackM) {
    OracleShape area = oracle.areaOf(agent);
    return area == null
            || anchor == null
            || area.within(Math.max(0, slackM), anchor.latE7(), anchor.lonE7())
        ? area
        : null;
  }

  /** The same for its range. */
  private @Nullable RangeLimit rangeLimitKept(
      int agent, @Nullable Fix anchor, long byMs, double slackM) {
    RangeLimit rangeLimit = rangeLimitAt(agent, anchor == null ? byMs - 1 : anchor.timeMs());
    if (rangeLimit == null || anchor == null) {
      return rangeLimit;
    }
    double metres =
        Spot.at(rangeLimit.baseLatE7(), rangeLimit.baseLonE7())
            .metresTo(Spot.at(anchor.latE7(), anchor.lonE7()));
    return metres <= rangeLimit.rangeM() * (slackM > errorM ? 1.001 : 0.999) + slackM
        ? rangeLimit
        : null;
  }

  private @Nullable RangeLimit rangeLimitAt(int agent, long timeMs) {
    RangeLimit stated = oracle.mission().agents().get(agent).rangeLimit();
    if (stated == null || oracle.mission().service(agent).standDowns().isEmpty()) {
      return stated;
    }
    OracleServingPeriod last =
        OracleServingPeriod.allOf(oracle.mission(), agent).reversed().stream()
            .filter(servingPeriod -> servingPeriod.fromMs() <= timeMs)
            .findFirst()
            .orElse(null);
    return last == null ? stated : last.rangeLimit(stated);
  }

  /** Whether the fix lies outside the disc for its own time, however that is rounded. */
  boolean isBeyond(int agent, @Nullable Fix anchor, Event fix) {
    return anchor != null
        && fix.timeMs() >= anchor.timeMs()
        && Spot.at(anchor.latE7(), anchor.lonE7()).metresTo(Spot.at(fix.latE7(), fix.lonE7()))
            > rounded(radiusM(agent, anchor, fix.timeMs()));
  }

  private double radiusM(int agent, Fix anchor, long byMs) {
    double seconds = (double) Math.max(0, byMs - anchor.timeMs()) / 1000;
    double speedMps = oracle.mission().agents().get(agent).maxSpeedMps();
    return anchor.radiusM()
        + speedMps * seconds
        + Math.max(errorM, toleratedM(oracle.mission().tolerance(), speedMps));
  }

  /** It replaces the position error in a reach, if it is more. */
  static double toleratedM(Tolerance tolerance, double speedMps) {
    double bothClocksS = (double) tolerance.clockMs() / 500;
    return tolerance.fixM() + speedMps * bothClocksS;
  }

  private double rangeM(int agent) {
    return rule.rangeM(oracle.mission().agents().get(agent));
  }

  static double rounded(double metres) {
    return metres * ROUNDING_SHARE + ROUNDING_M + MEASURING_M;
  }
}
