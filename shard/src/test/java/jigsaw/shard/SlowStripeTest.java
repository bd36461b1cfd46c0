package jigsaw.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.api.feed.Feed;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Release;
import jigsaw.core.report.Report;
import jigsaw.host.sim.World;
import jigsaw.wire.report.ToShard;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One stripe keeps asking an idle shard for credit. Either its link is slow, or it hears no
 * acknowledgement and so repeats one report. The other stripes hold all the evidence.
 */
class SlowStripeTest {
  private static final long EVERY_MS = 200;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStripeThatWaitsForItsLinkHoldsNoClearBack(boolean repeats) {
    Release finalized = new Release("test", Release.current().newestFormat());
    finalized.use(finalized.newestFormat());
    finalized.run(() -> play(repeats));
  }

  private static void play(boolean repeats) {
    ShardCluster cluster = new ShardCluster(1, 1, 60);
    List<Feed.Item> feed = cluster.watch(0, cluster.queries().start());
    cluster.world.runFor(World.START_MS + 5000 - cluster.world.wallMs());
    askForCredit(cluster, 1, repeats ? 0 : 1);

    // Each jam ends at another moment of a window, so that no timer can suit them all.
    for (long backMs : List.of(8300, 11_500, 14_700)) {
      cluster.fleet.jammed.add(0);
      cluster.world.runFor(World.START_MS + backMs - cluster.world.wallMs());
      cluster.fleet.jammed.clear();
      cluster.world.runFor(250);

      long sealedMs = World.START_MS + backMs / PostedFleet.WINDOW_MS * PostedFleet.WINDOW_MS;
      assertThat(feed)
          .extracting(Feed.Item::verdict)
          .filteredOn(verdict -> verdict.isAllClear() && verdict.rule() == PostedFleet.SITES)
          .as("the Clear of the agent's site after %d ms", backMs)
          .anyMatch(clear -> clear.place() == 0 && clear.toMs() == sealedMs);
    }
  }

  private static void askForCredit(ShardCluster cluster, long number, int step) {
    ByteWriter body = new ByteWriter();
    Report.of(List.of()).write(body);
    ToShard report =
        new ToShard.Numbered(0, 1, ToShard.NO_STREAM, List.of(), number, 1, body.toBytes(), true);
    int leader = cluster.leader();
    cluster
        .world
        .machine((leader + 1) % 3)
        .host()
        .peers()
        .send(leader, ToShard.topic(0), report.toBytes());
    cluster.world.after(EVERY_MS, () -> askForCredit(cluster, number + step, step));
  }
}
