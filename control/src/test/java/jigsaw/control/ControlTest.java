package jigsaw.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.configuration.Order;
import jigsaw.consensus.Group;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.spec.Mission;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five nodes, of which 0, 1 and 2 found the control group. */
class ControlTest {
  private final World world = new World(1);
  private final Map<Integer, Control> controls = new TreeMap<>();
  private final Map<Integer, Long> versionHeard = new TreeMap<>();

  @BeforeEach
  void start() {
    Mission mission = Fleets.mission(10);
    Placement planned = PlacementPlanner.plan(mission, Fleets.nodes(5, 1), 2);
    Configuration first =
        new Configuration(
            mission,
            new Placement(
                1,
                planned.nodes(),
                2,
                planned.squadReplicas(),
                planned.shardMembers(),
                List.of(0, 1, 2),
                planned.shardOfPlace()));
    for (int i = 0; i < 5; i++) {
      world
          .addMachine()
          .boot(
              host -> {
                int node = host.peers().self();
                Control control = new Control(host, host.peers(), first, ControlSettings.DEFAULT);
                controls.put(node, control);
                control.subscribe(
                    host.newLoop("l"), next -> versionHeard.put(node, next.placement().version()));
                control.start();
              });
    }
    world.runFor(3_000);
  }

  @Test
  void anOrderThatLeavesTheMissionAloneKeepsItsVeryObjectOnEveryNode() {
    Mission before = on(0).current().mission();
    var _ =
        on(3)
            .commit(
                new Order("id", "ann", "note", "a test"),
                (current, _) -> new Outcome(current.withSetting("a", "b"), List.of("a")));
    world.runFor(3000);

    for (Control control : controls.values()) {
      assertThat(control.current().settings()).containsKey("a");
      assertThat(control.current().mission()).isSameAs(before);
    }
  }

  @Test
  void ordersFromAnyNodeCommitOnceEachThoughTheLeaderDies() {
    int dead = leader();
    List<CompletableFuture<AuditEntry>> results = new ArrayList<>();
    for (int node = 3; node < 5; node++) {
      for (String id : List.of("same", "own " + node)) {
        Order order = new Order(id, "ann", "note", "a test");
        results.add(on(node).commit(order, (current, _) -> new Outcome(current, List.of(id))));
      }
    }
    world.runFor(1);
    world.machine(dead).crash();
    world.runFor(5_000);
    world.machine(dead).restart();
    world.runFor(5_000);

    assertThat(results).allMatch(result -> result.state() == Future.State.SUCCESS);
    for (Control control : controls.values()) {
      assertThat(control.current().audit())
          .extracting(entry -> entry.order().id())
          .containsExactlyInAnyOrder("same", "own 3", "own 4");
    }
  }

  @Test
  void aNodeThatStaysDeadIsReplacedEverywhereAndLearnsItOnReturn() {
    int dead = leader();
    world.machine(dead).crash();
    world.runFor(58_000);
    assertNothingMovedBut("node-absent");
    world.runFor(8_000);
    Placement placement = on(4).current().placement();
    assertThat(placement.shardMembers()).noneMatch(set -> set.contains(dead));
    assertThat(placement.controlMembers()).doesNotContain(dead);
    for (int squad = 0; squad < placement.squadReplicas().size(); squad++) {
      assertThat(placement.membership(squad).destination()).doesNotContain(dead);
    }
    for (int member : placement.controlMembers()) {
      assertThat(on(member).member().orElseThrow().status().voters())
          .containsExactlyInAnyOrderElementsOf(placement.controlMembers());
    }

    world.machine(dead).restart();
    world.runFor(3_000);
    assertThat(versionHeard.values()).containsOnly(4L);
    assertThat(actions()).containsExactly("node-absent", "node-replace", "node-back");
    assertThat(on(dead).member()).isEmpty();
  }

  @Test
  void theLastPacketsOfADeadNodeDoNotBringItBack() {
    for (int node = 0; node < 4; node++) {
      world.network().delay(4, node, 20_000);
    }
    world.runFor(15_000);
    world.machine(4).crash();
    world.runFor(25_000);
    assertThat(actions()).containsExactly("node-absent");
  }

  @Test
  void aLargeChangeReachesANodeOverASlowLink() {
    world.machine(4).crash();
    String large = "x".repeat(3 << 20);
    var _ =
        on(0)
            .commit(
                new Order("large", "ann", "note", "a test"),
                (current, _) -> new Outcome(current.withSetting("s", large), List.of()));
    world.runFor(3000);

    world.network().throttle(4, 100_000);
    world.machine(4).restart();
    world.runFor(45_000);

    assertThat(on(4).current().settings()).containsKey("s");
  }

