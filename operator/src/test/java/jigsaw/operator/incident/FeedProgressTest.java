package jigsaw.operator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.FeedBlock;
import jigsaw.api.feed.RecordCodec;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.Cursor;
import org.junit.jupiter.api.Test;

class FeedProgressTest {
  private static final long NOW_MS = 1_000_000;
  private static final Cursor START = Cursor.start(1, 2);

  private final FeedProgress progress = new FeedProgress(2, NOW_MS);

  @Test
  void oneShardsNewsDoesNotHideAnothersHistory() {
    assertThat(takes(0, part(1, NOW_MS))).isFalse();
    assertThat(takes(100, part(0, 1), part(1, NOW_MS))).isFalse();
    assertThat(takes(200, part(1, NOW_MS))).isFalse();
    assertThat(takes(300, part(0, NOW_MS))).isTrue();
    assertThat(takes(400)).isTrue();
  }

  @Test
  void aShardWhoseLastRecordIsOldIsCaughtUpWithOnceItIsQuiet() {
    assertThat(takes(0, part(0, 1), part(1, NOW_MS))).isFalse();
    assertThat(takes(1000)).isTrue();
  }

  @Test
  void aShardThatIsNotHeardHoldsUpNothingUntilItReturns() {
    Feed.Page without = new Feed.Page(List.of(part(1, NOW_MS + 2000)), START, List.of(0));
    assertThat(progress.reachesThePresent(without, NOW_MS + 2000)).isTrue();
    assertThat(takes(2100)).isFalse();
  }

  private boolean takes(long afterMs, Feed.Part... parts) {
    return progress.reachesThePresent(
        new Feed.Page(List.of(parts), START, List.of()), NOW_MS + afterMs);
  }

  private static Feed.Part part(int shard, long decidedMs) {
    RecordCodec one = new RecordCodec();
    one.add(Verdict.clear(new Verdict.Subject(0, 0, 0, 10_000), false));
    return new Feed.Part(shard, FeedBlock.of(0, decidedMs, one), START);
  }
}
