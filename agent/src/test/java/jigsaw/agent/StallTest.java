package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.agent.FakeSquad.Arrival;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Link;
import jigsaw.wire.agent.Credit;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.Test;

/** A replica answers pings and reports no lag, and its backlog gets on slowly or not at all. */
class StallTest {
  private final Rig rig = new Rig(1);
  private final FakeSquad squad = rig.squad;

  @Test
  void slowSteadyProgressIsNoStall() {
    Link slow = replayToASlowReplica();
    for (long seq = 1; seq <= 6; seq++) {
      RangeSet one = RangeSet.of(seq, seq);
      slow.send(new ToAgent.Ack(one, new RangeSet(), new Credit(0, 0)).encode());
      rig.idle(4500);
    }

    assertThat(rig.acknowledged).isEqualTo(RangeSet.of(1, 6));
    assertThat(squad.arrivalsOf(50)).hasSize(1);
  }

  @Test
  void fiveSecondsWithoutProgressAreAStall() {
    replayToASlowReplica();
    rig.idle(6000);

    assertThat(squad.arrivalsOf(50)).hasSize(2);
    assertThat(squad.arrivalsOf(50).getLast().atMs() - squad.arrivalOf(50).atMs())
        .isBetween(4900L, 5100L);
  }

  @Test
  void aBacklogThatStallsEverywhereIsSentAgainLessAndLessOften() {
    replayToASlowReplica();
    squad.withholding.addAll(List.of(0, 1, 2));
    rig.idle(40_000);

    List<Long> sentMs = squad.arrivalsOf(50).stream().map(Arrival::atMs).toList();
    assertThat(sentMs).hasSizeBetween(2, 4);
    for (int i = 1; i < sentMs.size(); i++) {
      assertThat(sentMs.get(i) - sentMs.get(i - 1)).isGreaterThanOrEqualTo(4900L << (i - 1));
    }
  }

  @Test
  void aShortBacklogThatStallsEverywhereIsCopiedOnceAndThenSentLessAndLessOften() {
    sendToASlowReplica(5000);
    squad.withholding.addAll(List.of(0, 1, 2));
    rig.idle(80_000);

    List<Arrival> arrivals = squad.arrivalsOf(50);
    assertThat(arrivals.get(1).node()).isNotEqualTo(arrivals.getFirst().node());
    assertThat(arrivals.get(1).atMs() - arrivals.getFirst().atMs()).isLessThan(2500);
    assertThat(arrivals).hasSizeLessThanOrEqualTo(5);
    for (int node = 0; node < 3; node++) {
      int to = node;
      List<Long> sentMs =
          arrivals.stream().filter(arrival -> arrival.node() == to).map(Arrival::atMs).toList();
      for (int i = 1; i < sentMs.size(); i++) {
        assertThat(sentMs.get(i) - sentMs.get(i - 1)).isGreaterThanOrEqualTo(4900L << (i - 1));
      }
    }
  }

  @Test
  void patienceIsAsShortAsAtFirstOnceAllIsAnswered() {
    replayToASlowReplica();
    rig.idle(6000);
    squad.withholding.clear();
    rig.idle(40_000);
    assertThat(rig.agent().allAnswered()).isTrue();

    replayToASlowReplica();
    long seq = rig.recorded.getLast().seq() - 90;
    rig.idle(6000);
    assertThat(rig.acknowledged.contains(seq)).isTrue();
  }

  /** A younger backlog of this size would go as live items, and not as replay. */
  private Link replayToASlowReplica() {
    return sendToASlowReplica(35_000);
  }

  private Link sendToASlowReplica(long backlogAgeMs) {
    List.of(1, 2).forEach(node -> rig.world.machine(node).kill());
    rig.robot.radio().jam();
    rig.robot.radio().reset();
    rig.work(5000);
    rig.idle(backlogAgeMs);
    squad.withholding.add(0);
    rig.robot.radio().up();
    rig.world.runUntil(() -> !squad.arrivalsOf(rig.recorded.getLast().seq()).isEmpty(), 3000);
    List.of(1, 2).forEach(node -> rig.world.machine(node).restart());
    return squad.links.getLast();
  }
}
