package jigsaw.consensus.timing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import jigsaw.core.bytes.MalformedException;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;

class RaftTasksTest {
  /** Whoever delivers a peer's message drops that exception, and the member would hang. */
  @Test
  void anEntryThatCannotBeAppliedIsNotTakenForABadMessage() {
    RaftTasks tasks =
        new RaftTasks(new World(1).addMachine().host().newLoop("raft"), 50, new Random(1));
    tasks.afterEach(
        () -> {
          throw new MalformedException("a bad entry");
        });

    assertThatThrownBy(() -> tasks.runNow(() -> {}))
        .isInstanceOf(IllegalStateException.class)
        .hasRootCauseMessage("a bad entry");
  }
}
