package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.host.Disk;
import jigsaw.host.sim.Machine;
import org.junit.jupiter.api.Test;

class OldDamageTest {
  private final SimulatedOperations cluster = new SimulatedOperations(1);

  @Test
  void aNodeThatIsUpToDateCanRefillTheOtherTwoThoughItsOldestSegmentWasDamaged() {
    Machine machine = cluster.world.machine(2);
    cluster.storeSettings = new StoreSettings(256, 3_600_000_000L);
    machine.restart();
    cluster.world.runFor(60_000);
    cluster.robots.crash();
    cluster.world.runFor(60_000);
    Disk disk = machine.host().disk("stripe-0");
    List<String> segments =
        disk.list().stream()
            .filter(name -> name.startsWith("segment"))
            .sorted(
                Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .toList();
    assertThat(segments).hasSizeGreaterThan(80);
    segments
        .subList(0, 5)
        .forEach(
            name ->
                disk.replace(name, new byte[Objects.requireNonNull(disk.readAll(name)).length]));

    machine.restart();
    awaitUpToDate(2);
    for (int other = 0; other < 2; other++) {
      cluster.world.machine(other).crash();
      cluster.world.machine(other).disk().wipe();
      cluster.world.machine(other).restart();
    }
    awaitUpToDate(0);

    for (int agent = 0; agent < cluster.mission.agents().size(); agent++) {
      assertThat(cluster.acknowledgedOf(agent).minus(cluster.stored(0, agent)))
          .isEqualTo(new RangeSet());
    }
  }

  private void awaitUpToDate(int node) {
    for (int left = 300;
        !cluster.await(cluster.node(node).checkCopies()).lacks().isEmpty();
        left--) {
      assertThat(left).isPositive();
      cluster.world.runFor(100);
    }
  }
}
