package jigsaw.consensus;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Stands between MicroRaft and the {@link StateMachine}. Committed entries wait here until
 * MicroRaft's task is over, where an exception is not swallowed, and for as long as a restore is
 * still fetching the ledger. A snapshot is therefore a state plus the entries that wait.
 */
final class Applier implements io.microraft.statemachine.StateMachine {
  private static final int FORMAT = 1;

  private record Committed(long index, byte[] data) {}

  private final StateMachine machine;
  private final RaftTasks tasks;
  private final Runnable onInstall;
  private final ArrayDeque<Committed> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private long bytesSinceSnapshot;
  private Goal goal = Goal.NONE;

  /** The state of the restore that is not complete yet. */
  private byte @Nullable [] restoring;

  private long restoresAsked;
  private long restoresBegun;

  Applier(StateMachine machine, RaftTasks tasks, Runnable onInstall) {
    this.machine = machine;
    this.tasks = tasks;
    this.onInstall = onInstall;
  }

  boolean ready() {
    return restoring == null;
  }

  Goal goal() {
    return goal;
  }

  long waitingBytes() {
    return waitingBytes;
  }

  long bytesSinceSnapshot() {
    return bytesSinceSnapshot;
  }

  /** Passes on what has been committed or installed. */
  void deliver() {
    if (restoring != null && restoresBegun < restoresAsked) {
      restoresBegun = restoresAsked;
      long restore = restoresBegun;
      machine.restore(restoring, () -> tasks.execute(() -> complete(restore)));
    }
    while (ready() && !waiting.isEmpty()) {
      Committed next = waiting.remove();
      waitingBytes -= next.data.length;
      machine.apply(next.index, next.data);
    }
  }

  /** A snapshot taken during a restore adds nothing to the ledger. */
  void syncLedger(Runnable synced) {
    if (ready()) {
      machine.sync(synced);
    } else {
      synced.run();
    }
  }

  @Override
  public Object runOperation(long index, Object operation) {
    bytesSinceSnapshot += Entries.sizeOf(operation);
    if (operation instanceof byte[] data) {
      enqueue(new Committed(index, data));
    } else if (operation instanceof Goal proposed) {
      goal = goal.orNewer(proposed);
    }
    return true;
  }

  @Override
  public Object getNewTermOperation() {
    return Entries.Kind.NEW_TERM;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    bytesSinceSnapshot = 0;
    tasks.vital(
        () -> {
          byte[] state = restoring == null ? machine.snapshot() : restoring;
          ByteWriter head = new ByteWriter().u8(FORMAT);
          goal.write(head);
          head.list(waiting, (entry, out) -> out.varint(entry.index).blob(entry.data));
          cut(head.varint(state.length).toBytes(), chunks);
          cut(state, chunks);
        });
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    tasks.vital(
        () -> {
          onInstall.run();
          ByteWriter whole = new ByteWriter();
          chunks.forEach(chunk -> whole.raw((byte[]) chunk));
          ByteReader in = new ByteReader(whole.array(), 0, whole.size());
          in.version(FORMAT, "a snapshot");
          goal = Goal.read(in);
          waiting.clear();
          waitingBytes = 0;
          bytesSinceSnapshot = 0;
          in.list(from -> new Committed(from.varint(), from.blob())).forEach(this::enqueue);
          restoring = in.blob();
          restoresAsked++;
        });
  }

  private void enqueue(Committed entry) {
    waiting.add(entry);
    waitingBytes += entry.data.length;
  }

  private void complete(long restore) {
    if (restore == restoresAsked) {
      restoring = null;
    }
  }

  private static void cut(byte[] bytes, Consumer<Object> chunks) {
    for (int from = 0; from < bytes.length; from += Channel.CHUNK_BYTES) {
      int to = Math.min(bytes.length, from + Channel.CHUNK_BYTES);
      chunks.accept(Arrays.copyOfRange(bytes, from, to));
    }
  }
}
