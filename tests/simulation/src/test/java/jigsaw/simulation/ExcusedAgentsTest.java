package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.consensus.Group;
import jigsaw.control.Control;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.StandDownOrders;
import jigsaw.control.placement.Restores;
import jigsaw.core.report.Coverage;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.regions.takeover.AwaitedLogs;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An agent for which no verdict waits breaks a zone, and the history that shows it is lost. */
@Tag("slow")
class ExcusedAgentsTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  private ThreeRegions regions =
      ThreeRegions.undivided(
          1,
          Borderland.mission()
              .withAgents(
                  List.of(
                      Borderland.agent("w-1", "west", 0, 300),
                      Borderland.agent("e-1", "east", Borderland.EAST_M, 300))));
  private String culprit = "w-1";
  private String zone = "west";
  private String reader = "n2";
  private long brokenMs;

  @ParameterizedTest
  @CsvSource({"west,w-1,west,false", "west,w-1,west,true", "east,e-2,border,false"})
  void afterATakeOver(String lost, String agent, String place, boolean parks) {
    regions = ThreeRegions.withBorder();
    culprit = agent;
    zone = place;
    reader = lost.equals("west") ? "n2" : "n5";
    excuse(parks);
    regions.awaitMirrored(lost);
    regions.cutOff(lost);
    regions.robot(culprit).jumpTo(lost.equals("west") ? 0 : Borderland.BORDER_M);
    breakZone();

    ThreeRegions.machinesOf(lost).forEach(machine -> regions.burn("n" + (machine + 1)));
    regions.takeOver(lost, regions.node(lost.equals("west") ? "n4" : "n7"));
    regions.order(lost, Restores.resume());
    reader = regions.entryOf("west").nodes().getLast().name();

    assertThatItIsAwaited();
    // Only with a mirror do these robots keep what has been acknowledged.
    assertThat(verdictAt(brokenMs).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(verdictAt(brokenMs - 1).answer()).isEqualTo(Answer.CLEAR);
    // A neighbour gave that Clear in the cut, and could not wait for the robot to tell.
    assertThat(verdictAt(brokenMs - 1).isAllClear()).isEqualTo(lost.equals("west"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterTwoLostDisks(boolean parks) {
    excuse(parks);
    regions.machine("e-1").radio().jam();
    regions.machine("n3").crash();
    breakZone();

    for (Machine machine : machines("n1", "n2")) {
      machine.crash();
      machine.disk().wipeBeside(Control.WITNESS_FOLDER);
    }
    NODES.forEach(node -> regions.machine(node).restart());

    assertThatItIsAwaited();
  }

  /** The third looks just as it would had it missed nothing. */
  @Test
  void afterTwoLostDisksBesideANodeThatRanOn() {
    excuse(false);
    regions.machine("e-1").radio().jam();
    brokenMs = regions.intoNextWindow(3900);
    String third =
        NODES.stream()
            .filter(node -> regions.node(node).groups().stream().noneMatch(Group::leading))
            .findFirst()
            .orElseThrow();
    List<String> others = NODES.stream().filter(node -> !node.equals(third)).toList();
    reader = others.getFirst();
    // From the robot too. If that tried the third first, a copy there would prove the breach.
    regions.world.network().isolate(regions.machine(third).node());
    emit();

    for (Machine machine : machines(others.toArray(String[]::new))) {
      machine.crash();
      machine.disk().wipeBeside(Control.WITNESS_FOLDER);
    }
    regions.world.network().heal();
    others.forEach(node -> regions.machine(node).restart());

    assertThatItIsAwaited();
  }

  @Test
  void afterItsRegionAndThePlacesAreRestored() {
    regions = ThreeRegions.withBorder();
    culprit = "e-2";
    zone = "border";
    reader = "n5";
    excuse(false);
    reader = "n2";
    regions.robot(culprit).jumpTo(Borderland.BORDER_M);

    breakZoneAndRestore("west", "east");
    List.of("west", "east").forEach(region -> regions.order(region, Restores.resume()));
    regions.world.runFor(20_000);
    // It keeps nothing that was mirrored, so it would block the place for good.
    regions.order("west", MissionChanges.end("w-2", World.START_MS + 10_000, true));
    regions.world.runFor(30_000);

    assertThat(verdictAt(brokenMs).missing())
        .extracting(Missing::cause)
        .containsExactly(Missing.Cause.HISTORY_LOST);
  }

  @Test
  void afterARestoreFromBeforeTheFinalizing() {
    regions.world.runFor(5000);
    regions.robot(culprit).park();
    regions.world.runFor(30_000);

    breakZoneAndRestore("west");
    finalizeFormat();
    settle();

    assertThat(verdictAt(brokenMs).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void itsLogIsNotWholeForTheTimeThatARestoreLost() {
    finalizeFormat();
    long sealedMs = regions.intoNextWindow(0);
    regions.world.runFor(30_000);
    assertThat(isWhole(culprit, 0, Mission.NO_END)).isTrue();

    breakZoneAndRestore("west");
    settle();

    assertThat(isWhole(culprit, brokenMs, brokenMs + 1000)).isFalse();
    assertThat(isWhole(culprit, 0, Mission.NO_END)).isFalse();
    assertThat(isWhole(culprit, 0, sealedMs)).isTrue();
    assertThat(isWhole(culprit, regions.world.wallMs() - 10_000, Mission.NO_END)).isTrue();
  }

  @Test
  void norForTheTimeThatTwoDisksLost() {
    long sealedMs = loseTwoDisksWithAnEmission(false);
    settle();
    assertThat(Restores.history(regions.node(reader).control().current())).isZero();

    for (String node : NODES) {
      reader = node;
      assertThat(isWhole(culprit, brokenMs, brokenMs + 1000)).isFalse();
      assertThat(isWhole(culprit, 0, sealedMs)).isTrue();
      assertThat(isWhole(culprit, regions.world.wallMs() - 10_000, Mission.NO_END)).isTrue();
      assertThat(isWhole("e-1", 0, Mission.NO_END)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void notEvenAsThoseNodesStart(boolean withOlderCopies) {
    loseTwoDisksWithAnEmission(withOlderCopies);
    List<String> misled = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      regions.world.runFor(50);
      for (String node : NODES) {
        reader = node;
        int log = regions.robot(culprit).index;
        if (isWhole(culprit, brokenMs, brokenMs + 1000)
            && regions.await(regions.node(node).squads().evidence(log, 1))
                instanceof EvidencePage.Events) {
          misled.add(node);
        }
      }
    }

    assertThat(misled).isEmpty();
  }

  /** Returns a time that all three had sealed. */
  private long loseTwoDisksWithAnEmission(boolean withOlderCopies) {
    finalizeFormat();
    long sealedMs = regions.intoNextWindow(0);
    regions.world.runFor(30_000);
    regions.machine("e-1").radio().jam();
    List<Machine> losers = machines("n1", "n2");
    List<Drive.Image> older = losers.stream().map(machine -> machine.disk().image()).toList();
    regions.intoNextWindow(9000);
    regions.machine("n3").crash();
    breakZoneAtOnce();
    for (Machine machine : losers) {
      machine.crash();
      if (withOlderCopies) {
        machine.disk().restoreBeside(Control.WITNESS_FOLDER, older.get(losers.indexOf(machine)));
      } else {
        machine.disk().wipeBeside(Control.WITNESS_FOLDER);
      }
    }
    NODES.forEach(node -> regions.machine(node).restart());
    return sealedMs;
  }

  private boolean isWhole(String robot, long fromMs, long toMs) {
    return regions.await(
            regions
                .node(reader)
                .awaitedLogs()
                .stateOf(regions.robot(robot).index, 1, Long.MAX_VALUE, fromMs, toMs))
        == AwaitedLogs.State.WHOLE;
  }

  @Test
  void afterAnOverride() {
    excuse(false);
    regions.machine("e-1").radio().jam();
    regions.intoNextWindow(9000);
    regions.machine("n3").crash();
    Drive.Image old = regions.machine("n2").disk().image();
    breakZoneAtOnce();

    machines("n1", "n2").forEach(Machine::crash);
    regions.machine("n2").disk().restoreBeside(Control.WITNESS_FOLDER, old);
    machines("n2", "n3").forEach(Machine::restart);
    regions.world.runFor(10_000);
    Stream.of("n2", "n3")
        .flatMap(node -> regions.node(node).groups().stream())
        .forEach(group -> group.overrideGate(_ -> {}));
    regions.world.runFor(30_000);

    assertThat(verdictAt(brokenMs).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAllGoBackToSnapshots(boolean witnessIsLate) {
    excuse(false);
    List<Drive.Image> old = NODES.stream().map(n -> regions.machine(n).disk().image()).toList();
    breakZone();

    if (witnessIsLate) {
      regions.machine("e-1").radio().jam();
    }
    for (String node : NODES) {
      regions.machine(node).crash();
      regions.machine(node).disk().restore(old.get(NODES.indexOf(node)));
      regions.machine(node).restart();
    }

    if (witnessIsLate) {
      regions.world.runFor(30_000);
      settle();
      assertThat(verdictAt(brokenMs).isAllClear()).isFalse();
    } else {
      assertThatItIsAwaited();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPowerCutThatLosesNothingLeavesItExcused(boolean losesOneDisk) {
    excuse(false);
    regions.machine(culprit).radio().jam();
    regions.world.runFor(10_000);

    NODES.forEach(node -> regions.machine(node).crash());
    if (losesOneDisk) {
      regions.machine("n1").disk().wipeBeside(Control.WITNESS_FOLDER);
    }
    long darkMs = regions.intoNextWindow(15_000);
    NODES.forEach(node -> regions.machine(node).restart());
    regions.world.runFor(30_000);

    assertThat(isInDoubt()).isFalse();
    assertThat(verdictAt(darkMs).isAllClear()).isTrue();
    assertThat(isWhole(culprit, 0, Mission.NO_END)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"restore,false", "restore,true", "take-over,false", "two disks,false"})
  void aNeighbourMarksWhatItClearedInACutBeforeTheLoss(String loss, boolean parks) {
    long linkedMs = excuseAtTheBorder(parks);
    List<Drive.Image> backups = backUp("east");
    regions.world.runFor(30_000);
    regions.awaitMirrored("east");
    regions.cutOff("east");
    regions.machine("n6").crash();
    breakZone();
    regions.world.runFor(15_000);
    reader = "n2";
    assertThat(verdictAt(brokenMs).isAllClear()).isTrue();

    switch (loss) {
      case "restore" -> restore(backups, "east");
      case "take-over" -> {
        regions.burn("n4", "n5", "n6");
        regions.takeOver("east", regions.node("n7"));
      }
      default -> {
        for (Machine machine : machines("n4", "n5")) {
          machine.crash();
          machine.disk().wipeBeside(Control.WITNESS_FOLDER);
        }
        machines("n4", "n5", "n6").forEach(Machine::restart);
      }
    }
    regions.world.network().heal();
    regions.world.runFor(15_000);

    assertThat(verdictAt(brokenMs).missing())
        .extracting(Missing::cause)
        .containsExactly(Missing.Cause.HISTORY_LOST);
    assertThat(verdictAt(brokenMs).shownEvidence()).isEqualTo(Evidence.LOST);
    assertThat(verdictAt(linkedMs).isAllClear()).isTrue();
    regions.world.runFor(30_000);
    assertThat(verdictAt(regions.world.wallMs() - 15_000).isAllClear()).isTrue();
  }

  @Test
  void aNeighbourThatHadYetToDecideAwaitsIt() {
    excuseAtTheBorder(false);
    regions.machine("w-2").radio().jam();
    regions.world.runFor(40_000);
    regions.cutOff("east");

    breakZoneAndRestore("east");
    regions.world.network().heal();
    regions.world.runFor(15_000);
    machines("n1", "n2", "n3").forEach(Machine::crash);
    machines("n1", "n2", "n3").forEach(Machine::restart);
    regions.machine("w-2").radio().up();
    regions.order("east", Restores.resume());
    regions.world.runFor(30_000);

    reader = "n2";
    assertThat(verdictAt(brokenMs).answer()).isEqualTo(Answer.UNKNOWN);
    regions.machine(culprit).radio().up();
    regions.world.runFor(30_000);
    assertThat(verdictAt(brokenMs).answer()).isEqualTo(Answer.VIOLATION);
  }

  /** Returns the time. */
  private long excuseAtTheBorder(boolean parks) {
    regions = ThreeRegions.withBorder();
    culprit = "e-2";
    zone = "border";
    reader = "n5";
    excuse(parks);
    regions.robot(culprit).jumpTo(Borderland.BORDER_M);
    return regions.world.wallMs();
  }

  private void finalizeFormat() {
    regions.order(
        regions.node(reader),
        (current, _) -> new Outcome(FormatSetting.forNewCluster(current), List.of()));
  }

  private void excuse(boolean parks) {
    finalizeFormat();
    regions.world.runFor(5000);
    if (parks) {
      regions.robot(culprit).park();
    } else {
      regions.order(
          regions.node(reader),
          (current, nowMs) ->
              new StandDownOrders(
                      List.of(culprit),
                      "",
                      MissionChanges.SOON,
                      agent -> Coverage.initial(current.mission(), agent))
                  .standDown(true, nowMs)
                  .applyTo(current, nowMs));
    }
    regions.world.runFor(30_000);
  }

  private void breakZoneAndRestore(String... restored) {
    List<Drive.Image> backups = backUp(restored);
    breakZone();
    restore(backups, restored);
  }

  private List<Machine> machinesOf(String... homes) {
    return Stream.of(homes)
        .flatMap(region -> ThreeRegions.machinesOf(region).stream())
        .map(regions.world::machine)
        .toList();
  }

  private List<Drive.Image> backUp(String... homes) {
    return machinesOf(homes).stream().map(machine -> machine.disk().image()).toList();
  }

  private void restore(List<Drive.Image> backups, String... restored) {
    List<Machine> all = machinesOf(restored);
    for (Machine machine : all) {
      machine.crash();
      machine.disk().restore(backups.get(all.indexOf(machine)));
    }
    Stream.of(restored).forEach(regions::restartAsRestored);
    regions.world.runFor(15_000);
  }

  /** The window before is lost too, and has no breach. */
  private void breakZone() {
    regions.intoNextWindow(0);
    breakZoneAtOnce();
  }

  private void breakZoneAtOnce() {
    brokenMs = regions.intoNextWindow(4000);
    emit();
  }

  private void emit() {
    regions.robot(culprit).emit(1000);
    regions.world.runFor(1000);
    assertThat(verdictAt(brokenMs).answer()).isEqualTo(Answer.VIOLATION);
    regions.machine(culprit).radio().jam();
  }

  private void assertThatItIsAwaited() {
    settle();
    assertThat(verdictAt(brokenMs).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(verdictAt(brokenMs).missing())
        .extracting(Missing::agent)
        .map(agent -> regions.node(reader).control().current().mission().agents().get(agent).name())
        .containsExactly(culprit);
    assertThat(verdictAt(regions.world.wallMs() - 15_000).isAllClear()).isTrue();

    regions.machine(culprit).radio().up();
    regions.world.runFor(30_000);
    assertThat(verdictAt(brokenMs).answer()).isNotEqualTo(Answer.CLEAR);
  }

  private void settle() {
    regions.machine("e-1").radio().up();
    regions.world.runFor(20_000);
    if (isInDoubt()) {
      regions.order(regions.node(reader), Restores.resume());
    }
    regions.world.runFor(30_000);
  }

  private boolean isInDoubt() {
    return Restores.doubtSinceMs(regions.node(reader).control().current()).isPresent();
  }

  private List<Machine> machines(String... nodes) {
    return Stream.of(nodes).map(regions::machine).toList();
  }

  private Verdict verdictAt(long timeMs) {
    return regions.place(regions.node(reader), 1, zone).floorEntry(timeMs).getValue();
  }
}
