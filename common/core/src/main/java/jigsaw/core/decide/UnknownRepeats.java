package jigsaw.core.decide;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Missing;

/**
 * When the feed next repeats that a place is Unknown. That is every window, until a long list of
 * blockers has been repeated many times. Then it pauses for as long as they have been silent, for
 * every 40 of them, and one record covers the windows between.
 */
final class UnknownRepeats {
  /** A list this short takes a few bytes, and is always repeated. */
  private static final int SHORT_LIST = 16;

  /** Blockers times windows. A squad of 40 is named in every window for half an hour. */
  private static final int MOST_REPEATS = 8192;

  private static final int BLOCKERS_PER_DOUBLING = 40;

  private long quietTo;
  private long settledThen;

  /** A place that has settled more windows has other blockers now. */
  boolean isDue(long window, long settledTo) {
    return window >= quietTo || settledTo != settledThen;
  }

  void announced(Mission mission, long window, long settledTo, List<Missing> blockers) {
    settledThen = settledTo;
    quietTo = 0;
    if (blockers.size() > SHORT_LIST) {
      long[] sinceMs = blockers.stream().mapToLong(Missing::sinceMs).sorted().toArray();
      long silent = window - Math.max(settledTo, mission.windowOf(sinceMs[sinceMs.length / 2]));
      long repeats = silent * blockers.size();
      quietTo = repeats > MOST_REPEATS ? window + repeats / BLOCKERS_PER_DOUBLING : 0;
    }
  }

  void write(ByteWriter out) {
    out.varint(quietTo).varint(quietTo == 0 ? 0 : settledThen);
  }

  void restore(ByteReader in) {
    quietTo = in.varint();
    settledThen = in.varint();
  }
}
