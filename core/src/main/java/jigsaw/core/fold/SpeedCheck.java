package jigsaw.core.fold;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.spec.Career;
import jigsaw.core.spec.Fix;

/**
 * Checks a fix against every earlier fix of its agent.
 *
 * <p>Most fixes are passed by one distance. A pivot carries the most that any kept fix lies from it
 * beyond legal speed, and by the triangle inequality that bounds them all. When the bound is too
 * loose, each kept fix is compared and the new one becomes the pivot. That drops those from which
 * it was reached with no use of the position error, since it allows nothing that they forbid.
 */
final class SpeedCheck {
  static final long NONE_TOO_FAR = -1;

  /** Only an agent whose noise outruns its top speed needs more. */
  private static final int MOST_FIXES = 128;

  private static final int BEARINGS = 32;
  private static final double[] NORTHWARD = overBearings(StrictMath::cos);
  private static final double[] EASTWARD = overBearings(StrictMath::sin);

  /** The rest of the position error absorbs the error of the distances. */
  private static final double TRUSTED_SHARE = 0.9;

  private static final int TIME = 0;
  private static final int POSITION = 1;
  private static final int SEQ = 2;
  private static final int FIELDS = 3;

  private final Career career;
  private final double speedMpms;

  /** From this time on its top speed is the latest one. */
  private final long amendedMs;

  private final double errorM;

  /** Numbers and not events, so that the collector need not trace them. */
  private long[] fixes = new long[16 * FIELDS];

  private int end;
  private int pivotLatE7;
  private int pivotLonE7;
  private long pivotMs;

  /** The most by which a kept fix is further from the pivot than top speed carries the agent. */
  private double pivotExcessM = Double.POSITIVE_INFINITY;

  SpeedCheck(Career career, double errorM) {
    this.career = career;
    this.speedMpms = career.latest().maxSpeedMps() / 1000;
    this.amendedMs = career.amendedMs();
    this.errorM = errorM;
    Fix start = career.latest().start();
    if (start != null) {
      add(Event.position(start.timeMs(), start.latE7(), start.lonE7()));
    }
  }

  List<Event> fixes() {
    List<Event> events = new ArrayList<>();
    for (int at = 0; at < end; at += FIELDS) {
      events.add(fixAt(at));
    }
    return events;
  }

  private Event fixAt(int at) {
    long timeMs = fixes[at + TIME];
    return Event.position(timeMs, latE7(at), lonE7(at)).stamped(fixes[at + SEQ], timeMs);
  }

  /**
   * The number of an earlier fix that is too far from this one, which is 0 for the roster's, or
   * {@link #NONE_TOO_FAR}. With {@code keep}, it joins them.
   */
  long check(EventView fix, boolean keep) {
    double distanceM = Geo.distanceM(pivotLatE7, pivotLonE7, fix.latE7(), fix.lonE7());
    double legalM = speedMpms * (double) (fix.timeMs() - pivotMs);
    if (pivotExcessM + distanceM - legalM >= TRUSTED_SHARE * errorM
        || fix.timeMs() < amendedMs
        || (keep && end == fixes.length)) {
      return keep ? pivotOn(fix) : latestTooFarFrom(fix);
    }
    if (keep) {
      pivotExcessM = Math.max(pivotExcessM, distanceM + legalM);
      add(fix);
    }
    return NONE_TOO_FAR;
  }

  private long latestTooFarFrom(EventView fix) {
    for (int at = end - FIELDS; at >= 0; at -= FIELDS) {
      if (excessM(at, fix) > errorM) {
        return fixes[at + SEQ];
      }
    }
    return NONE_TOO_FAR;
  }

  private long pivotOn(EventView fix) {
    long tooFar = NONE_TOO_FAR;
    double mostM = fix.timeMs() < amendedMs ? Double.POSITIVE_INFINITY : 0;
    int kept = 0;
    for (int at = 0; at < end; at += FIELDS) {
      double excessM = excessM(at, fix);
      if (excessM > errorM) {
        tooFar = fixes[at + SEQ];
      }
      if (excessM > 0) {
        long timeMs = fixes[at + TIME];
        // The bound assumes one top speed, and time that runs forwards.
        boolean bounded = timeMs >= amendedMs && timeMs <= fix.timeMs();
        mostM = Math.max(mostM, bounded ? excessM : Double.POSITIVE_INFINITY);
        kept = move(at, kept);
      }
    }
    end = kept;
    if (end > MOST_FIXES * FIELDS) {
      keepOutermost(fix);
    }
    if (2 * end > fixes.length) {
      fixes = Arrays.copyOf(fixes, 2 * fixes.length);
    }
    pivotLatE7 = fix.latE7();
    pivotLonE7 = fix.lonE7();
    pivotMs = fix.timeMs();
    pivotExcessM = mostM;
    add(fix);
    return tooFar;
  }

