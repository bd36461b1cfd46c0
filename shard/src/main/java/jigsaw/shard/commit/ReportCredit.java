package jigsaw.shard.commit;

import java.util.HashMap;
import java.util.Map;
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

  /** With less, a message's own cost would outweigh that of its facts. */
  private static final int LEAST_EACH = 128;

  /** A stripe that has sent no report for this long takes no share. */
  private static final long ACTIVE_NANOS = 2_000_000_000;

  private record Latest(long heardNanos, boolean wantsMore) {}

  private final Map<Source, Latest> stripes = new HashMap<>();
  private long total = FIRST_TOTAL;
  private int wanting;

  // The present period of measuring.
  private long sinceNanos;
  private long takenWeight;
  private boolean ranEmpty = true;

  ReportCredit(long nowNanos) {
    sinceNanos = nowNanos;
  }

  void onReport(Source source, boolean wantsMore, long nowNanos) {
    Latest before = stripes.put(source, new Latest(nowNanos, wantsMore));
    wanting += (wantsMore ? 1 : 0) - (before != null && before.wantsMore ? 1 : 0);
  }

  /**
   * A slice has taken reports of that weight.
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
    total = Math.clamp(total, LEAST_EACH, MOST_TOTAL);
    stripes.values().removeIf(latest -> nowNanos - latest.heardNanos > ACTIVE_NANOS);
    wanting = (int) stripes.values().stream().filter(Latest::wantsMore).count();
    sinceNanos = nowNanos;
    takenWeight = 0;
    ranEmpty = leftNone;
  }

  /** Those that want more share the whole, since the others leave most of theirs unused. */
  int of(Source source) {
    Latest latest = stripes.get(source);
    int sharers = latest != null && latest.wantsMore ? wanting : Math.max(1, stripes.size());
    return (int) Math.max(LEAST_EACH, total / sharers);
  }
}
