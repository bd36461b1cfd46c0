package jigsaw.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import jigsaw.host.Loop;
import jigsaw.host.sim.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgentHearingTest {
  @ParameterizedTest
  @CsvSource({"0, 0, 3000", "8000, 0, 11000", "99000, 0, 33000", "0, 32, 500"})
  void agentsGetTheirTimeOnceTheNodeTakesCalls(long readingMs, long callsASecond, long heldMs) {
    World world = new World(1);
    Loop loop = world.addMachine().host().newLoop("control");
    CompletableFuture<Long> held =
        new AgentHearing(
                loop,
                () -> world.wallMs() >= World.START_MS + readingMs,
                () -> (world.wallMs() - World.START_MS) * callsASecond / 1000,
                () -> CompletableFuture.completedFuture(7L))
            .hold();

    world.runFor(heldMs - 200);
    assertThat(held).isNotDone();
    world.runFor(400);
    assertThat(held).isCompletedWithValue(7L);
  }
}
