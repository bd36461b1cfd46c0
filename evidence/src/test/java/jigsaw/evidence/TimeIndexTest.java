package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.RangeSet;
import org.junit.jupiter.api.Test;

class TimeIndexTest {
  @Test
  void mostOfALogIsSkippedForAPeriodButNothingOfAClockThatRanBackwards() {
    TestCluster cluster = new TestCluster(3);
    Event first = TestCluster.positions(0, 1, 1).first();
    long startMs = first.timeMs() - 20_000;
    List<Event> log =
        LongStream.range(0, 40_000)
            .mapToObj(i -> first.stamped(i + 1, startMs + i % 20_000))
            .toList();
    cluster.store(0, new EventBatch(0, log));
    cluster.world.runFor(1000);

    CompletableFuture<RangeSet> asked =
        cluster.tier(0).eventsOutside(0, startMs + 9000, startMs + 9001);
    cluster.await(asked::isDone, 1000);

    RangeSet outside = asked.join();
    assertThat(List.of(9001L, 29_001L)).noneMatch(outside::contains);
    assertThat(log.stream().filter(event -> outside.contains(event.seq())))
        .hasSizeGreaterThan(20_000);
  }
}
