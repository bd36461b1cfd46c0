package jigsaw.consensus;

import io.microraft.impl.log.RaftLog;
import io.microraft.model.log.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.consensus.log.Chunks;
import jigsaw.consensus.log.Entries;
import jigsaw.consensus.log.Piece;
import jigsaw.consensus.log.RaftSnapshot;
import jigsaw.consensus.log.TargetMembers;
import jigsaw.consensus.timing.RaftTasks;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Stands between MicroRaft and the {@link StateMachine}. Committed entries wait here until
 * MicroRaft's task is over, where an exception is not swallowed, and for as long as a restore is
 * still fetching the ledger.
 *
 * <p>MicroRaft wants a snapshot at once, and a state takes long to encode. A snapshot is therefore
 * the last state that was captured, plus the entries since.
 */
final class Applier implements io.microraft.statemachine.StateMachine {
  private static final int FORMAT = 2;

  /** A backlog is applied in slices, or the others would take this member for dead meanwhile. */
  private static final long SLICE_NANOS = 2_000_000;

  private static final int SLICE_ENTRIES = 64;

  // A restart replays the entries since the capture, in cold code, so many bytes of them bring the
  // next forward. Between these bounds it waits until they outweigh its own cost.
  private static final long MIN_BYTES_BETWEEN_CAPTURES = 1 << 20;
  private static final long MAX_BYTES_BETWEEN_CAPTURES = 8 << 20;

  // Few bytes can be much work, so the time that they took to apply counts too, once it is several
  // times what a capture of that state takes.
  private static final long MIN_NANOS_BETWEEN_CAPTURES = 200_000_000;
  private static final long NANOS_PER_CAPTURED_BYTE = 200;

  /** A member whose machine has more than this to work off would be slow to begin leading. */
  private static final long MOST_BACKLOG_OF_A_CANDIDATE = 256 << 10;

  private static final long NO_INDEX = 0;

  private record Proposal(long index, byte[] data) {}

  private record Proposer(long index, Consumer<Boolean> told) {}

  /** The state after the first so many entries since the capture that is in use. */
  private record Capture(Chunks state, int entries, long bytes, long nanos) {}

  /** A snapshot's content. */
  private record Image(TargetMembers goal, byte[] joined, List<Proposal> since, byte[] state) {
    static Image read(List<?> chunks) {
      ByteWriter whole = new ByteWriter();
      chunks.forEach(chunk -> whole.raw((byte[]) chunk));
      ByteReader in = new ByteReader(whole.array(), 0, whole.size());
      int format = in.versionUpTo(FORMAT, "a snapshot");
      return new Image(
          TargetMembers.read(in),
          format == 1 ? new byte[0] : in.blob(),
          in.list(from -> new Proposal(from.varint(), from.blob())),
          in.blob());
    }
  }

  private final StateMachine machine;
  private final RaftMember.Parts parts;
  private final RaftTasks tasks;
  private final Runnable onInstall;
  private final SnapshotTaker captures;
  private final List<Proposal> appliedSinceCapture = new ArrayList<>();
  private final ArrayDeque<Proposal> waiting = new ArrayDeque<>();
  private Chunks captured;
  private @Nullable Capture unused;
  private long bytesSinceCapture;
  private long nanosSinceCapture;
  private long bytesSinceSnapshot;

  // Of the entries that the next snapshot will spare a restart.
  private long sparedBytes;
  private long sparedNanos;

  /** The replay at the start is not timed, or a capture would delay the first leader. */
  private final long replayedThroughIndex;

  /** The entry that the machine has been given and has yet to finish. */
  private long applyingIndex = NO_INDEX;

  private final ArrayDeque<Proposer> proposers = new ArrayDeque<>();
  private boolean delivering;
  private long waitingBytes;
  private boolean sliceScheduled;
  private boolean held;
  private TargetMembers goal = TargetMembers.NONE;

  /** The pieces so far of a large entry. */
  private ByteWriter joined = new ByteWriter();

  /** The state of the restore that is not complete yet. */
  private byte @Nullable [] restoring;

  private long restoresAsked;
  private long restoresBegun;

  /** The machine must be empty. */
  Applier(
      StateMachine machine,
      RaftMember.Parts parts,
      RaftTasks tasks,
      long replayedThroughIndex,
      Runnable onInstall) {
    this.replayedThroughIndex = replayedThroughIndex;
    this.machine = machine;
    this.parts = parts;
    this.tasks = tasks;
    this.onInstall = onInstall;
    captures = new SnapshotTaker(parts.loop(), parts.worker());
    captured = Chunks.of(machine.snapshot().toBytes());
  }

