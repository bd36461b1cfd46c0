package jigsaw.mission.control;

import java.util.function.Consumer;
import jigsaw.consensus.StateMachine;
import jigsaw.core.bytes.ByteReader;

/** The control group's state. Of two entries with one revision, the first counts. */
final class ControlMachine implements StateMachine {
  private final Consumer<Configuration> onCommitted;
  private Configuration committed;

  ControlMachine(Configuration first, Consumer<Configuration> onCommitted) {
    this.onCommitted = onCommitted;
    committed = first;
  }

  @Override
  public void apply(long index, byte[] entry) {
    take(entry);
  }

  @Override
  public Image snapshot() {
    return committed::changes;
  }

  @Override
  public void restore(byte[] snapshot, Runnable complete) {
    take(snapshot);
    complete.run();
  }

  private void take(byte[] changes) {
    committed = committed.orLater(new ByteReader(changes));
    onCommitted.accept(committed);
  }
}