  private double excessM(int at, EventView fix) {
    return Geo.distanceM(latE7(at), lonE7(at), fix.latE7(), fix.lonE7()) - legalM(at, fix);
  }

  private double legalM(int at, EventView fix) {
    long fromMs = fixes[at + TIME];
    double topMpms =
        fromMs >= amendedMs
            ? speedMpms
            : career.loosestDuring(fromMs, fix.timeMs()).maxSpeedMps() / 1000;
    return topMpms * (double) Math.abs(fix.timeMs() - fromMs);
  }

  /**
   * Keeps the fix that constrains most now, and for each bearing the one that would if the agent
   * went that way. What is missed is then over its limit by under 0.5% of the distance, and reach
   * is rounded outwards by more.
   */
  private void keepOutermost(EventView fix) {
    double[] mostM = new double[BEARINGS + 1];
    int[] outermost = new int[BEARINGS + 1];
    Arrays.fill(mostM, Double.NEGATIVE_INFINITY);
    double northScaleM = Geo.northM(fix.latE7());
    double eastScaleM = Geo.eastM(fix.latE7());
    // Newest first, since few older ones then take the lead and the branch is predicted.
    for (int at = end - FIELDS; at >= 0; at -= FIELDS) {
      double northM = northScaleM * ((double) latE7(at) - fix.latE7());
      double eastM = eastScaleM * Geo.wrapped((double) lonE7(at) - fix.lonE7());
      double legalM = legalM(at, fix);
      for (int bearing = 0; bearing < BEARINGS; bearing++) {
        double aheadM = northM * NORTHWARD[bearing] + eastM * EASTWARD[bearing] - legalM;
        if (aheadM > mostM[bearing]) {
          mostM[bearing] = aheadM;
          outermost[bearing] = at;
        }
      }
      double excessM = excessM(at, fix);
      if (excessM > mostM[BEARINGS]) {
        mostM[BEARINGS] = excessM;
        outermost[BEARINGS] = at;
      }
    }
    Arrays.sort(outermost);
    end = 0;
    for (int i = 0; i < outermost.length; i++) {
      if (i == 0 || outermost[i] != outermost[i - 1]) {
        end = move(outermost[i], end);
      }
    }
  }

  private static double[] overBearings(DoubleUnaryOperator ofAngle) {
    return IntStream.range(0, BEARINGS)
        .mapToDouble(bearing -> ofAngle.applyAsDouble(2 * Math.PI * bearing / BEARINGS))
        .toArray();
  }

  /** Returns the position after the moved fix. */
  private int move(int from, int to) {
    fixes[to + TIME] = fixes[from + TIME];
    fixes[to + POSITION] = fixes[from + POSITION];
    fixes[to + SEQ] = fixes[from + SEQ];
    return to + FIELDS;
  }

  private void add(EventView fix) {
    if (end == fixes.length) {
      fixes = Arrays.copyOf(fixes, 2 * end);
    }
    fixes[end + TIME] = fix.timeMs();
    fixes[end + POSITION] = (long) fix.latE7() << 32 | Integer.toUnsignedLong(fix.lonE7());
    fixes[end + SEQ] = fix.seq();
    end += FIELDS;
  }

  private int latE7(int at) {
    return (int) (fixes[at + POSITION] >> 32);
  }

  private int lonE7(int at) {
    return (int) fixes[at + POSITION];
  }

  void write(ByteWriter out) {
    if (end > 0) {
      // Most kept fixes no longer constrain, and would treble a checkpoint.
      end -= FIELDS;
      pivotOn(fixAt(end));
    }
    out.list(fixes(), StoredEvents::write);
  }

  void restore(ByteReader in) {
    end = 0;
    pivotExcessM = Double.POSITIVE_INFINITY;
    in.list(StoredEvents::read).forEach(this::add);
  }
}