  /** See {@link Group#replay}. */
  static void replay(RaftSnapshot snapshot, List<LogEntry> entries, StateMachine machine) {
    ByteWriter joined = new ByteWriter();
    if (snapshot.index() > 0) {
      Image image = Image.read(snapshot.chunks());
      machine.restore(image.state, () -> {});
      image.since.forEach(entry -> machine.apply(entry.index, entry.data));
      joined.raw(image.joined);
    }
    for (LogEntry entry : entries) {
      if (entry.getOperation() instanceof byte[] data) {
        machine.apply(entry.getIndex(), data);
      } else if (entry.getOperation() instanceof Piece piece && completes(piece, joined)) {
        machine.apply(entry.getIndex(), joined.toBytes());
      }
    }
  }

  boolean ready() {
    return restoring == null;
  }

  /** Whether the machine has all that is known to be committed. */
  boolean caughtUp() {
    return ready() && waiting.isEmpty() && machine.backlogBytes() <= MOST_BACKLOG_OF_A_CANDIDATE;
  }

  /** How far the machine has come, of the entries through that index. */
  long appliedOf(long committedIndex) {
    if (applyingIndex != NO_INDEX) {
      return applyingIndex - 1;
    }
    return waiting.isEmpty() ? committedIndex : waiting.getFirst().index - 1;
  }

  /** Gives true once the machine has that committed entry, or false if this member stops first. */
  void whenApplied(long index, Consumer<Boolean> told) {
    proposers.add(new Proposer(index, told));
    tellProposers();
  }

  private void tellProposers() {
    while (!proposers.isEmpty() && proposers.getFirst().index <= appliedOf(Long.MAX_VALUE)) {
      proposers.remove().told.accept(true);
    }
  }

  TargetMembers goal() {
    return goal;
  }

  static TargetMembers goalIn(byte[] firstChunkOfSnapshot) {
    ByteReader in = new ByteReader(firstChunkOfSnapshot);
    in.versionUpTo(FORMAT, "a snapshot");
    return TargetMembers.read(in);
  }

  long waitingBytes() {
    return waitingBytes + machine.backlogBytes();
  }

  long bytesSinceSnapshot() {
    return bytesSinceSnapshot;
  }

  boolean wouldShortenReplay() {
    return sparedBytes > MIN_BYTES_BETWEEN_CAPTURES || sparedNanos > MIN_NANOS_BETWEEN_CAPTURES;
  }

  /** Passes on what has been committed or installed: all of it, or a slice and the rest later. */
  void deliver(boolean all) {
    if (restoring != null && restoresBegun < restoresAsked) {
      restoresBegun = restoresAsked;
      long restore = restoresBegun;
      machine.restore(restoring, () -> tasks.execute(() -> complete(restore)));
    }
    if (ready() && !held && !waiting.isEmpty() && (all || !sliceScheduled)) {
      delivering = true;
      applySlice(all);
      delivering = false;
      machine.afterEntries();
    }
    tellProposers();
  }

  private void applySlice(boolean all) {
    long startNanos = parts.loop().monotonicNanos();
    for (int applied = 1; !waiting.isEmpty() && applyingIndex == NO_INDEX; applied++) {
      long holdMicros = machine.holdMicros(waiting.getFirst().data);
      if (holdMicros > 0) {
        held = true;
        parts.loop().schedule(holdMicros, () -> tasks.runNow(() -> held = false));
        return;
      }
      applyNext();
      boolean spent =
          applied >= SLICE_ENTRIES || parts.loop().monotonicNanos() - startNanos > SLICE_NANOS;
      if (spent && !all && !waiting.isEmpty()) {
        sliceScheduled = true;
        // A timer and not a task: a loop may run all its tasks before it next reads a socket.
        parts.loop().schedule(1, () -> tasks.runNow(() -> sliceScheduled = false));
        return;
      }
    }
  }

