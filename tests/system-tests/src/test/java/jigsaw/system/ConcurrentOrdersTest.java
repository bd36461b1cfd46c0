package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.configuration.Order;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.KeyChanges;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.spec.Mission;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.node.roles.Node;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many orders at once, on two shards that lie far apart. Each robot's retirement is one order. */
class ConcurrentOrdersTest {
  private static final int NODES = 6;
  private static final long FAR_MS = 150;

  private final World world = new World(1);
  private final Mission mission = Posts.mission(6, World.START_MS, Mission.NO_END);
  private final Map<Integer, Node> nodes = new TreeMap<>();

  @BeforeEach
  void startTwoSites() {
    Placement placement =
        PlacementPlanner.plan(
            mission, IntStream.range(0, NODES).mapToObj(SimulatedOperations::at).toList(), 1);
    assertThat(placement.shardMembers()).containsExactly(List.of(0, 1, 2), List.of(3, 4, 5));
    IntStream.range(0, NODES).forEach(_ -> world.addMachine());
    for (int node = 0; node < NODES; node++) {
      world.machine(node).boot(host -> nodes.put(host.peers().self(), start(host, placement)));
    }
    assertThat(world.runUntil(this::allServe, 30_000)).isTrue();
    betweenSites((from, to) -> world.network().delay(from, to, FAR_MS));
    world.runFor(2000);
  }

  @ParameterizedTest
  @CsvSource({"1, 3000", "6, 12000"})
  void allSucceedPromptly(int takingNodes, long patienceMs) {
    List<CompletableFuture<AuditEntry>> orders = retireAll(takingNodes);

    world.runFor(patienceMs);

    assertThat(orders).allSatisfy(order -> assertThat(order).isCompleted());
    assertThat(orders).extracting(order -> order.join().revision()).doesNotHaveDuplicates();
  }

  @Test
  void aFloodOfNotesIsCarriedOutWhole() {
    List<CompletableFuture<AuditEntry>> notes =
        IntStream.range(0, 300)
            .mapToObj(
                note -> give(note % NODES, "" + note, "", (now, _) -> new Outcome(now, List.of())))
            .toList();

    world.runFor(3000);

    assertThat(notes).allSatisfy(note -> assertThat(note).isCompleted());
    assertThat(current().audit()).hasSize(notes.size());
  }

  @Test
  void noneCommitsWhileAShardCannotBeFencedHoweverOftenOthersGetInFirst() {
    betweenSites(world.network()::cut);
    List<CompletableFuture<AuditEntry>> orders = retireAll(1);

    for (long untilMs = world.wallMs() + 1500; world.wallMs() < untilMs; ) {
      String id = "note " + current().revision();
      var note = give(1, id, "", (current, _) -> new Outcome(current, List.of()));
      assertThat(world.runUntil(note::isDone, 1000)).isTrue();
    }
    world.runFor(10_000);

    assertThat(orders).allSatisfy(order -> assertThat(order).isCompletedExceptionally());
    assertThat(current().mission().changeNumber()).isZero();
  }

  @Test
  void aRevocationDoesNotWaitBehindOrdersThatCannotBeFenced() {
    betweenSites(world.network()::cut);
    var _ = retireAll(1);
    world.runFor(100);

    String key = Posts.key(99).publicBase64();
    var revocation = give(0, "theft", "", KeyChanges.revoke("a0", key, World.START_MS));
    world.runFor(500);

    assertThat(revocation).isCompleted();
  }

  @Test
  void oneThatIsRefusedTakesNoOtherWithIt() {
    var first = give(0, "first", "a0", retire("a0"));
    var misspelt = give(0, "misspelt", "z9", retire("z9"));
    var second = give(0, "second", "b0", retire("b0"));
    var repeat = give(0, "second", "b0", retire("b0"));
    var reused = give(0, "second", "c0", retire("c0"));
    var third = give(0, "third", "d0", retire("d0"));

    world.runFor(5000);

    assertThat(List.of(first, second, third)).allSatisfy(one -> assertThat(one).isCompleted());
    assertThat(repeat).isCompletedWithValue(second.join());
    assertThat(reused.exceptionNow()).hasMessageContaining("the id 'second' was used");
    assertThat(misspelt.exceptionNow()).hasMessageContaining("no agent named z9");
    assertThat(current().mission().history().services()).containsOnlyKeys(0, 1, 3);
  }

  private List<CompletableFuture<AuditEntry>> retireAll(int takingNodes) {
    return IntStream.range(0, mission.agents().size())
        .mapToObj(
            agent -> {
              String name = mission.agents().get(agent).name();
              return give(agent % takingNodes, name, name, retire(name));
            })
        .toList();
  }

  private static Administration.Change retire(String agent) {
    return MissionChanges.end(agent, MissionChanges.SOON, false);
  }

  private CompletableFuture<AuditEntry> give(
      int node, String id, String terms, Administration.Change change) {
    return Objects.requireNonNull(nodes.get(node))
        .administration()
        .commit(new Order(id, "a test", "change", "to see", terms), change);
  }

  private Configuration current() {
    return Objects.requireNonNull(nodes.get(0)).administration().current();
  }

  private Node start(SimHost host, Placement placement) {
    Configuration first = new Configuration(mission, placement);
    return new Node(host, host.peers(), 1, first, ControlSettings.DEFAULT, StoreSettings.DEFAULT);
  }

  private boolean allServe() {
    return nodes.size() == NODES && nodes.values().stream().allMatch(n -> n.awaited().isEmpty());
  }

  private static void betweenSites(BiConsumer<Integer, Integer> link) {
    for (int near = 0; near < 3; near++) {
      for (int far = 3; far < NODES; far++) {
        link.accept(near, far);
        link.accept(far, near);
      }
    }
  }
}
