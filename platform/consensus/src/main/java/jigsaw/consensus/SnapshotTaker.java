package jigsaw.consensus;

import java.util.function.Consumer;
import jigsaw.consensus.log.Chunks;
import jigsaw.host.Loop;

/** Takes the state machine's images and encodes them on a worker, so that no commit waits. */
final class SnapshotTaker {
  private final Loop loop;
  private final Loop worker;
  private long latest;
  private boolean busy;

  SnapshotTaker(Loop loop, Loop worker) {
    this.loop = loop;
    this.worker = worker;
  }

  boolean isBusy() {
    return busy;
  }

  /** {@code taken} runs on the loop, unless this is abandoned first. */
  void take(StateMachine machine, Consumer<Chunks> taken) {
    long number = ++latest;
    busy = true;
    machine.snapshotSoon(image -> worker.execute(() -> encode(number, image, taken)));
  }

  void abandon() {
    latest++;
    busy = false;
  }

  private void encode(long number, StateMachine.Image image, Consumer<Chunks> taken) {
    Chunks state = Chunks.of(image.toBytes());
    loop.execute(
        () -> {
          if (number == latest) {
            busy = false;
            taken.accept(state);
          }
        });
  }
}