  /** Captures the state a little ahead of the snapshot that is to hold it. */
  void captureIfDue(long entriesUntilSnapshot) {
    int entries = appliedSinceCapture.size();
    long bytes = bytesSinceCapture;
    long nanos = nanosSinceCapture;
    int period = parts.settings().entriesPerSnapshot();
    boolean due =
        (entriesUntilSnapshot <= period / 4 && entries > period / 2)
            || entries >= period
            || (entries >= RaftLog.getMaxLogEntryCountToKeepAfterSnapshot(period)
                && nanos
                    > Math.max(
                        MIN_NANOS_BETWEEN_CAPTURES, NANOS_PER_CAPTURED_BYTE * captured.sizeBytes()))
            || bytes
                > Math.clamp(
                    2L * captured.sizeBytes(),
                    MIN_BYTES_BETWEEN_CAPTURES,
                    MAX_BYTES_BETWEEN_CAPTURES);
    if (!due || !ready() || captures.isBusy() || unused != null) {
      return;
    }
    captures.take(machine, state -> unused = new Capture(state, entries, bytes, nanos));
  }

  /** The last index in the capture that snapshots do not hold yet, or 0. */
  long unusedCaptureIndex() {
    return unused == null ? 0 : appliedSinceCapture.get(unused.entries - 1).index;
  }

  /**
   * Lets snapshots hold the newest capture, if it goes no further than the index. Whoever adopts
   * such a snapshot can no longer rebuild that much of the ledger, so a second member must have
   * synced it already.
   */
  void useCaptureThrough(long index) {
    if (unused == null || unusedCaptureIndex() > index) {
      return;
    }
    captured = unused.state;
    appliedSinceCapture.subList(0, unused.entries).clear();
    bytesSinceCapture -= unused.bytes;
    nanosSinceCapture -= unused.nanos;
    sparedBytes += unused.bytes;
    sparedNanos += unused.nanos;
    unused = null;
  }

  void stop() {
    captures.abandon();
    proposers.forEach(proposer -> parts.loop().execute(() -> proposer.told.accept(false)));
    proposers.clear();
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
      enqueue(new Proposal(index, data));
    } else if (operation instanceof Piece piece) {
      join(index, piece);
    } else if (operation instanceof TargetMembers proposed) {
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
    sparedBytes = 0;
    sparedNanos = 0;
    tasks.vital(
        () -> {
          ByteWriter head = new ByteWriter().u8(FORMAT);
          goal.write(head);
          head.blob(joined.toBytes());
          head.list(
              Stream.concat(appliedSinceCapture.stream(), waiting.stream()).toList(),
              (entry, out) -> out.varint(entry.index).blob(entry.data));
          Chunks.of(head.varint(captured.sizeBytes()).toBytes()).parts().forEach(chunks);
          captured.parts().forEach(chunks);
        });
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    tasks.vital(
        () -> {
          onInstall.run();
          Image image = Image.read(chunks);
          goal = image.goal;
          joined = new ByteWriter().raw(image.joined);
          captures.abandon();
          unused = null;
          appliedSinceCapture.clear();
          bytesSinceCapture = 0;
          bytesSinceSnapshot = 0;
          nanosSinceCapture = 0;
          sparedBytes = 0;
          sparedNanos = 0;
          waiting.clear();
          waitingBytes = 0;
          image.since.forEach(this::enqueue);
          restoring = image.state;
          captured = Chunks.of(restoring);
          restoresAsked++;
        });
  }

  private void join(long index, Piece piece) {
    if (completes(piece, joined)) {
      enqueue(new Proposal(index, joined.toBytes()));
      joined = new ByteWriter();
    }
  }

  /** A leader may fail after some pieces. The next first piece then takes their place. */
  private static boolean completes(Piece piece, ByteWriter joined) {
    if (piece.offset() == 0) {
      joined.clear();
    }
    return piece.offset() == joined.size()
        && joined.raw(piece.bytes()).size() == piece.wholeBytes();
  }

  private void enqueue(Proposal entry) {
    waiting.add(entry);
    waitingBytes += entry.data.length;
  }

  private void applyNext() {
    Proposal next = waiting.remove();
    waitingBytes -= next.data.length;
    appliedSinceCapture.add(next);
    bytesSinceCapture += next.data.length;
    long startNanos = parts.loop().monotonicNanos();
    applyingIndex = next.index;
    machine.apply(next.index, next.data, this::onApplied);
    long nanos = parts.loop().monotonicNanos() - startNanos + machine.takeWorkNanos();
    if (next.index > replayedThroughIndex) {
      nanosSinceCapture += nanos;
    }
  }

  private void onApplied() {
    applyingIndex = NO_INDEX;
    if (!delivering) {
      // The entries that have waited are delivered after each of Raft's tasks.
      tasks.execute(() -> {});
    }
  }

  private void complete(long restore) {
    if (restore == restoresAsked) {
      restoring = null;
    }
  }
}
