package jigsaw.node.http;

import io.prometheus.metrics.core.metrics.Histogram;
import java.util.function.Consumer;
import jigsaw.api.feed.Feed;
import jigsaw.core.verdict.Verdict;

/** Measures how long after their windows' ends verdicts settle, from the feed. */
record VerdictDelays(Histogram histogram) implements Consumer<Feed.Item> {
  VerdictDelays() {
    this(
        Histogram.builder()
            .name("jigsaw_verdict_delay_seconds")
            .help("Time from the end of a record's last window until the record was settled.")
            .classicOnly()
            .classicUpperBounds(0.25, 0.5, 1, 2, 5, 10, 30, 60, 300, 1800)
            .withoutExemplars()
            .build());
  }

  @Override
  public void accept(Feed.Item item) {
    Verdict verdict = item.verdict();
    if (verdict.settled() && verdict.rule() != Verdict.LIMITS) {
      histogram.observe(Math.max(0, item.decidedMs() - verdict.toMs()) / 1000.0);
    }
  }
}
