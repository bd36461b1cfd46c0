package jigsaw.rules.budget;

import java.util.Set;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.SortedLongMap;

/** One zone's emissions during one minute: each squad's, and their sums. */
final class MinuteTotals {
  static final int SECONDS = 60;

  private final SortedLongMap<long[]> squads = new SortedLongMap<>();
  private final long[] sums = new long[SECONDS];
  private long sum;
  private int lastSecond;

  /** A bit for each second with {@link HiddenMoves}. */
  private long copied;

  /** Whether its squads' totals are shared with another, and must be copied to be raised. */
  private boolean draft;

  /** Takes one squad's total for a second of the minute. */
  interface Totals {
    void accept(int squad, int second, long total);
  }

  /** One that can be raised without changing this, unless this is such a one already. */
  MinuteTotals draft() {
    if (draft) {
      return this;
    }
    MinuteTotals copy = new MinuteTotals();
    copy.squads.putAll(squads, 0, squads.size());
    System.arraycopy(sums, 0, copy.sums, 0, SECONDS);
    copy.sum = sum;
    copy.lastSecond = lastSecond;
    copy.copied = copied;
    copy.draft = true;
    return copy;
  }

  long totalOf(int squad, int second) {
    long[] totals = squads.get(squad);
    return totals == null ? 0 : totals[second];
  }

  /** Takes the larger of the squad's totals, and says whether that is the new one. */
  boolean raise(int squad, int second, long total) {
    long[] totals = squads.get(squad);
    if (totals == null) {
      totals = squads.put(squad, new long[SECONDS]);
    }
    long gain = total - totals[second];
    if (gain <= 0) {
      return false;
    }
    if (draft) {
      totals = totals.clone();
      squads.put(squad, totals);
    }
    totals[second] = total;
    if (HiddenMoves.isCopy(squad)) {
      copied |= 1L << second;
      return true;
    }
    lastSecond = Math.max(lastSecond, second);
    sums[second] = Amounts.plus(sums[second], gain);
    sum = Amounts.plus(sum, gain);
    return true;
  }

  /** Whether the second has a total, or a copy of one. */
  boolean hasAny(int second) {
    return sums[second] > 0 || (copied >>> second & 1) != 0;
  }

  /** The {@link HiddenMoves} to that second, which no other sum includes. */
  long copiesIn(int second, boolean later) {
    long copies = 0;
    for (int i = squads.size() - 1; i >= 0 && HiddenMoves.isCopy(squads.keyAt(i)); i--) {
      if (HiddenMoves.isCopy(squads.keyAt(i), later)) {
        copies = Amounts.plus(copies, squads.valueAt(i)[second]);
      }
    }
    return copies;
  }

  /**
   * The sum over {@code [from, to)}, counted from this minute's start; either may lie outside it.
   */
  long sum(long from, long to) {
    return from <= 0 && to > lastSecond ? sum : sum(sums, from, Math.min(to, lastSecond + 1));
  }

  void addSquadsEmitting(long from, long to, Set<Integer> emitting) {
    for (int i = 0; i < squads.size(); i++) {
      if (sum(squads.valueAt(i), from, to) > 0) {
        emitting.add((int) squads.keyAt(i));
      }
    }
  }

  /** Gives the totals above zero in {@code [from, to)}. */
  void forEach(long from, long to, Totals each) {
    for (int i = 0; i < squads.size(); i++) {
      long[] totals = squads.valueAt(i);
      for (int second = Math.clamp(from, 0, SECONDS); second < Math.min(to, SECONDS); second++) {
        if (totals[second] > 0) {
          each.accept((int) squads.keyAt(i), second, totals[second]);
        }
      }
    }
  }

  void write(ByteWriter out) {
    out.varint(squads.size());
    for (int i = 0; i < squads.size(); i++) {
      out.varint(squads.keyAt(i));
      for (long total : squads.valueAt(i)) {
        out.varint(total);
      }
    }
  }

  static MinuteTotals read(ByteReader in) {
    MinuteTotals minute = new MinuteTotals();
    for (int left = in.count(); left > 0; left--) {
      int squad = in.index();
      for (int second = 0; second < SECONDS; second++) {
        minute.raise(squad, second, in.varint());
      }
    }
    return minute;
  }

  private static long sum(long[] amounts, long from, long to) {
    long sum = 0;
    for (int second = Math.clamp(from, 0, SECONDS); second < Math.clamp(to, 0, SECONDS); second++) {
      sum = Amounts.plus(sum, amounts[second]);
    }
    return sum;
  }
}
