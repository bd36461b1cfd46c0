package jigsaw.core.fold;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.geo.Geo;
import jigsaw.core.geo.Vicinity;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Career;
import jigsaw.core.spec.Fix;

/**
 * Checks a fix against every earlier fix of its agent. It keeps only those that still constrain:
 * one that a later fix was reached from at legal speed, with no use of the position error, allows
 * everything that the later one allows.
 */
final class SpeedCheck {
  static final long NONE_TOO_FAR = -1;

  /** Only an agent whose noise outruns its top speed needs more; it loses the least telling. */
  private static final int MOST_FIXES = 128;

  private static final int TIME = 0;
  private static final int POSITION = 1;
  private static final int SEQ = 2;
  private static final int FIELDS = 3;

  private final Career career;
  private final double speedMpms;

  /** From this time on its top speed is the latest one. */
  private final long amendedMs;

  private final double errorM;

  /** Numbers and not events: every event reads them all, and the collector need not trace them. */
  private long[] fixes = new long[4 * FIELDS];

  private int end;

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
      long timeMs = fixes[at + TIME];
      events.add(Event.position(timeMs, latE7(at), lonE7(at)).stamped(fixes[at + SEQ], timeMs));
    }
    return events;
  }

  /**
   * The number of an earlier fix that is too far from this one, which is 0 for the roster's, or
   * {@link #NONE_TOO_FAR}. With {@code keep}, it joins them.
   */
  long check(Event fix, boolean keep) {
    long tooFar = NONE_TOO_FAR;
    Vicinity vicinity = new Vicinity(fix.latE7(), fix.lonE7());
    int kept = 0;
    for (int at = 0; at < end; at += FIELDS) {
      double legalM = speedMpms(at, fix) * (double) Math.abs(fix.timeMs() - fixes[at + TIME]);
      if (!vicinity.isSurelyBetween(legalM, legalM + errorM, latE7(at), lonE7(at))) {
        double excessM = excessM(at, fix);
        if (excessM > errorM) {
          tooFar = fixes[at + SEQ];
        }
        if (excessM <= 0) {
          continue;
        }
      }
      if (keep && kept < at) {
        fixes[kept + TIME] = fixes[at + TIME];
        fixes[kept + POSITION] = fixes[at + POSITION];
        fixes[kept + SEQ] = fixes[at + SEQ];
      }
      kept += FIELDS;
    }
    if (keep) {
      end = kept;
      if (end == MOST_FIXES * FIELDS) {
        dropWeakest(fix);
      }
      add(fix);
    }
    return tooFar;
  }

  private double excessM(int at, Event fix) {
    return Geo.distanceM(latE7(at), lonE7(at), fix.latE7(), fix.lonE7())
        - speedMpms(at, fix) * (double) Math.abs(fix.timeMs() - fixes[at + TIME]);
  }

  private double speedMpms(int at, Event fix) {
    long fromMs = fixes[at + TIME];
    return fromMs >= amendedMs
        ? speedMpms
        : career.loosestDuring(fromMs, fix.timeMs()).maxSpeedMps() / 1000;
  }

  private void dropWeakest(Event fix) {
    int weakest = 0;
    double weakestM = Double.MAX_VALUE;
    for (int at = 0; at < end; at += FIELDS) {
      double excessM = excessM(at, fix);
      if (excessM < weakestM) {
        weakest = at;
        weakestM = excessM;
      }
    }
    end -= FIELDS;
    System.arraycopy(fixes, weakest + FIELDS, fixes, weakest, end - weakest);
  }

  private void add(Event fix) {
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
    out.list(fixes(), StoredEvents::write);
  }

  void restore(ByteReader in) {
    end = 0;
    in.list(StoredEvents::read).forEach(this::add);
  }
}
