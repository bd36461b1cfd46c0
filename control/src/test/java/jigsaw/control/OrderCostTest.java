package jigsaw.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.configuration.Order;
import jigsaw.consensus.Group;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.KeyChanges;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.spec.Mission;
import jigsaw.host.Peers;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.wire.GroupSettings;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Four nodes, of which 0, 1 and 2 are the control group. */
class OrderCostTest {
  private static final int OUTSIDER = 3;

  private final World world = new World(1);
  private final Random random = new Random(1);
  private final Map<Integer, Control> controls = new TreeMap<>();
  private long bytesSent;
  private int orders;

  @Test
  @Tag("slow")
  void theFourteenthRotationCostsWhatTheFirstDidAndEveryNodeCanStillCatchUp() {
    start(6000, 8);
    long firstBytes = cost(KeyChanges.rotate(newKeys(6000), 1000));
    for (int rotation = 2; rotation < 14; rotation++) {
      cost(KeyChanges.rotate(newKeys(6000), 1000));
    }
    assertThat(cost(KeyChanges.rotate(newKeys(6000), 1000))).isLessThan(2 * firstBytes);
    assertThat(cost(KeyChanges.revoke("a7", newKey(), world.wallMs()))).isLessThan(200_000);

    assertEveryNodeRecovers();
    assertThat(on(OUTSIDER).current().keys().changed().get(7)).hasSize(16);
  }

  @Test
  @Tag("slow")
  void losingOneOfSixtyThousandAgentsCostsLittleAndOneOrderRotatesThemAll() {
    start(60_000, 2000);
    assertThat(cost(MissionChanges.end("a5", world.wallMs(), true))).isLessThan(200_000);
    cost(KeyChanges.rotate(newKeys(60_000), 1000));
    assertThat(on(0).current().keys().changed()).hasSize(60_000);
  }

  /** One order every half hour for three months, and all keys every three weeks. */
  @Test
  @Tag("slow")
  void monthsOfOrdersAtSixtyThousandAgents() {
    start(60_000, 2000);
    for (int order = 0; order < 4400; order++) {
      if (order % 1000 == 0) {
        cost(KeyChanges.rotate(newKeys(60_000), 1000));
      } else if (order % 100 == 0) {
        cost(MissionChanges.end("a" + order, world.wallMs(), true));
      } else {
        commit(0, (current, _) -> new Outcome(current, List.of("an acknowledgement")));
      }
    }
    assertThat(cost(MissionChanges.end("a5", world.wallMs(), true))).isLessThan(200_000);
    assertEveryNodeRecovers();
  }

  @Test
  void anOrderThatIsTooLargeIsRefusedAndTheNextOneCounts() {
    start(10, 2000);
    String large = "x".repeat(Group.MAX_ENTRY_BYTES);
    assertThatThrownBy(() -> commit(0, (c, _) -> new Outcome(c.withSetting("s", large), List.of())))
        .hasMessageContaining("give it as several orders");
    commit(0, (current, _) -> new Outcome(current.withSetting("s", "small"), List.of()));
  }

  @Test
  void ordersCountAfterARestoreInWhichOneBackupIsLaterThanTheControlGroups() {
    start(10, 2000);
    set("before", 0);
    List<Drive.Image> backups =
        IntStream.range(0, OUTSIDER).mapToObj(node -> world.machine(node).disk().image()).toList();
    set("between", 0);
    world.machines().forEach(Machine::crash);
    IntStream.range(0, OUTSIDER).forEach(n -> world.machine(n).disk().restore(backups.get(n)));
    world.machines().forEach(Machine::restart);
    world.runFor(5000);

    set("after", 1);
    assertAllFollow(List.of("after", "before", "between"));
  }

