package jigsaw.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.consensus.Group;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.verdict.Answer;
import jigsaw.decide.facts.PendingRequest;
import jigsaw.host.sim.World;
import jigsaw.wire.report.FromShard;
import org.junit.jupiter.api.Test;

/** What leaves the leader ahead of a commit, and what must not. Times are virtual. */
class BeforeTheCommitTest {
  private final ShardCluster cluster = new ShardCluster(1, 1, 60);
  private final World world = cluster.world;

  @Test
  void aBudgetIsAskedAboutAndHintedWhileNothingCanCommit() {
    List<Feed.Item> feed = watchFrom(5300);
    List<Class<?>> heard = new ArrayList<>();
    world
        .network()
        .dropIf(
            (_, _, topic, message) -> {
              if (topic.equals(FromShard.topic(0))) {
                heard.add(FromShard.read(message).getClass());
              }
              return topic.startsWith("raft-shard");
            });
    cluster.fleet.emit(2, 99, world.wallMs());
    world.runFor(30);
    assertThat(cluster.reporters.getFirst().everHot.contains(PostedFleet.ZONES, 1)).isTrue();
    cluster.fleet.emit(3, 1, world.wallMs());
    world.runFor(30);
    assertThat(heard).contains(FromShard.Ask.class).doesNotContain(FromShard.Ack.class);
    assertThat(feed).isEmpty();

    world.network().dropIf((_, _, _, _) -> false);
    world.runFor(100);
    assertThat(feed).extracting(item -> item.verdict().answer()).contains(Answer.VIOLATION);
  }

  @Test
  void aTotalAndItsProofShareOneEntry() {
    List<Feed.Item> feed = watchFrom(5300);
    // The other replica would repeat the facts in a later entry.
    world.machine(cluster.outsider + 1).crash();
    Group leader = cluster.tier(cluster.leader()).groups().getFirst();
    world.runFor(100);
    long before = leader.status().appliedIndex();
    overspend();
    world.runUntil(() -> !feed.isEmpty(), 80);
    // The reports follow in an entry of their own, and a member's status lags by a heartbeat.
    world.network().dropIf((_, _, topic, _) -> topic.startsWith("raft-shard"));
    world.runFor(60);
    assertThat(feed).extracting(item -> item.verdict().rule()).containsExactly(PostedFleet.ZONES);
    assertThat(
            IntStream.range(0, 3)
                .mapToLong(node -> cluster.tier(node).groups().getFirst().status().appliedIndex())
                .max())
        .hasValue(before + 1);
  }

  @Test
  void nothingIsAskedAboutAWindowAfterTheMission() {
    watchFrom(cluster.fleet.mission().endsMs() - World.START_MS - 80);
    List<Long> asked = new ArrayList<>();
    world
        .network()
        .dropIf(
            (_, _, topic, message) -> {
              if (topic.equals(FromShard.topic(0))
                  && FromShard.read(message) instanceof FromShard.Ask ask) {
                asked.add(EventRequest.read(new ByteReader(ask.eventRequest())).window());
              }
              return false;
            });
    overspend();
    world.runFor(100);
    assertThat(asked).containsOnly(cluster.fleet.mission().lastWindow());
  }

  @Test
  void eventResponsesAboutDifferentLookbacksAreNeverAddedUp() {
    EventRequest asked = new EventRequest(1, 1, 5, 4000, 6000, List.of(0, 1));
    EventRequest other = new EventRequest(1, 1, 5, 3000, 5000, List.of(0, 1));
    PendingRequest pending = new PendingRequest(asked);
    pending.accept(new EventResponse(1, 1, 5, 0, 60, List.of()).answering(asked));
    pending.accept(new EventResponse(1, 1, 5, 1, 60, List.of()).answering(other));
    assertThat(pending.suffices(100, false)).isFalse();
    pending.accept(new EventResponse(1, 1, 5, 0, 40, List.of()).answering(other));
    assertThat(pending.suffices(100, false)).isTrue();
  }

  @Test
  void aDistantReaderGetsEachRecordWithoutAskingAgain() {
    List<Feed.Item> feed = watchFrom(5300);
    world.network().dropIf((_, _, topic, _) -> topic.startsWith("shard-query"));
    for (int post = 1; post <= 3; post++) {
      cluster.fleet.collect(2 * post, post, world.wallMs());
      cluster.fleet.collect(2 * post + 1, post, world.wallMs());
      world.runFor(30);
      assertThat(feed).hasSize(post);
    }
  }

  private void overspend() {
    List.of(2, 3).forEach(agent -> cluster.fleet.emit(agent, 50, world.wallMs()));
  }

  private List<Feed.Item> watchFrom(long offsetMs) {
    world.runFor(World.START_MS + offsetMs - 100 - world.wallMs());
    List<Feed.Item> feed = cluster.watch(cluster.outsider, cluster.await(cluster.queries().now()));
    world.runFor(50);
    return feed;
  }
}
