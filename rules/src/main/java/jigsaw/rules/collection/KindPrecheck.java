package jigsaw.rules.collection;

import java.util.stream.IntStream;
import jigsaw.core.log.EventView;
import jigsaw.core.report.PlaceNews;
import jigsaw.core.rule.Precheck;
import jigsaw.core.rule.Urgency;

/** A site's news has, under each kind's position in the rule, the time of its latest sighting. */
record KindPrecheck(KindSummary summary) implements Precheck {
  /** Routine news reaches an agent well within this. */
  private static final long ROUTINE_MS = 5000;

  @Override
  public void add(int agent, EventView collect, PlaceNews news) {
    news.raise(summary.kindOf(collect), collect.timeMs());
  }

  @Override
  public boolean wouldBreak(int agent, EventView collect, int site, PlaceNews news) {
    long others =
        IntStream.range(0, summary.kinds().size())
            .filter(kind -> kind != summary.kindOf(collect))
            .filter(kind -> countsAt(collect.timeMs(), news.get(kind)))
            .count();
    return summary.rule().bound(site).isBrokenBy(others + 1);
  }

  @Override
  public long lapsesMs(long kind, long seenMs) {
    return summary.lastAffectedMs(seenMs);
  }

  /** A busy site is sighted all the time, which is no news until what was told has grown old. */
  @Override
  public Urgency urgency(int site, PlaceNews told, PlaceNews latest, long nowMs) {
    Urgency urgency = Urgency.LATER;
    for (int i = 0; i < latest.size(); i++) {
      long toldMs = told.get(latest.keyAt(i));
      if (latest.valueAt(i) > toldMs && !countsAt(nowMs + ROUTINE_MS, toldMs)) {
        return Urgency.NOW;
      } else if (latest.valueAt(i) > toldMs
          && !countsAt(nowMs + summary.rule().withinMs() / 2, toldMs)) {
        urgency = Urgency.SOON;
      }
    }
    return urgency;
  }

  private boolean countsAt(long timeMs, long seenMs) {
    return seenMs != PlaceNews.ABSENT && summary.lastAffectedMs(seenMs) >= timeMs;
  }
}
