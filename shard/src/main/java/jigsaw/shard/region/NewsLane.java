package jigsaw.shard.region;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import jigsaw.core.report.NewsBoard;
import jigsaw.core.report.NewsUpdate;
import jigsaw.core.report.SharedNews;
import jigsaw.schema.border.BorderReceipt;

/**
 * Puts the news of shared places into the receipts for one other region, while its agents follow
 * any. Nobody acknowledges a receipt, so all of it is sent again now and then.
 */
final class NewsLane {
  private static final long REPEAT_MS = 10_000;
  private static final long RENEW_MS = 1000;

  private final Crossing.Tenure self;
  private final Crossing.Shard shard;
  private final Deque<NewsUpdate> unsent = new ArrayDeque<>();
  private long edition;
  private long toldVersion;
  private long repeatAtMs;
  private long renewAtMs = Long.MIN_VALUE;

  NewsLane(Crossing.Tenure self, Crossing.Shard shard) {
    this.self = self;
    this.shard = shard;
  }

  /**
   * Takes the other region's {@link SharedNews#edition}, and whether receipts may have been lost.
   */
  void hear(long theirEdition, boolean afterSilence) {
    if (theirEdition != edition || afterSilence) {
      edition = theirEdition;
      repeatAtMs = self.steadyMs();
    }
  }

  /** Whether a receipt should leave for the sake of these places' news. */
  boolean isDue(Set<Long> shared) {
    if (edition != 0 && unsent.isEmpty()) {
      if (self.steadyMs() >= repeatAtMs) {
        repeatAtMs = self.steadyMs() + REPEAT_MS;
        toldVersion = 0;
      }
      if (self.steadyMs() >= renewAtMs) {
        // The other region does not say which of its agents may ask.
        renewAtMs = self.steadyMs() + RENEW_MS;
        shard.news().expectQuestions(shared);
      }
      NewsBoard board = shard.news().board();
      unsent.addAll(board.since(toldVersion, shared::contains));
      toldVersion = board.version();
    }
    return !unsent.isEmpty();
  }

  void addTo(BorderReceipt.Builder receipt) {
    while (!unsent.isEmpty() && receipt.getNewsCount() < NewsUpdate.MOST_IN_A_MESSAGE) {
      NewsUpdate update = unsent.remove();
      receipt
          .addNewsBuilder()
          .setPlace(shard.rules().borderNames().ofPlace(update.place()))
          .setUrgent(update.urgent())
          .setItems(PayloadPacker.bytesOf(update.news()::write));
    }
  }
}
