package jigsaw.summary.limits;

import java.util.Arrays;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.EventView;
import jigsaw.core.log.MutableEvent;

/** A list of fixes in one array of numbers, which the collector need not trace. */
final class Fixes {
  private static final int TIME = 0;
  private static final int POSITION = 1;
  private static final int SEQ = 2;
  private static final int FIELDS = 3;
  private static final int LONGS_IN_A_CACHE_LINE = 8;

  private long[] fields = new long[32 * FIELDS];
  private int count;

  /** Reads where the next few fixes will go. */
  long prefetch() {
    long sum = 0;
    for (int line = 0; line < 3; line++) {
      sum += fields[Math.min(FIELDS * count + LONGS_IN_A_CACHE_LINE * line, fields.length - 1)];
    }
    return sum;
  }

  int count() {
    return count;
  }

  /** Whether adding one more would need a larger array. */
  boolean isFull() {
    return FIELDS * count == fields.length;
  }

  boolean hasRoomFor(int more) {
    return FIELDS * (count + more) <= fields.length;
  }

  void makeRoomForAsMany() {
    if (2 * FIELDS * count > fields.length) {
      fields = Arrays.copyOf(fields, 2 * fields.length);
    }
  }

  void add(EventView fix) {
    if (isFull()) {
      makeRoomForAsMany();
    }
    int at = FIELDS * count++;
    fields[at + TIME] = fix.timeMs();
    fields[at + POSITION] = position(fix.latE7(), fix.lonE7());
    fields[at + SEQ] = fix.seq();
  }

  void addAll(DecodedRun run) {
    while (!hasRoomFor(run.size())) {
      fields = Arrays.copyOf(fields, 2 * fields.length);
    }
    long[] into = fields;
    for (int i = 0, at = FIELDS * count; i < run.size(); i++, at += FIELDS) {
      MutableEvent fix = run.get(i);
      into[at + TIME] = fix.timeMs();
      into[at + POSITION] = position(fix.latE7(), fix.lonE7());
      into[at + SEQ] = fix.seq();
    }
    count += run.size();
  }

  private static long position(int latE7, int lonE7) {
    return (long) latE7 << 32 | Integer.toUnsignedLong(lonE7);
  }

  /**
   * Drops fixes, dated from {@code sinceMs} on and at most {@code near} units away, that lie no
   * further from this one than that speed allows.
   *
   * @param northM the metres in a unit of latitude
   */
  void dropReachable(
      EventView fix, double northM, double eastM, double speedMpms, double near, long sinceMs) {
    long[] all = fields;
    long timeMs = fix.timeMs();
    long latE7 = fix.latE7();
    long lonE7 = fix.lonE7();
    int kept = 0;
    for (int at = 0; at < FIELDS * count; at += FIELDS) {
      long fromMs = all[at + TIME];
      long position = all[at + POSITION];
      long north = Math.abs((position >> 32) - latE7);
      long east = Math.abs((int) position - lonE7);
      double upM = (double) north * northM;
      double acrossM = (double) east * eastM;
      double legalM = (double) (timeMs - fromMs) * speedMpms;
      double spare = legalM * legalM - upM * upM - acrossM * acrossM;
      all[kept + TIME] = fromMs;
      all[kept + POSITION] = position;
      all[kept + SEQ] = all[at + SEQ];
      // Noise decides which stay, so no branch could predict it.
      long stays = Double.doubleToRawLongBits(spare) | ((long) near - north - east - 1);
      kept += FIELDS & (int) ((stays | (fromMs - sinceMs)) >> 63);
    }
    count = kept / FIELDS;
  }

  void copy(int from, int to) {
    fields[FIELDS * to + TIME] = fields[FIELDS * from + TIME];
    fields[FIELDS * to + POSITION] = fields[FIELDS * from + POSITION];
    fields[FIELDS * to + SEQ] = fields[FIELDS * from + SEQ];
  }

  /** Drops all but those in {@code [from, to)}. */
  void keep(int from, int to) {
    count = to - from;
    if (from > 0) {
      System.arraycopy(fields, FIELDS * from, fields, 0, FIELDS * count);
    }
  }

  long timeMs(int index) {
    return fields[FIELDS * index + TIME];
  }

  int latE7(int index) {
    return (int) (fields[FIELDS * index + POSITION] >> 32);
  }

  int lonE7(int index) {
    return (int) fields[FIELDS * index + POSITION];
  }

  long seq(int index) {
    return fields[FIELDS * index + SEQ];
  }

  Event get(int index) {
    return fix(seq(index), timeMs(index), latE7(index), lonE7(index));
  }

  private static Event fix(long seq, long timeMs, long latE7, long lonE7) {
    return Event.position(timeMs, (int) latE7, (int) lonE7).stamped(seq, timeMs);
  }

  /** Writes each relative to the one before. */
  void write(ByteWriter out) {
    out.varint(count);
    for (int i = 0; i < count; i++) {
      out.signed(seq(i) - (i == 0 ? 0 : seq(i - 1)))
          .signed(timeMs(i) - (i == 0 ? 0 : timeMs(i - 1)))
          .signed(latE7(i) - (i == 0 ? 0L : latE7(i - 1)))
          .signed(lonE7(i) - (i == 0 ? 0L : lonE7(i - 1)));
    }
  }

  void restore(ByteReader in) {
    count = 0;
    Event fix = EventCodec.ORIGIN;
    for (int left = in.count(); left > 0; left--) {
      fix =
          fix(
              fix.seq() + in.signed(),
              fix.timeMs() + in.signed(),
              fix.latE7() + in.signed(),
              fix.lonE7() + in.signed());
      add(fix);
    }
  }
}
