package jigsaw.decide.settle;

import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Missing;

/**
 * When the feed next repeats that a place is Unknown. That is every window, until a list of
 * blockers that is beyond the place's share has been repeated many times. Then it pauses, and one
 * record covers the windows between. The pause keeps the place within its share, and while no agent
 * is heard it lasts as long as they have been silent, for every 40 of them.
 */
final class UnknownRepeats {
  /** A list this short takes a few bytes, and is always repeated. */
  private static final int SHORT_LIST = 16;

  /** All places together may name this many in every window, for good. */
  private static final int BLOCKERS_A_WINDOW = 1 << 18;

  /** Blockers times windows. */
  private static final int MOST_REPEATS = 8192;

  private static final int BLOCKERS_PER_DOUBLING = 40;

  private long quietTo;
  private long settledThen;

  /** The window by which the place's share has paid for its last list. */
  private long paidAt;

  /** See {@code FleetCoverage.news}. */
  private long newsThen;

  /** Of the last list, or 0 if there has been none. */
  private long digest;

  /** A place that has settled more windows has other blockers now. */
  boolean isDue(long window, long settledTo, long news) {
    return window >= quietTo || settledTo != settledThen || mayHaveChanged(window, news);
  }

  /** Whether the last list is worth making again. */
  boolean mayHaveChanged(long window, long news) {
    return news != newsThen && window >= paidAt;
  }

  /** Takes the place's present list, and says whether it differs from the last. */
  boolean listed(Mission mission, long window, long settledTo, long news, List<Missing> blockers) {
    int places = mission.rules().stream().mapToInt(rule -> rule.places().size()).sum();
    int share = Math.max(SHORT_LIST, BLOCKERS_A_WINDOW / places);
    pause(mission, window, settledTo, blockers, share);
    paidAt = window + blockers.size() / share;
    newsThen = news;
    long last = digest;
    digest = 1;
    for (Missing blocker : blockers) {
      digest = (digest * 1_000_003 + blocker.agent()) * 1_000_003 + blocker.cause().ordinal();
    }
    digest = digest << 1 | 1;
    return digest != last;
  }

  private void pause(
      Mission mission, long window, long settledTo, List<Missing> blockers, int share) {
    settledThen = settledTo;
    quietTo = 0;
    if (blockers.size() > share) {
      long[] sinceMs = blockers.stream().mapToLong(Missing::sinceMs).sorted().toArray();
      long silent = window - Math.max(settledTo, mission.windowOf(sinceMs[sinceMs.length / 2]));
      long repeats = silent * blockers.size();
      quietTo = repeats > MOST_REPEATS ? window + repeats / BLOCKERS_PER_DOUBLING : 0;
    }
  }

  void write(ByteWriter out) {
    out.varint(quietTo).varint(quietTo == 0 ? 0 : settledThen).bool(digest != 0);
    if (digest != 0) {
      out.int64(digest).varint(paidAt).varint(newsThen);
    }
  }

  void restore(ByteReader in) {
    quietTo = in.varint();
    settledThen = in.varint();
    if (in.bool()) {
      digest = in.int64();
      paidAt = in.varint();
      newsThen = in.varint();
    }
  }
}
