package jigsaw.summary.limits;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventView;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.RosterHistory;
import org.jspecify.annotations.Nullable;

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
   * Only an agent whose noise outruns its top speed needs more. More than these are thinned out in
   * a checkpoint, or if comparing with them all would cost much for each new fix.
   */
  private static final int MANY_FIXES = 128;

  private static final int MOST_FIXES = 1024;
  private static final int MOST_KEPT_FOR_EACH_NEW = 4;

  /** Within this many units of the pivot, one scale serves for distances from it. */
  private static final double FLAT = Geo.DEGREE / 100;

  /** The rest of the position error absorbs the error of the distances. */
  private static final double TRUSTED_SHARE = 0.9;

  private final RosterHistory rosterHistory;
  private final double speedMpms;

  /** From this time on its top speed is the latest one. */
  private final long amendedMs;

  private final double errorM;

  private final Supplier<@Nullable LogBase> bases;
  private final Fixes fixes = new Fixes();
  private int pivotLatE7;
  private int pivotLonE7;
  private long pivotMs;
  private int countAtPivot;

  /** How many the last thinning left, so that the next waits for as many more. */
  private int countThinned;

  /** At least the metres in a unit of latitude, and of longitude, near the pivot. */
  private double northM;

  private double eastM;

  /** The most by which a kept fix is further from the pivot than top speed carries the agent. */
  private double pivotExcessM = Double.POSITIVE_INFINITY;

  SpeedCheck(RosterHistory rosterHistory, double errorM, Supplier<@Nullable LogBase> bases) {
    this.bases = bases;
    this.rosterHistory = rosterHistory;
    this.speedMpms = rosterHistory.latest().maxSpeedMps() / 1000;
    this.amendedMs = rosterHistory.amendedMs();
    this.errorM = errorM;
    Fix start = rosterHistory.latest().start();
    if (start != null) {
      fixes.add(Event.position(start.timeMs(), start.latE7(), start.lonE7()));
    }
  }

  long prefetch() {
    return pivotMs + fixes.prefetch();
  }

  /** No fix so far binds a later one. */
  void forget() {
    fixes.keep(0, 0);
    countAtPivot = 0;
    countThinned = 0;
    pivotExcessM = Double.POSITIVE_INFINITY;
  }

  List<Event> fixes() {
    return IntStream.range(0, fixes.count()).mapToObj(fixes::get).toList();
  }

  /**
   * The number of an earlier fix that is too far from this one, which is 0 for the roster's, or
   * {@link #NONE_TOO_FAR}. With {@code keep}, it joins them.
   */
  long check(EventView fix, boolean keep) {
    if (fix.timeMs() >= amendedMs && passes(fix, keep)) {
      return NONE_TOO_FAR;
    }
    long lastSeq = fixes.count() == 0 ? NONE_TOO_FAR : fixes.seq(fixes.count() - 1);
    long tooFar = keep ? pivotOn(fix) : latestTooFarFrom(fix);
    return tooFar == NONE_TOO_FAR || tooFar == lastSeq ? tooFar : lastingProof(fix, tooFar);
  }

  /** The kept fixes that {@link OutermostFixes} keeps from expiring, in order. */
  List<Event> outermost() {
    if (fixes.count() == 0) {
      return List.of();
    }
    Event last = fixes.get(fixes.count() - 1);
    return outermostIndexes(last).stream().mapToObj(fixes::get).toList();
  }

  private BitSet outermostIndexes(EventView fix) {
    BitSet indexes = new BitSet();
    Arrays.stream(Bearings.ALL.outermost(fixes, fix, i -> legalM(i, fix))).forEach(indexes::set);
    return indexes;
  }

  /** An outermost fix that is too far, since any other may expire before the breach is known. */
  private long lastingProof(EventView fix, long tooFar) {
    RangeSet gone = LogBase.expiredUnder(bases.get());
    IntPredicate isStored = i -> !gone.contains(fixes.seq(i));
    Event furthest = fixes.get(mostExcessive(fix, isStored));
    IntToDoubleFunction legalM = i -> isStored.test(i) ? legalM(i, fix) : Double.POSITIVE_INFINITY;
    int outermost = Bearings.ALL.nearest(fix, furthest).outermost(fixes, furthest, legalM)[0];
    return excessM(outermost, fix) > errorM ? fixes.seq(outermost) : tooFar;
  }

  private int mostExcessive(EventView fix, IntPredicate among) {
    int most = 0;
    double mostM = Double.NEGATIVE_INFINITY;
    for (int i = fixes.count() - 1; i >= 0; i--) {
      double excessM = among.test(i) ? excessM(i, fix) : Double.NEGATIVE_INFINITY;
      if (excessM > mostM) {
        mostM = excessM;
        most = i;
      }
    }
    return most;
  }

  /**
   * Keeps fixes from the run's start for as long as none is too far, and says how many. They must
   * be under the latest top speed.
   */
  int passOver(DecodedRun run) {
    int passed = passTogether(run);
    while (passed < run.size()) {
      if (!passes(run.get(passed), true)) {
        // The last fix that passed is a nearer pivot. If that fails too, this one is a suspect.
        if (fixes.count() == countAtPivot) {
          break;
        }
        pivotOnLast();
      } else {
        passed++;
      }
    }
    return passed;
  }

  /** Keeps all the run's fixes and says how many, if the box around them passes; otherwise 0. */
  private int passTogether(DecodedRun run) {
    if (!fixes.hasRoomFor(run.size()) && fixes.count() > countAtPivot) {
      pivotOnLast();
    }
    double north = Math.max((double) run.north() - pivotLatE7, (double) pivotLatE7 - run.south());
    double east = Math.max((double) run.east() - pivotLonE7, (double) pivotLonE7 - run.west());
    double distanceM = Math.sqrt(north * north * northM * northM + east * east * eastM * eastM);
    double firstM = speedMpms * (double) (run.first().timeMs() - pivotMs);
    double lastM = speedMpms * (double) (run.last().timeMs() - pivotMs);
    double excessM = Math.max(pivotExcessM, distanceM + lastM);
    if (north + east >= FLAT || excessM + distanceM - firstM >= TRUSTED_SHARE * errorM) {
      return 0;
    }
    pivotExcessM = excessM;
    fixes.addAll(run);
    return run.size();
  }

  /** Whether the pivot's bound is enough to pass it. */
  private boolean passes(EventView fix, boolean keep) {
    if (pivotExcessM == Double.POSITIVE_INFINITY) {
      // There may be no pivot yet, and the distance to one on another continent is dear.
      return false;
    }
    double distanceM = fromPivotM(fix.latE7(), fix.lonE7());
    double legalM = speedMpms * (double) (fix.timeMs() - pivotMs);
    if (pivotExcessM + distanceM - legalM >= TRUSTED_SHARE * errorM || (keep && fixes.isFull())) {
      return false;
    }
    if (keep) {
      pivotExcessM = Math.max(pivotExcessM, distanceM + legalM);
      fixes.add(fix);
    }
    return true;
  }

  private void pivotOnLast() {
    Event last = fixes.get(fixes.count() - 1);
    fixes.keep(0, fixes.count() - 1);
    pivotOn(last);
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
    for (int i = fixes.count() - 1; i >= 0; i--) {
      if (excessM(i, fix) > errorM) {
        return fixes.seq(i);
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
    int count = fixes.count();
    fixes.dropReachable(fix, northM, eastM, speedMpms, FLAT, amendedMs);
    int kept = 0;
    for (int i = 0; i < fixes.count(); i++) {
      double excessM = fromPivotM(fixes.latE7(i), fixes.lonE7(i)) - legalM(i, fix);
      if (excessM > errorM && excessM(i, fix) > errorM) {
        tooFar = fixes.seq(i);
      }
      // The bound assumes one top speed, and time that runs forwards.
      if ((fixes.timeMs(i) < amendedMs || fixes.timeMs(i) > pivotMs) && excessM > 0) {
        mostM = Double.POSITIVE_INFINITY;
      }
      mostM = Math.max(mostM, excessM);
      if (excessM > 0) {
        fixes.copy(i, kept++);
      }
    }
    fixes.keep(0, kept);
    long affordable = MOST_KEPT_FOR_EACH_NEW * (long) (count - countAtPivot);
    if (kept > Math.clamp(affordable, Math.max(MANY_FIXES, 2 * countThinned), MOST_FIXES)) {
      keepOutermost(fix);
    }
    fixes.makeRoomForAsMany();
    fixes.add(fix);
    pivotExcessM = mostM;
    countAtPivot = fixes.count();
    return tooFar;
  }

  private double excessM(int kept, EventView fix) {
    return Geo.distanceM(fixes.latE7(kept), fixes.lonE7(kept), fix.latE7(), fix.lonE7())
        - legalM(kept, fix);
  }

  private double legalM(int kept, EventView fix) {
    long fromMs = Math.min(fixes.timeMs(kept), fix.timeMs());
    long toMs = Math.max(fixes.timeMs(kept), fix.timeMs());
    return fromMs >= amendedMs
        ? speedMpms * (double) (toMs - fromMs)
        : rosterHistory.furthestM(fromMs, toMs);
  }

  /**
   * Keeps the fix that constrains most now, and for each bearing the one that would if the agent
   * went that way. What is missed is then over its limit by under 0.01% of the distance.
   */
  private void keepOutermost(EventView fix) {
    BitSet outermost = outermostIndexes(fix);
    outermost.set(mostExcessive(fix, _ -> true));
    int kept = 0;
    for (int i = outermost.nextSetBit(0); i >= 0; i = outermost.nextSetBit(i + 1)) {
      fixes.copy(i, kept++);
    }
    countThinned = kept;
    fixes.keep(0, kept);
  }

  /** Drops each fix from which some later one was reached with no use of the position error. */
  private void dropImplied() {
    int count = fixes.count();
    int firstKept = count;
    for (int i = count - 1; i >= 0; i--) {
      int later = firstKept;
      while (later < count && !implies(later, i)) {
        later++;
      }
      if (later == count) {
        fixes.copy(i, --firstKept);
      }
    }
    fixes.keep(firstKept, count);
    countAtPivot = fixes.count();
  }

  private boolean implies(int later, int earlier) {
    double north = (double) fixes.latE7(later) - fixes.latE7(earlier);
    double east = (double) fixes.lonE7(later) - fixes.lonE7(earlier);
    double legalM = speedMpms * (double) (fixes.timeMs(later) - fixes.timeMs(earlier));
    return north * north * northM * northM + east * east * eastM * eastM <= legalM * legalM
        && legalM >= 0
        && fixes.timeMs(earlier) >= amendedMs
        && Math.abs((double) fixes.latE7(earlier) - pivotLatE7) + Math.abs(north) < FLAT;
  }

  void write(ByteWriter out) {
    if (fixes.count() > 0) {
      // Most kept fixes no longer constrain, and would treble a checkpoint.
      countAtPivot = fixes.count();
      pivotOnLast();
      dropImplied();
    }
    fixes.write(out);
  }

  void restore(ByteReader in) {
    pivotExcessM = Double.POSITIVE_INFINITY;
    fixes.restore(in);
  }
}
