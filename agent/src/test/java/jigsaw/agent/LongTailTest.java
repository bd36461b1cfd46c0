package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.agent.spool.Spool;
import jigsaw.agent.spool.WaitingLines;
import jigsaw.core.log.Event;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.sim.World;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An agent of 0.4.0 leaves all its waiting lines in its snapshot, however many. */
class LongTailTest {
  private static final int BYTES = 2 << 20;

  private final World world = new World(1);
  private final Host host = world.addMachine().host();
  private final Loop loop = host.newLoop("agent");

  @Test
  @ExpectedToFail(
      value = "recovery reads them all into memory",
      withExceptions = AssertionError.class)
  void aStartHoldsFewOfThemInMemory() {
    Spool first = open();
    Line line = Line.of(Event.position(World.START_MS, LineRig.LAT, LineRig.LON));
    while (linesOf(first).tailBytes() < BYTES) {
      linesOf(first).add(new Waiting.Said(line, false, 0, 0).encode());
    }
    loop.execute(() -> first.close(() -> {}, () -> {}));
    world.runFor(5000);
    WaitingLines recovered = linesOf(open());
    if (recovered.endPosition() < BYTES) {
      throw new IllegalStateException("the lines were not stored");
    }

    assertThat(recovered.tailBytes()).isLessThan(BYTES / 2);
  }

  private Spool open() {
    return new Spool(host, loop, "spool", Rig.MISSION, List.of(0), true, _ -> {});
  }

  private static WaitingLines linesOf(Spool spool) {
    return spool.logs().getFirst().staging().waiting();
  }
}
