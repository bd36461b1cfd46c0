package jigsaw.decide.settle;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import org.jspecify.annotations.Nullable;

/**
 * A place that has used so much of a limit that breaks at {@code breaksAt}. It is no verdict.
 *
 * @param sinceMs since when it has been near its limit, or {@link #UNTOLD}
 * @param lacks the kinds or the step that would break it, if its rule has such
 */
public record Warning(
    int rule, int place, long used, long breaksAt, long sinceMs, List<String> lacks) {
  /** Shards do not say since when until an upgrade to this release has been finalized. */
  public static final long UNTOLD = 0;

  /** The past is searched in so many steps for each lookback, and then in ever longer ones. */
  private static final int STEPS = 32;

  /** Null unless the place is near its limit. */
  static @Nullable Warning of(Rule rule, int place, PlaceState state, long nowMs) {
    PlaceState.Usage usage = state.usage(nowMs);
    return usage.close()
        ? new Warning(
            rule.index(),
            place,
            usage.used(),
            usage.breaksAt(),
            nearSinceMs(rule, place, state, nowMs),
            state.lacks(nowMs))
        : null;
  }

  /** Every member finds this from its state alone, so it outlasts a node's failure. */
  public static long nearSinceMs(Rule rule, int place, PlaceState state, long nowMs) {
    long firstMs = Math.max(rule.mission().startsMs(), rule.span(place).fromMs());
    long stepMs = Math.max(1000, rule.withinMs() / STEPS);
    long nearMs = nowMs;
    long earlierMs = Math.max(firstMs, nowMs - nowMs % stepMs);
    while (state.usage(earlierMs).close()) {
      if (earlierMs == firstMs) {
        return firstMs;
      }
      nearMs = earlierMs;
      stepMs *= nowMs - nearMs > rule.withinMs() ? 2 : 1;
      earlierMs = Math.max(firstMs, nearMs - stepMs);
    }
    while (nearMs - earlierMs > 1) {
      long middleMs = (earlierMs + nearMs) / 2;
      if (state.usage(middleMs).close()) {
        nearMs = middleMs;
      } else {
        earlierMs = middleMs;
      }
    }
    return nearMs;
  }

  public Warning since(long timeMs) {
    return new Warning(rule, place, used, breaksAt, timeMs, lacks);
  }

  public void write(ByteWriter out) {
    out.varint(rule).varint(place).varint(used).varint(breaksAt);
  }

  public static Warning read(ByteReader in) {
    return new Warning(in.index(), in.index(), in.varint(), in.varint(), UNTOLD, List.of());
  }

  /** What {@link #write} leaves out. */
  public void writeDetails(ByteWriter out) {
    out.varint(sinceMs).list(lacks, (one, to) -> to.text(one));
  }

  public Warning withDetails(ByteReader in) {
    return new Warning(rule, place, used, breaksAt, in.varint(), in.list(ByteReader::text));
  }
}
