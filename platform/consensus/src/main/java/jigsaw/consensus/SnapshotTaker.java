package jigsaw.consensus;

import java.util.function.Consumer;
import jigsaw.consensus.log.Chunks;
import jigsaw.host.Loop;
import jigsaw.host.Slices;
import org.jspecify.annotations.Nullable;

/**
 * Takes the state machine's images, in slices between which the loop commits and applies, so that
 * no commit waits for a whole one.
 */
final class SnapshotTaker {
  private final Loop loop;
  private final Slices slices;
  private final Loop worker;
  private StateMachine.@Nullable Image underWay;

  SnapshotTaker(Loop loop, Slices slices, Loop worker) {
    this.slices = slices;
    this.loop = loop;
    this.worker = worker;
  }

  boolean isBusy() {
    return underWay != null;
  }

  /** {@code taken} runs on the loop, unless this is abandoned first. */
  void take(StateMachine.Image image, Consumer<Chunks> taken) {
    underWay = image;
    slices.repeat(() -> image.equals(underWay) && advance(image, taken));
  }

  void abandon() {
    underWay = null;
  }

  private boolean advance(StateMachine.Image image, Consumer<Chunks> taken) {
    if (image.advance()) {
      return true;
    }
    worker.execute(
        () -> {
          Chunks state = Chunks.of(image.toBytes());
          loop.execute(
              () -> {
                if (image.equals(underWay)) {
                  underWay = null;
                  taken.accept(state);
                }
              });
        });
    return false;
  }
}
