package jigsaw.agent.spool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

  private void countTurns() {
    if (called < WAITERS) {
      turns++;
      loop.schedule(0, this::countTurns);
    }
  }
}
