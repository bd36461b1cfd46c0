package jigsaw.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.core.report.EventResponse;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Twelve squads emit in one zone, whose budget is 100. Their logs are full of holes. */
@Tag("slow")
class LargeProofTest {
  private static final int SQUADS = 12;
  private static final int HOLES = 50_000;

  /** Such numbers fill an answer with few ranges. */
  private static final long WIDE = 1L << 44;

  private final ShardCluster cluster =
      new ShardCluster(
          1,
          1,
          new PostedFleet(
              World.START_MS,
              60,
              IntStream.range(0, SQUADS).mapToObj(n -> "" + (char) ('o' + n)).toList()));
  private final World world = cluster.world;
  private final Reporter reporter = cluster.reporters.getFirst();
  private final List<Feed.Item> feed =
      cluster.watch(cluster.outsider, cluster.await(cluster.queries().now()));

  @Test
  void aProofThatNoMessageWouldHoldSpansTheHoles() {
    emitWithHoles(9, 9);

    assertThat(emissionsNamed()).hasSize(SQUADS);
    assertThat(violations().getFirst().events()).hasSize(SQUADS);
  }

  @Test
  void soDoesOneThatNeedsOnlyAFewSquads() {
    emitWithHoles(1, 99);

    assertThat(emissionsNamed())
        .hasSizeGreaterThan(1)
        .anyMatch(range -> range.agent() == SQUADS - 1);
  }

  private void emitWithHoles(long ofOthers, long ofLast) {
    world.machine(cluster.outsider + 1).crash();
    world.runFor(1050 - world.wallMs() % 1000);
    reporter.asSent = LargeProofTest::withHoles;
    for (int agent = 0; agent < SQUADS; agent++) {
      cluster.fleet.emit(agent, agent == SQUADS - 1 ? ofLast : ofOthers, world.wallMs());
    }
    world.runFor(100);
  }

  private static EventResponse withHoles(EventResponse response) {
    List<EventRange> events = new ArrayList<>(response.events());
    for (long hole = 10_000; hole < 10_000 + HOLES; hole++) {
      events.add(new EventRange(response.squad(), 2 * hole * WIDE, (2 * hole + 1) * WIDE));
    }
    return new EventResponse(
        response.rule(),
        response.place(),
        response.window(),
        response.squad(),
        response.amount(),
        events,
        response.expired(),
        response.toMs());
  }

  private List<EventRange> emissionsNamed() {
    assertThat(violations()).isNotEmpty();
    return violations().getFirst().events().stream().filter(range -> range.first() == 1).toList();
  }

  private List<Verdict> violations() {
    return feed.stream()
        .map(Feed.Item::verdict)
        .filter(one -> one.answer() == Answer.VIOLATION)
        .toList();
  }
}
