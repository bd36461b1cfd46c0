package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.RetentionSetting;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.host.Forwarding;
import jigsaw.host.Host;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.node.roles.Node;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** After a mission's end no shard has a time, so evidence ages by the nodes' clocks alone. */
@Tag("slow")
@BeforeAndAfterFinalize
class RetentionClockTest {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  private final SimulatedOperations cluster =
      new SimulatedOperations(1, Posts.mission(1, World.START_MS, World.START_MS + 150_000));

  RetentionClockTest() {
    cluster.order(
        0,
        (now, _) -> new Outcome(RetentionSetting.with(now, OptionalLong.of(HOUR_MS)), List.of()));
    cluster.world.runFor(145_000);
    cluster.robots.kill();
    // Evidence ages from the next round of retention.
    cluster.world.runFor(250_000);
  }

  @Test
  void aClockThatNoOtherHasConfirmedExpiresNothing() {
    cluster.world.network().dropIf((_, to, topic, _) -> to == 0 && topic.equals("clock"));
    cluster.world.machine(0).crash();
    cluster.world.machine(0).stepClock(48 * HOUR_MS);
    cluster.world.machine(0).restart();
    cluster.world.runFor(500_000);

    assertThat(firstPage()).isInstanceOf(EvidencePage.Events.class);
  }

  @Test
  void evidenceThatIsRecoveredUnderASlowClockIsNotTakenForOld() {
    SimulatedOperations fresh =
        new SimulatedOperations(1, Posts.mission(1, World.START_MS, World.START_MS + 150_000));
    fresh.world.runFor(145_000);
    fresh.robots.kill();
    // Its events are then dated longer ago than they are kept, as those of a backlog are.
    IntStream.range(0, 3).forEach(node -> fresh.world.machine(node).stepClock(2 * HOUR_MS));
    fresh.world.runFor(20_000);
    fresh.world.machine(0).crash();
    fresh.world.machine(0).stepClock(-48 * HOUR_MS);
    fresh.world.machine(0).restart();
    fresh.world.runFor(20_000);
    fresh.order(
        1,
        (now, _) -> new Outcome(RetentionSetting.with(now, OptionalLong.of(600_000)), List.of()));

    fresh.world.runFor(400_000);
    assertThat(fresh.await(fresh.node(1).squads().evidence(0, 1)))
        .isInstanceOf(EvidencePage.Events.class);

    fresh.world.runFor(500_000);
    assertThat(fresh.await(fresh.node(1).squads().evidence(0, 1)))
        .isInstanceOf(EvidencePage.Expired.class);
  }

  /** Real workers read the disk while the node is still being made. */
  @Test
  void aNodeDoubtsItsClockBeforeItOpensAnyFolder() {
    SimHost host = new World(1).addMachine().host();
    List<Boolean> agreed = new ArrayList<>();
    Host watched =
        Forwarding.withDisks(
            host,
            disk -> {
              agreed.add(host.clock().isAgreed());
              return disk;
            });

    var _ =
        new Node(
            watched,
            host.peers(),
            1,
            cluster.node(0).control().current(),
            ControlSettings.DEFAULT,
            StoreSettings.DEFAULT);

    assertThat(agreed).containsOnly(false);
  }

  @Test
  void clocksThatAgreeDo() {
    IntStream.range(0, 3).forEach(node -> cluster.world.machine(node).stepClock(48 * HOUR_MS));
    cluster.world.runFor(500_000);

    assertThat(firstPage()).isInstanceOf(EvidencePage.Expired.class);
  }

  private EvidencePage firstPage() {
    return cluster.await(cluster.node(1).squads().evidence(0, 1));
  }
}
