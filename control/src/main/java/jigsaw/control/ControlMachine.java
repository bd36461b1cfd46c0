package jigsaw.control;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ConfigurationDelta;
import jigsaw.consensus.StateMachine;
import jigsaw.core.bytes.ByteReader;

/**
 * The control group's state. An entry counts only if it was worked out from the state before it.
 */
final class ControlMachine implements StateMachine {
  private final BiConsumer<Configuration, byte[]> onCommitted;
  private final IntConsumer onNewRun;
  private final Runnable onCommitsInDoubt;
  private final Configuration first;
  private volatile Configuration committed;

  /** {@code onCommitted} gets each state, and the delta that led to it. */
  ControlMachine(
      Configuration first,
      BiConsumer<Configuration, byte[]> onCommitted,
      IntConsumer onNewRun,
      Runnable onCommitsInDoubt) {
    this.onCommitsInDoubt = onCommitsInDoubt;
    this.onNewRun = onNewRun;
    this.onCommitted = onCommitted;
    this.first = first;
    committed = first;
  }

  /** Any thread may call this. */
  Configuration committed() {
    return committed;
  }

  @Override
  public void apply(long index, byte[] entry) {
    take(committed, entry);
  }

  @Override
  public Image snapshot() {
    Configuration captured = committed;
    return () -> ConfigurationDelta.between(first, captured);
  }

  @Override
  public void restore(byte[] snapshot, Runnable complete) {
    take(first, snapshot);
    complete.run();
  }

  @Override
  public void onNewRun(int node) {
    onNewRun.accept(node);
  }

  @Override
  public void onCommitsInDoubt() {
    onCommitsInDoubt.run();
  }

  private void take(Configuration base, byte[] delta) {
    committed = ConfigurationDelta.read(List.of(base), new ByteReader(delta)).orElse(base);
    onCommitted.accept(committed, delta);
  }
}
