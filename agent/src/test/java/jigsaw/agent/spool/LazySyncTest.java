package jigsaw.agent.spool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.agent.Rig;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

class LazySyncTest {
  private static final int WAITERS = 4000;

  private final World world = new World(1);
  private final Host host = world.addMachine().host();
  private final Loop loop = host.newLoop("agents");
  private int called;
  private int turns;

  @Test
  void aLongQueueOfRoutineBatchesTakesFewTurnsOfTheLoop() {
    Mission mission =
        new Mission(
            "trial",
            1,
            World.START_MS,
            Mission.NO_END,
            10_000,
            30,
            List.of(),
            List.of(),
            List.of());
    Spool spool = new Spool(host, loop, "spool", mission, List.of(), null, _ -> {}, _ -> {});
    loop.execute(
        () -> {
          spool.whenSynced(false, this::countTurns);
          for (int i = 0; i < WAITERS; i++) {
            spool.whenSynced(false, () -> called++);
          }
        });
    world.runFor(1000);

    assertThat(called).isEqualTo(WAITERS);
    assertThat(turns).isBetween(10, 100);
  }

  @Test
  void unhurriedBatchesOfManyAgentsShareFewSyncs() {
    Spool spool = spoolOfTwo();
    for (int ms = 0; ms < 1000; ms++) {
      loop.schedule(1000L * ms, () -> spool.whenSyncedUnhurried(() -> called++));
    }
    world.runFor(1050);

    assertThat(called).isEqualTo(1000);
    assertThat(spool.syncsBegun()).isBetween(20L, 26L);
  }

  @Test
  void aBatchWithLessTimeLeftDoesNotWaitAsLongAsThey() {
    Spool spool = spoolOfTwo();
    loop.execute(
        () -> {
          spool.whenSyncedUnhurried(() -> called++);
          spool.whenSynced(false, () -> called++);
        });
    world.runFor(20);

    assertThat(called).isEqualTo(2);
  }

  private Spool spoolOfTwo() {
    Mission one = Rig.mission("trial");
    AgentSpec other =
        new AgentSpec("other", "s", "r", null, 20, List.of(), 0, AgentSpec.UNLIMITED, -1, "");
    Mission two =
        new Mission(
            one.name(),
            1,
            one.startsMs(),
            one.endsMs(),
            one.windowMs(),
            30,
            List.of(one.agents().getFirst(), other),
            List.of(),
            one.rules());
    return new Spool(host, loop, "spool", two, List.of(0, 1), null, _ -> {}, _ -> {});
  }

  private void countTurns() {
    if (called < WAITERS) {
      turns++;
      loop.schedule(0, this::countTurns);
    }
  }
}