  @Test
  void ordersCommitAndReachEveryNodeWhileTheLeadersDiskHangs() {
    int hung = leader();
    world.machine(hung).disk().holdSyncs(60_000);
    for (String id : List.of("first", "second", "third")) {
      CompletableFuture<AuditEntry> result =
          on(4)
              .commit(
                  new Order(id, "ann", "note", "a test"), (now, _) -> new Outcome(now, List.of()));
      assertThat(world.runUntil(result::isDone, 2000)).as(id).isTrue();
      assertThat(result).isCompleted();
    }
    assertThat(world.runUntil(on(3).confirm(2000)::isDone, 1000)).isTrue();
    assertThat(on(hung).current().revision()).isEqualTo(4);

    world.runFor(65_000);
    world.machines().forEach(Machine::crash);
    world.machine(hung).restart();
    assertThat(on(hung).current().audit())
        .extracting(entry -> entry.order().id())
        .startsWith("first", "second", "third");
  }

  @Test
  void aLeaderThatIsCutOffDoesNotConfirmItsPlacement() {
    int cutOff = leader();
    List<Long> answers = new ArrayList<>();
    world.network().isolate(cutOff);
    on(cutOff).askPlacementVersion(answers::add);
    world.runFor(70_000);
    assertThat(answers).isEmpty();

    on(4).askPlacementVersion(answers::add);
    world.runFor(100);
    assertThat(answers).containsExactly(3L);
  }

  @Test
  void aNodeStartsFromItsOwnCopyWhileControlIsDown() {
    world.machine(3).crash();
    world.runFor(70_000);
    world.machines().forEach(Machine::crash);
    world.machine(4).restart();
    assertThat(on(4).current().placement().version()).isEqualTo(3);

    world.machine(3).restart();
    world.runFor(10_000);
    assertThat(on(3).current().placement()).isEqualTo(on(4).current().placement());
  }

  @Test
  void onlyTheLeaderConfirmsWhatANodeStartedFrom() {
    assertThat(controls.values()).allMatch(Control::confirmed);
    world.network().dropIf((_, _, topic, _) -> topic.startsWith("raft"));
    world.machine(4).restart();
    world.runFor(10_000);
    assertThat(on(4).confirmed()).isFalse();
    assertThat(on(3).confirmed()).isTrue();

    world.network().dropIf((_, _, _, _) -> false);
    assertThat(world.runUntil(on(4)::confirmed, 1000)).isTrue();
  }

  @Test
  void everyFounderCanBeReplacedInTurn() {
    for (int dead = 0; dead < 3; dead++) {
      world.machine(dead).disk().wipe();
      world.runFor(70_000);
      assertThat(on(4).current().placement().controlMembers()).doesNotContain(dead);
      world.machine(dead).restart();
      world.runFor(10_000);
    }
    // Three replacements. The last two each first cancel moves, which nobody here finishes.
    assertThat(actions())
        .filteredOn(action -> !action.equals("node-absent") && !action.equals("node-back"))
        .containsExactly(
            "node-replace", "move-cancel", "node-replace", "move-cancel", "node-replace");
    assertThat(versionHeard.values()).containsOnly(actions().size() + 1L);
    assertThat(leader()).isIn(on(4).current().placement().controlMembers());
  }

  @Test
  void shortOutagesAndAPauseOfEveryNodeMoveNothing() {
    for (int round = 0; round < 3; round++) {
      world.machine(4).crash();
      world.runFor(50_000);
      world.machine(4).restart();
      world.runFor(2_000);
    }
    world.machines().forEach(Machine::pause);
    world.runFor(200_000);
    world.machines().subList(0, 4).forEach(Machine::resume);
    world.runFor(10_000);
    assertNothingMovedBut("node-absent", "node-back");
  }

  private void assertNothingMovedBut(String... steps) {
    assertThat(actions()).containsOnly(steps);
    assertThat(controls.values()).noneMatch(control -> control.current().placement().hasMoves());
  }

  private List<String> actions() {
    return on(3).current().audit().stream().map(entry -> entry.order().action()).toList();
  }

  private int leader() {
    return controls.keySet().stream()
        .filter(node -> on(node).member().map(Group::leading).orElse(false))
        .findFirst()
        .orElseThrow();
  }

  private Control on(int node) {
    return Objects.requireNonNull(controls.get(node));
  }
}
