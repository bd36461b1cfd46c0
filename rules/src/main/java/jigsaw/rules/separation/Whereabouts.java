package jigsaw.rules.separation;

import jigsaw.core.geo.Geo;
import jigsaw.core.rule.UnplacedPiece;
import jigsaw.core.verdict.EventRange;
import jigsaw.rules.shared.presence.Stay;
import org.jspecify.annotations.Nullable;

/**
 * Where one agent may have been for some time, in the one form in which pairs are tested. It stands
 * for a leg, a box, a stay at an off, or a time with no fix.
 *
 * @param spreadM its fixes lie within this of the centre, and between {@code lowM} and {@code
 *     highM}, which are infinite if that is not known
 * @param wayM see {@link Leg}
 * @param stampMs the agent has been under way since then, or {@link #NO_STAMP} if it never is for
 *     longer than {@code underWayMs}
 * @param fromMs with {@code untilMs}, the time for which it bounds the agent's position
 * @param fixFromMs with {@code fixToMs}, the instants at which the agent has a fix, or may have
 */
record Whereabouts(
    EventRange events,
    double latE7,
    double lonE7,
    double spreadM,
    double lowM,
    double highM,
    double wayM,
    double speedMps,
    long stampMs,
    long underWayMs,
    long fromMs,
    long untilMs,
    long lagMs,
    Leg.Proof proof,
    long fixFromMs,
    long fixToMs) {
  private static final long NO_STAMP = -1;
  private static final double FAR = Double.POSITIVE_INFINITY;

  static Whereabouts ofLeg(int agent, Leg leg, double speedMps, long lagMs) {
    // The roster's position has no number, and is named by the log's first.
    long seq = Math.max(1, leg.seq());
    return at(
        leg,
        new EventRange(agent, seq, seq),
        speedMps,
        leg.stampMs(),
        leg.fromMs(),
        leg.untilMs(),
        lagMs,
        leg.stampMs() + 1);
  }

  /** The agent has a fix at each instant of the stay. */
  static Whereabouts ofStay(int agent, Leg off, Stay stay, double speedMps) {
    EventRange events = new EventRange(agent, stay.firstSeq(), stay.lastSeq());
    return at(off, events, speedMps, NO_STAMP, stay.fromMs(), stay.toMs(), 0, stay.toMs());
  }

  private static Whereabouts at(
      Leg leg,
      EventRange events,
      double speedMps,
      long stampMs,
      long fromMs,
      long untilMs,
      long lagMs,
      long fixToMs) {
    boolean hasHeight = !Double.isNaN(leg.amslM());
    return new Whereabouts(
        events,
        leg.latE7(),
        leg.lonE7(),
        0,
        hasHeight ? leg.amslM() : -FAR,
        hasHeight ? leg.amslM() : FAR,
        (double) leg.wayCm() / 100,
        speedMps,
        stampMs,
        0,
        fromMs,
        untilMs,
        lagMs,
        leg.proof(),
        leg.stampMs(),
        fixToMs);
  }

  /** Whatever one of the box's legs could be part of, this could too. */
  static Whereabouts ofBox(int agent, FixExtent box, double speedMps, long lagMs) {
    double lat = ((double) box.south() + box.north()) / 2 * FixExtent.GRID_E7;
    double lon = ((double) box.west() + box.east()) / 2 * FixExtent.GRID_E7;
    double westE7 = (double) box.west() * FixExtent.GRID_E7;
    double cornerM =
        Math.max(
            Geo.distanceM(lat, lon, (double) box.south() * FixExtent.GRID_E7, westE7),
            Geo.distanceM(lat, lon, (double) box.north() * FixExtent.GRID_E7, westE7));
    return new Whereabouts(
        new EventRange(agent, box.steps().first(0) / 2, box.steps().max() / 2),
        lat,
        lon,
        1.001 * cornerM + 0.1,
        box.lowM(),
        box.highM(),
        0,
        speedMps,
        NO_STAMP,
        box.longestMs(),
        box.firstMs(),
        box.untilMs(),
        lagMs,
        Leg.Proof.UNCERTAIN,
        box.firstMs(),
        box.lastMs() + 1);
  }

  /** The agent has no fix. It is within reach of its last known position, or else anywhere. */
  static Whereabouts ofLost(UnplacedPiece piece, @Nullable Leg lastKnown, double speedMps) {
    EventRange events = new EventRange(piece.agent(), piece.seq(), piece.seq());
    long untilMs = piece.throughMs() + 1;
    return lastKnown != null
        ? at(lastKnown, events, speedMps, lastKnown.stampMs(), piece.fromMs(), untilMs, 0, 0)
        : new Whereabouts(
            events,
            0,
            0,
            FAR,
            -FAR,
            FAR,
            0,
            0,
            NO_STAMP,
            0,
            piece.fromMs(),
            untilMs,
            0,
            Leg.Proof.NONE,
            0,
            0);
  }

  int agent() {
    return events.agent();
  }

  /** How far the agent can have gone from its fixes at some time in {@code [firstMs, endMs)}. */
  double travelM(long firstMs, long endMs, long clockMs) {
    long ms =
        stampMs == NO_STAMP
            ? underWayMs
            : Math.max(
                Math.abs(Math.max(fromMs, firstMs - lagMs) - stampMs),
                Math.abs(Math.min(untilMs, endMs + lagMs) - stampMs));
    return speedMps * (double) (ms + clockMs) / 1000;
  }

  /** The least distance on the ground between a fix of each. It may be negative. */
  double groundGapM(Whereabouts other) {
    return Geo.distanceM(latE7, lonE7, other.latE7, other.lonE7) - spreadM - other.spreadM;
  }

  /** The least difference in height between a fix of each. */
  double heightGapM(Whereabouts other) {
    return Math.max(0, Math.max(lowM - other.highM, other.lowM - highM));
  }

  boolean hasHeight() {
    return lowM == highM;
  }
}
