package jigsaw.core.fold;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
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

  /**
   * Only an agent whose noise outruns its top speed needs more. They are thinned out in a
   * checkpoint, and where comparing with them all would cost much for each new fix.
   */
  private static final int MANY_FIXES = 128;

  private static final int MOST_FIXES = 1024;
  private static final int MOST_KEPT_FOR_EACH_NEW = 4;

  /** Within this many units of the pivot, one scale serves for distances from it. */
  private static final double FLAT = Geo.DEGREE / 100;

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
  private long[] fixes = new long[32 * FIELDS];

  private int end;
  private int pivotLatE7;
  private int pivotLonE7;
  private long pivotMs;
  private int endAtPivot;

  /** At least the metres in a unit of latitude, and of longitude, near the pivot. */
  private double northM;

  private double eastM;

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

  long prefetch() {
    int last = fixes.length - 1;
    return pivotMs
        + fixes[Math.min(end, last)]
        + fixes[Math.min(end + 8, last)]
        + fixes[Math.min(end + 16, last)];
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
    if (fix.timeMs() >= amendedMs && passes(fix, keep)) {
      return NONE_TOO_FAR;
    }
    return keep ? pivotOn(fix) : latestTooFarFrom(fix);
  }

  /**
   * Keeps fixes from the run's start for as long as none is too far, and says how many. They must
   * be under the latest top speed.
   */
  int passOver(DecodedRun run) {
    int passed = 0;
    while (passed < run.size()) {
      if (!passes(run.get(passed), true)) {
        // The last fix that passed is a nearer pivot, and the check by all is left to the caller.
        if (end == endAtPivot) {
          break;
        }
        pivotOnLast();
      } else {
        passed++;
      }
    }
    return passed;
  }

  /** Whether the pivot's bound is enough to pass it. */
  private boolean passes(EventView fix, boolean keep) {
    double distanceM = fromPivotM(fix.latE7(), fix.lonE7());
    double legalM = speedMpms * (double) (fix.timeMs() - pivotMs);
    if (pivotExcessM + distanceM - legalM >= TRUSTED_SHARE * errorM
        || (keep && end == fixes.length)) {
      return false;
    }
    if (keep) {
      pivotExcessM = Math.max(pivotExcessM, distanceM + legalM);
      add(fix);
    }
    return true;
  }

  private void pivotOnLast() {
    end -= FIELDS;
    pivotOn(fixAt(end));
  }

  /** At least the distance, and at most a little more. */
  private double fromPivotM(int latE7, int lonE7) {
    double north = (double) latE7 - pivotLatE7;
    double east = (double) lonE7 - pivotLonE7;
    return Math.abs(north) + Math.abs(east) < FLAT
        ? Math.sqrt(north * north * northM * northM + east * east * eastM * eastM)
        : Geo.distanceM(pivotLatE7, pivotLonE7, latE7, lonE7);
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
    pivotLatE7 = fix.latE7();
    pivotLonE7 = fix.lonE7();
    pivotMs = fix.timeMs();
    northM = Geo.northM(Math.abs((double) pivotLatE7) + FLAT);
    eastM = Geo.eastM(Math.max(0, Math.abs((double) pivotLatE7) - FLAT));
    int added = end - endAtPivot;
    int kept = 0;
    for (int at = 0; at < end; at += FIELDS) {
      double excessM = fromPivotM(latE7(at), lonE7(at)) - legalM(at, fix);
      if (excessM > errorM && excessM(at, fix) > errorM) {
        tooFar = fixes[at + SEQ];
      }
      long timeMs = fixes[at + TIME];
      // The bound assumes one top speed, and time that runs forwards.
      if ((timeMs < amendedMs || timeMs > pivotMs) && excessM > 0) {
        mostM = Double.POSITIVE_INFINITY;
      }
      mostM = Math.max(mostM, excessM);
      // Noise decides which are kept, so a branch would often be mispredicted.
      move(at, kept);
      kept += FIELDS & (int) (Double.doubleToRawLongBits(0 - excessM) >> 63);
    }
    end = kept;
    if (end
        > Math.clamp(
            MOST_KEPT_FOR_EACH_NEW * (long) added, MANY_FIXES * FIELDS, MOST_FIXES * FIELDS)) {
      keepOutermost(fix);
    }
    if (2 * end > fixes.length) {
      fixes = Arrays.copyOf(fixes, 2 * fixes.length);
    }
    pivotExcessM = mostM;
    add(fix);
    endAtPivot = end;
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

  /** Drops each fix from which some later one was reached with no use of the position error. */
  private void dropImplied() {
    int kept = end;
    for (int at = end - FIELDS; at >= 0; at -= FIELDS) {
      int later = kept;
      while (later < end && !implies(later, at)) {
        later += FIELDS;
      }
      if (later == end) {
        kept -= FIELDS;
        move(at, kept);
      }
    }
    System.arraycopy(fixes, kept, fixes, 0, end - kept);
    end -= kept;
    endAtPivot = end;
  }

  private boolean implies(int later, int at) {
    double north = (double) latE7(later) - latE7(at);
    double east = (double) lonE7(later) - lonE7(at);
    double legalM = speedMpms * (double) (fixes[later + TIME] - fixes[at + TIME]);
    return north * north * northM * northM + east * east * eastM * eastM <= legalM * legalM
        && legalM >= 0
        && fixes[at + TIME] >= amendedMs
        && Math.abs((double) latE7(at) - pivotLatE7) + Math.abs(north) < FLAT;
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
      double toNorthM = northScaleM * ((double) latE7(at) - fix.latE7());
      double toEastM = eastScaleM * Geo.wrapped((double) lonE7(at) - fix.lonE7());
      double legalM = legalM(at, fix);
      for (int bearing = 0; bearing < BEARINGS; bearing++) {
        double aheadM = toNorthM * NORTHWARD[bearing] + toEastM * EASTWARD[bearing] - legalM;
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
      endAtPivot = end;
      pivotOnLast();
      dropImplied();
    }
    out.varint(end / FIELDS);
    for (int at = 0; at < end; at += FIELDS) {
      int before = at - FIELDS;
      out.signed(fixes[at + SEQ] - (at == 0 ? 0 : fixes[before + SEQ]))
          .signed(fixes[at + TIME] - (at == 0 ? 0 : fixes[before + TIME]))
          .signed(latE7(at) - (at == 0 ? 0L : latE7(before)))
          .signed(lonE7(at) - (at == 0 ? 0L : lonE7(before)));
    }
  }

  void restore(ByteReader in, int version) {
    end = 0;
    pivotExcessM = Double.POSITIVE_INFINITY;
    if (version < 3) {
      in.list(StoredEvents::read).forEach(this::add);
      return;
    }
    Event fix = EventCodec.ORIGIN;
    for (int left = in.count(); left > 0; left--) {
      long seq = fix.seq() + in.signed();
      long timeMs = fix.timeMs() + in.signed();
      fix =
          Event.position(
                  timeMs, (int) (fix.latE7() + in.signed()), (int) (fix.lonE7() + in.signed()))
              .stamped(seq, timeMs);
      add(fix);
    }
  }
}
