package jigsaw.peer.job;

import java.util.Arrays;

/**
 * When each kind counts at a site, or each agent is in a cell. They are kept as triples of who,
 * from and to in one array, which Flink stores and copies cheaply. One who's spans never touch.
 */
final class Spans {
  private static final int WIDTH = 3;

  /** Takes a stretch of time, {@code [fromMs, toMs)}. */
  interface Stretches {
    void accept(long fromMs, long toMs);
  }

  private Spans() {}

  /** Returns the spans with the piece added, which may be the same array. */
  static long[] add(long[] spans, PlacePiece piece) {
    int size = spans.length;
    long fromMs = piece.fromMs;
    long toMs = piece.toMs;
    for (int i = size - WIDTH; i >= 0; i -= WIDTH) {
      if (spans[i] == piece.what && spans[i + 1] <= piece.toMs && piece.fromMs <= spans[i + 2]) {
        fromMs = Math.min(fromMs, spans[i + 1]);
        toMs = Math.max(toMs, spans[i + 2]);
        size -= WIDTH;
        System.arraycopy(spans, size, spans, i, WIDTH);
      }
    }
    long[] result = size + WIDTH == spans.length ? spans : Arrays.copyOf(spans, size + WIDTH);
    result[size] = piece.what;
    result[size + 1] = fromMs;
    result[size + 2] = toMs;
    return result;
  }

  /** Finds the stretches within the piece's own span in which enough spans overlap. */
  static void findOverlaps(long[] spans, PlacePiece piece, long threshold, Stretches found) {
    int near = 0;
    for (int i = 0; i < spans.length; i += WIDTH) {
      near += overlaps(spans, i, piece) ? 1 : 0;
    }
    if (near < threshold) {
      return;
    }
    long[] starts = new long[near];
    long[] ends = new long[near];
    for (int i = 0; i < spans.length; i += WIDTH) {
      if (overlaps(spans, i, piece)) {
        starts[--near] = Math.max(spans[i + 1], piece.fromMs);
        ends[near] = Math.min(spans[i + 2], piece.toMs);
      }
    }
    Arrays.sort(starts);
    Arrays.sort(ends);
    // From the start of number i until the end of number i - others, that many more are open.
    int others = (int) threshold - 1;
    for (int i = others; i < starts.length; i++) {
      if (starts[i] < ends[i - others]) {
        found.accept(starts[i], ends[i - others]);
      }
    }
  }

  private static boolean overlaps(long[] spans, int i, PlacePiece piece) {
    return spans[i + 1] < piece.toMs && piece.fromMs < spans[i + 2];
  }
}
