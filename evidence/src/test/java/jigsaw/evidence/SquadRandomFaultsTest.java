package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.Network;
import jigsaw.host.sim.World;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import org.junit.jupiter.api.Test;

/**
 * Agents emit one unit at a time through a stormy network while one node after another fails. The
 * total is the budget exactly, or one short of it, so a lost or doubled event changes the verdict.
 */
class SquadRandomFaultsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 12);
  private static final int RESEND_STEPS = 8;

  @Test
  void everyAcknowledgedEventSurvivesAndCountsOnce() {
    for (long seed = 0; seed < SEEDS; seed++) {
      try {
        run(seed);
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  @Test
  void aSeedRepeatsExactly() {
    assertThat(run(1)).isEqualTo(run(1));
  }

  private static long run(long seed) {
    TestCluster cluster = new TestCluster(seed);
    World world = cluster.world;
    int total = 99 + (int) (seed % 2);
    Answer expected = total == 100 ? Answer.VIOLATION : Answer.CLEAR;
    world.checkAlways(
        () -> assertThat(cluster.shard.firstWindowAnswer()).isIn(Answer.UNKNOWN, expected));
    world.network().weather(Network.Weather.STORMY);
    List<Sender> senders =
        IntStream.range(0, TestCluster.AGENTS).mapToObj(a -> new Sender(cluster, a)).toList();
    Drive.Image[] backups = new Drive.Image[3];
    Arrays.setAll(backups, node -> cluster.node(node).disk().image());

    for (int step = 0; step < 300 || !senders.stream().allMatch(Sender::isDone); step++) {
      assertThat(step).as("steps to get everything acknowledged").isLessThan(1000);
      if (step < total) {
        senders.get(world.random().nextInt(senders.size())).emit();
      }
      if (step < 300 && step % 30 == 10) {
        injectFault(cluster, backups);
      }
      for (Sender sender : senders) {
        sender.step(step % RESEND_STEPS == 0);
      }
      world.runFor(50);
    }
    world.network().weather(Network.Weather.CALM);
    world.runFor(3000);

    assertThat(cluster.shard.firstWindowAnswer()).isEqualTo(expected);
    assertThat(cluster.shard.hasViolation(Verdict.LIMITS)).isFalse();
    assertThat(world.network().malformed()).isEmpty();
    for (int node = 0; node < 3; node++) {
      for (Sender sender : senders) {
        assertThat(cluster.evidence(node, sender.agent)).isEqualTo(sender.log);
      }
    }
    return world.fingerprint();
  }

  private static void injectFault(TestCluster cluster, Drive.Image[] backups) {
    World world = cluster.world;
    int node = world.random().nextInt(3);
    Machine machine = cluster.node(node);
    long lastsMs = world.random().nextLong(1200);
    // Losing a disk while another is still being refilled would be two failures at once.
    boolean mayLoseDisk =
        IntStream.range(0, 3)
            .mapToObj(cluster::status)
            .allMatch(s -> s.squads().stream().filter(SquadStatus::reconciled).count() == 2);
    switch (world.random().nextInt(mayLoseDisk ? 7 : 5)) {
      case 0 -> machine.crash();
      case 1 -> machine.kill();
      case 2 -> machine.pause();
      case 3 -> world.network().cut(node, world.random().nextInt(5));
      case 4 -> backups[node] = machine.disk().image();
      case 5 -> machine.disk().wipe();
      default -> machine.disk().restore(backups[node]);
    }
    world.after(
        lastsMs,
        () -> {
          world.network().heal();
          if (machine.up()) {
            machine.resume();
          } else {
            machine.restart();
          }
        });
  }

  /** An agent that moves to another node, and resends, whenever something stays unacknowledged. */
  private static final class Sender {
    final int agent;
    final List<Event> log = new ArrayList<>();
    private final TestCluster cluster;
    private final RangeSet acked = new RangeSet();
    private final RangeSet sent = new RangeSet();
    private TestLink link;
    private boolean markerSent;
    private boolean markerAcked;

    Sender(TestCluster cluster, int agent) {
      this.cluster = cluster;
      this.agent = agent;
      this.link = cluster.dial(agent, agent % 3);
    }

    void emit() {
      log.add(cluster.emit(log.size() + 1, 1));
    }

    boolean isDone() {
      return markerAcked && acked.size() == log.size();
    }

    void step(boolean impatient) {
      RandomGenerator random = cluster.world.random();
      acked.addAll(link.ackedEvents);
      markerAcked |= !link.ackedWindows.isEmpty();
      boolean late = !sent.minus(acked).isEmpty() || (markerSent && !markerAcked);
      if (impatient && (late || link.closed || !link.isWelcome())) {
        link = cluster.dial(agent, random.nextInt(3));
        sent.remove(0, log.size());
        markerSent = false;
      } else if (link.isWelcome() && !link.closed) {
        sendWhatIsDue(random);
      }
    }

    private void sendWhatIsDue(RandomGenerator random) {
      RangeSet due = RangeSet.of(1, log.size()).minus(acked).minus(sent);
      for (int i = due.rangeCount() - 1; i >= 0; i--) {
        EventBatch batch = new EventBatch(agent, List.copyOf(log)).slice(due.first(i), due.last(i));
        link.sendFrame(new FromAgent.Events(Lane.LIVE, random.nextBoolean(), batch).encode());
      }
      sent.addAll(due);
      if (!markerSent && cluster.world.wallMs() >= World.START_MS + TestCluster.WINDOW_MS) {
        markerSent = true;
        link.send(cluster.firstMarker(agent, log));
      }
    }
  }
}