  @Test
  void aNodeWithARevisionThatWasGivenOutAgainComesRound() {
    start(10, 2000);
    List<Drive.Image> backups =
        IntStream.range(0, OUTSIDER).mapToObj(node -> world.machine(node).disk().image()).toList();
    set("undone", 0);
    world.machines().forEach(Machine::crash);
    for (int node = 0; node < OUTSIDER; node++) {
      world.machine(node).disk().restore(backups.get(node));
      world.machine(node).restart();
    }
    set("instead", 0);
    world.machine(OUTSIDER).restart();
    set("next", 0);
    world.runFor(3000);
    assertAllFollow(List.of("instead", "next"));
  }

  private void assertAllFollow(List<String> settings) {
    for (Control control : controls.values()) {
      assertThat(control.current().settings().keySet()).containsExactlyElementsOf(settings);
    }
  }

  private void set(String setting, int node) {
    commit(node, (current, _) -> new Outcome(current.withSetting(setting, ""), List.of()));
    world.runFor(100);
  }

  /** From its own copy, from other nodes' chunks, and from the group's snapshot. */
  private void assertEveryNodeRecovers() {
    world.runFor(100);
    Configuration latest = on(0).current();
    world.machines().forEach(Machine::crash);
    world.machine(1).disk().wipe();
    world.machine(OUTSIDER).disk().wipe();
    world.machines().forEach(Machine::restart);
    assertThat(on(0).current().equals(latest)).isTrue();
    assertThat(
            world.runUntil(() -> controls.values().stream().allMatch(Control::confirmed), 10_000))
        .isTrue();
    assertThat(on(OUTSIDER).current().equals(latest)).isTrue();

    world.machine(0).crash();
    commit(1, (current, _) -> new Outcome(current, List.of()));
  }

  /** The bytes that pass between nodes until all follow the order. */
  private long cost(Administration.Change change) {
    long before = bytesSent;
    long revision = commit(OUTSIDER, change).revision();
    assertThat(
            world.runUntil(
                () -> controls.values().stream().allMatch(c -> c.current().revision() >= revision),
                5000))
        .isTrue();
    return bytesSent - before;
  }

  private AuditEntry commit(int node, Administration.Change change) {
    Administration.Change abridgedAsByTheApi =
        (current, nowMs) -> {
          Outcome outcome = change.applyTo(current, nowMs);
          return new Outcome(outcome.next(), outcome.changes().stream().limit(40).toList());
        };
    CompletableFuture<AuditEntry> result =
        on(node)
            .commit(new Order("order " + orders++, "ann", "change", "a test"), abridgedAsByTheApi);
    assertThat(world.runUntil(result::isDone, 20_000)).isTrue();
    return result.join();
  }

  private Map<String, String> newKeys(int agents) {
    Map<String, String> keys = new TreeMap<>();
    IntStream.range(0, agents).forEach(agent -> keys.put("a" + agent, newKey()));
    return keys;
  }

  private String newKey() {
    byte[] key = new byte[32];
    random.nextBytes(key);
    return Base64.getEncoder().encodeToString(key);
  }

  private void start(int agents, int entriesPerSnapshot) {
    Mission bare = Fleets.mission(agents / 2);
    Mission mission =
        bare.withAgents(
            IntStream.range(0, agents)
                .mapToObj(agent -> Fleets.agent(agent, agent / 100).withKey(newKey()))
                .toList());
    Placement planned = PlacementPlanner.plan(mission, Fleets.nodes(3, 1), 2);
    Configuration first = new Configuration(mission, planned.withNodes(Fleets.nodes(4, 1)));
    ControlSettings settings =
        new ControlSettings(60_000, new GroupSettings(50, entriesPerSnapshot));
    world
        .network()
        .dropIf(
            (_, _, _, message) -> {
              assertThat(message.length).isLessThanOrEqualTo(Peers.MAX_MESSAGE_BYTES);
              bytesSent += message.length;
              return false;
            });
    for (int node = 0; node <= OUTSIDER; node++) {
      world
          .addMachine()
          .boot(
              host -> {
                Control control = new Control(host, host.peers(), first, settings);
                controls.put(host.peers().self(), control);
                control.start();
              });
    }
    world.runFor(2000);
  }

  private Control on(int node) {
    return Objects.requireNonNull(controls.get(node));
  }
}
