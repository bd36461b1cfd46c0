package jigsaw.summary;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.DecodedRun;

/** How far one agent's times have got. A clock can run backwards, so its last event may not say. */
final class FoldedTimes {
  private long latestMs;
  private long latestInOrderMs;

  /** The latest time from which its clock has gone back, or -1. */
  private long ranBackFromMs = -1;

  /** No folded event is dated later. */
  long latestMs() {
    return latestMs;
  }

  /** Whether, up to the first gap, all events before that time precede all the others. */
  boolean isSplitAt(long timeMs) {
    return ranBackFromMs < timeMs;
  }

  /** Takes events in any order. */
  void folded(DecodedRun run) {
    latestMs = Math.max(latestMs, run.last().timeMs());
  }

  /** Takes the log's next events. */
  void accept(DecodedRun run) {
    if (run.first().timeMs() < latestInOrderMs) {
      ranBackFromMs = latestInOrderMs;
    }
    latestInOrderMs = Math.max(latestInOrderMs, run.last().timeMs());
  }

  void write(ByteWriter out) {
    out.varint(latestMs).varint(latestInOrderMs).signed(ranBackFromMs);
  }

  void restore(ByteReader in) {
    latestMs = in.varint();
    latestInOrderMs = in.varint();
    ranBackFromMs = in.signed();
  }
}
