package jigsaw.operator.reconstruction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.FeedBlock;
import jigsaw.api.feed.RecordCodec;
import jigsaw.client.ClusterClient;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.Cursor;
import org.junit.jupiter.api.Test;

/** A long feed of two places, whose records come 2 s after each window of 10 s. */
class PastJamsTest {
  private static final long WINDOW_MS = 10_000;
  private static final long RECORDS = 2_000_000;
  private static final long FIRST = 700_000;
  private static final ClusterClient.Period PERIOD =
      new ClusterClient.Period(FIRST * WINDOW_MS, (FIRST + 30) * WINDOW_MS);

  /** An agent, the place that waits for it, and the first and last window of that. */
  private static final int[][] WAITS = {
    {0, 0, -500, 3}, {0, 0, 10, 12}, {0, 1, 11, 13}, {1, 1, 29, 900}, {2, 0, -9, -5}, {3, 0, 40, 45}
  };

  private final PastJams jams = new PastJams(WINDOW_MS, record -> record.place() == 0);
  private int recordsRead;

  @Test
  void findsThePeriodsJamsWithoutReadingTheWholeFeed() {
    assertThat(jams.read(this::feed, new Cursor(1, List.of(RECORDS)), 0, PERIOD, () -> true))
        .isTrue();

    assertThat(jams.during(PERIOD.fromMs(), PERIOD.toMs()))
        .map(
            jam ->
                List.of(jam.agent, secondOf(jam.fromMs), secondOf(jam.toMs), jam.blocked)
                    .toString())
        .containsExactly("[0, -5000, 52, true]", "[0, 100, 152, true]", "[1, 290, open, false]");
    assertThat(recordsRead).isLessThan(10_000);
  }

  @Test
  void aShardThatIsAwayIsNotTakenForCalm() {
    Function<Cursor, Feed> away =
        at -> () -> CompletableFuture.completedFuture(new Feed.Page(List.of(), at, List.of(0)));

    assertThat(jams.read(away, new Cursor(1, List.of(5L)), 0, PERIOD, () -> true)).isFalse();
  }

  @Test
  void anAgentWhoseMarkerIsNotYetDueIsNotJammed() {
    jams.addAwaitedBy(recordAt(2 * (FIRST + 10)), (FIRST + 11) * WINDOW_MS);

    assertThat(jams.during(0, Mission.NO_END)).isEmpty();
  }

  private static String secondOf(long timeMs) {
    return timeMs == Mission.NO_END ? "open" : Long.toString((timeMs - PERIOD.fromMs()) / 1000);
  }

  private Feed feed(Cursor after) {
    long[] next = {after.position(0)};
    return () -> {
      List<Feed.Part> parts = new ArrayList<>();
      for (; parts.size() < 10; next[0]++, recordsRead++) {
        Verdict record = recordAt(next[0]);
        RecordCodec one = new RecordCodec();
        one.add(record);
        parts.add(
            new Feed.Part(
                0, FeedBlock.of(next[0], record.toMs() + 2000, one), after.with(0, next[0])));
      }
      return CompletableFuture.completedFuture(
          new Feed.Page(parts, after.with(0, next[0]), List.of()));
    };
  }

  private static Verdict recordAt(long position) {
    long window = position / 2;
    int place = (int) (position % 2);
    Verdict.Subject about =
        new Verdict.Subject(0, place, window * WINDOW_MS, (window + 1) * WINDOW_MS);
    List<Missing> missing =
        Stream.of(WAITS)
            .filter(
                wait -> wait[1] == place && FIRST + wait[2] <= window && window <= FIRST + wait[3])
            .map(
                wait ->
                    new Missing(
                        wait[0],
                        1,
                        Missing.OPEN,
                        (FIRST + wait[2]) * WINDOW_MS,
                        Missing.Cause.SILENT))
            .toList();
    return missing.isEmpty()
        ? Verdict.clear(about, false)
        : Verdict.unknown(about, Evidence.INCOMPLETE, missing, true);
  }
}
