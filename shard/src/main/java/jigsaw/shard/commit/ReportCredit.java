package jigsaw.shard.commit;

import java.util.HashMap;
import java.util.Map;
import jigsaw.shard.state.Pace;
import jigsaw.shard.state.Source;

/**
 * How much each stripe may have sent and not had acknowledged, in units of {@code Report.weight}.
 * Together that is about 100 ms of the shard's work. The rest waits in the stripes' outboxes, where
 * it merges and live facts can pass it.
 *
 * <p>While reports stand in line, the rate at which slices take them is the shard's capacity, and
 * sets the credit. While the line keeps running empty, the credit doubles if a stripe wants more.
 */
final class ReportCredit {
  private static final long WORK_NANOS = 100_000_000;

  /** A new leader may be starved, so it begins with little. */
  private static final long FIRST_TOTAL = 4096;

  /** What an idle shard gives, so that a window's end seldom waits for credit. */
  private static final long IDLE_TOTAL = 8192;

  private static final long MOST_TOTAL = 32_768;

  /** So that a burst which nobody has foreseen stays short. */
  private static final int MOST_UNASKED = 1024;

  /** With less, a message's own cost would outweigh that of its facts. */
  private static final int LEAST_EACH = 128;

  /** A stripe that has sent no report for this long takes no share. */
  private static final long ACTIVE_NANOS = 2_000_000_000;

  /** A shard is busy once it holds one part in so many of the whole credit. */
  private static final int BUSY_DIVISOR = 4;

  /** It stays so for this long, since its line empties whenever the credit is on its way back. */
  private static final long BUSY_NANOS = 1_000_000_000;

  private static final class Sender {
    long heardNanos;
    boolean wantsMore;

    /**
     * It grows only by what is committed, so the cost of a burst is known before the rest comes.
     */
    long ceiling = MOST_UNASKED;
  }

  private final Pace pace;
  private final Map<Source, Sender> stripes = new HashMap<>();
  private long total = FIRST_TOTAL;
  private int wanting;
  private long busyUntilNanos;

  // The present period of measuring.
  private long sinceNanos;
  private long takenWeight;
  private boolean ranEmpty = true;

  ReportCredit(Pace pace, long nowNanos) {
    this.pace = pace;
    sinceNanos = nowNanos;
    busyUntilNanos = nowNanos;
  }

  void onReport(Source source, boolean wantsMore, long nowNanos) {
    Sender sender = stripes.computeIfAbsent(source, _ -> new Sender());
    wanting += (wantsMore ? 1 : 0) - (sender.wantsMore ? 1 : 0);
    sender.wantsMore = wantsMore;
    sender.heardNanos = nowNanos;
  }

  void onCommitted(Source source, int weight) {
    Sender sender = stripes.get(source);
    if (sender != null) {
      sender.ceiling = sender.wantsMore ? of(source) + weight : MOST_UNASKED;
    }
  }

  /**
   * A slice has taken reports and urgent facts of that weight.
   *
   * @param inFlightWeight that of all slices which are not committed yet
   */
  void onSlice(long weight, long inFlightWeight, boolean leftNone, long nowNanos) {
    takenWeight += weight;
    ranEmpty |= leftNone;
    long periodNanos = nowNanos - sinceNanos;
    if (periodNanos < WORK_NANOS) {
      return;
    }
    if (!ranEmpty) {
      // As much as is being committed may be on its way there and back. One long pause says little.
      total = Math.max(total / 2, takenWeight * WORK_NANOS / periodNanos + 2 * inFlightWeight);
    } else {
      total = wanting > 0 ? 2 * total : Math.max(total, Math.min(2 * total, IDLE_TOTAL));
    }
    total = Math.clamp(total, LEAST_EACH, mostTotal());
    stripes.values().removeIf(sender -> nowNanos - sender.heardNanos > ACTIVE_NANOS);
    wanting = (int) stripes.values().stream().filter(sender -> sender.wantsMore).count();
    sinceNanos = nowNanos;
    takenWeight = 0;
    ranEmpty = leftNone;
  }

  /**
   * Whether some stripe has reports that wait because this shard is busy. A stripe also runs out of
   * credit if its link is slow, or loses the acknowledgements, but then the shard holds little.
   *
   * @param heldWeight that of all which the shard has received and not committed
   */
  boolean holdsStripesBack(long heldWeight, long nowNanos) {
    if (heldWeight >= whole() / BUSY_DIVISOR) {
      busyUntilNanos = nowNanos + BUSY_NANOS;
    }
    return wanting > 0 && nowNanos - busyUntilNanos < 0;
  }

  /** Those that want more share the whole, since the others leave most of theirs unused. */
  int of(Source source) {
    Sender sender = stripes.get(source);
    long whole = whole();
    long share =
        sender != null && sender.wantsMore
            ? Math.min(whole / wanting, sender.ceiling)
            : Math.min(whole / Math.max(1, stripes.size()), MOST_UNASKED);
    return (int) Math.max(LEAST_EACH, share);
  }

  /** A cost that has just been measured counts at once, and not only from the next period. */
  private long whole() {
    return Math.min(total, mostTotal());
  }

  /** Between distant members, twice the line's work may be on its way. */
  private long mostTotal() {
    return Math.clamp(pace.itemsIn(3 * WORK_NANOS), LEAST_EACH, MOST_TOTAL);
  }
}
