package jigsaw.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import jigsaw.consensus.log.Leader;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 0 is busy, and node 1 hears it spoken for. */
class KeepAliveTest {
  private static final int BEAT_MS = 30;

  private final World world = new World(1);
  private final KeepAlive busy = open();
  private final KeepAlive other = open();
  private long heardMs;
  private long blockedFromMs = Long.MAX_VALUE;

  @BeforeEach
  void start() {
    busy.start(_ -> {}, () -> false, this::diskNanos);
    other.start(_ -> heardMs = world.wallMs(), () -> false, () -> 0);
  }

  @ParameterizedTest
  @CsvSource({"0, 2000", "1, 4000", "2, 8000", "9, 16000"})
  void eachChangeOfLeaderGivesABusyLoopMoreTime(int changes, long spokenForMs) {
    changeLeader(changes);
    assertSpokenFor(spokenForMs, () -> world.runFor(20_000));
  }

  @Test
  void aLeaderThatLastsEndsThat() {
    changeLeader(3);
    tick(0, false, 31_000);
    assertSpokenFor(2000, () -> world.runFor(20_000));
  }

  @Test
  void aSyncThatHangsGetsNoMoreTime() {
    changeLeader(3);
    assertSpokenFor(2000, () -> tick(0, true, 20_000));
  }

  @ParameterizedTest
  @CsvSource({"0", "1500"})
  void norDoesALoopThatAWriteBlocks(long afterSyncingMs) {
    changeLeader(3);
    blockedFromMs = world.wallMs() + afterSyncingMs;
    assertSpokenFor(
        2000,
        () -> {
          tick(0, true, afterSyncingMs);
          world.runFor(20_000);
        });
  }

  private long diskNanos() {
    return Math.max(0, world.wallMs() - blockedFromMs) * 1_000_000;
  }

  private void changeLeader(int times) {
    for (int spell = 0; spell <= times; spell++) {
      tick(Leader.NONE, false, 100);
      tick(spell % 3, false, 2000);
    }
  }

  private void tick(int leader, boolean syncing, long forMs) {
    for (long ms = 0; ms < forMs; ms += BEAT_MS) {
      busy.ticked(List.of(1), leader, syncing, 0);
      world.runFor(BEAT_MS);
    }
  }

  private void assertSpokenFor(long ms, Runnable stall) {
    long fromMs = world.wallMs();
    stall.run();
    assertThat(heardMs - fromMs).isCloseTo(ms, within(150L));
  }

  private KeepAlive open() {
    SimHost host = world.addMachine().boot(_ -> {}).host();
    return new KeepAlive(host.peers(), "alive", host.newLoop("alive"), BEAT_MS);
  }
}
