package jigsaw.shard.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import jigsaw.api.feed.FeedBlock;
import jigsaw.core.bytes.DeferredWriter;
import jigsaw.host.Loop;
import jigsaw.host.Slices;
import jigsaw.schema.shard.StoredDecision;
import org.jspecify.annotations.Nullable;

/**
 * The thread that owns a member's {@link ShardState}, so that deciding again, writing the ledger,
 * queries and snapshots hold up no commit. Call it on the Raft loop. Tasks run in the order of the
 * calls, so each sees all entries that were committed before it was given.
 */
public final class StateLoop implements Executor {
  /**
   * Nobody waits for an ordinary entry here, and several together cost one wake-up and find the
   * processor's caches warm. It is less than an election takes, so a new leader has none left.
   */
  private static final long LINGER_MICROS = 100_000;

  private static final int ENOUGH_BYTES = 64 << 10;

  private final Loop raftLoop;
  private final Loop loop;
  private final Slices slices;
  private final ShardState state;
  private final AtomicLong backlogBytes = new AtomicLong();
  private final AtomicLong workNanos = new AtomicLong();

  // The Raft loop owns these.
  private List<byte[]> lingering = new ArrayList<>();
  private int lingeringBytes;
  private Loop.Timer passing = () -> {};

  // The entry that was read last, so that holding it and following it share that work.
  private byte[] lastEntry = {};
  private @Nullable StoredDecision lastBatch;

  /** The tasks that wait while the decider is lent out. The state's loop owns them. */
  private final Deque<Runnable> waiting = new ArrayDeque<>();

  public StateLoop(Loop raftLoop, Loop loop, ShardState state) {
    this.raftLoop = raftLoop;
    this.loop = loop;
    this.state = state;
    slices = new Slices(loop);
  }

  /** Has the state apply a committed entry, soon. */
  public void append(byte[] entry) {
    lingering.add(entry);
    lingeringBytes += entry.length;
    backlogBytes.addAndGet(entry.length);
    if (lingeringBytes >= ENOUGH_BYTES) {
      passOn();
    } else if (lingering.size() == 1) {
      passing = raftLoop.schedule(LINGER_MICROS, this::passOn);
    }
  }

  @Override
  public void execute(Runnable task) {
    passOn();
    inTurn(task);
  }

  /**
   * Takes a committed entry, and runs {@code applied} once the head has followed it. An entry that
   * is not a batch goes to the state first, and then {@code shown} runs too.
   */
  public void follow(ShardHead head, byte[] entry, Runnable shown, Runnable applied) {
    StoredDecision stored = batchIn(entry, head);
    if (stored != null) {
      if (head.follow(stored)) {
        append(entry);
      }
      applied.run();
      return;
    }
    execute(
        () -> {
          List<FeedBlock> gained = state.apply(entry);
          ShardHead.Copy next = state.head();
          raftLoop.execute(
              () -> {
                head.follow(next, gained);
                shown.run();
                applied.run();
              });
        });
  }

  /** See {@link WindowStarts#holdMicros}. */
  public long holdMicros(ShardHead head, WindowStarts starts, byte[] entry) {
    StoredDecision stored = batchIn(entry, head);
    return stored == null ? 0 : starts.holdMicros(stored.getTimeMs());
  }

  @SuppressWarnings("ReferenceEquality") // Raft gives the same array for both steps.
  private @Nullable StoredDecision batchIn(byte[] entry, ShardHead head) {
    if (!head.hasDecisions()) {
      return null;
    }
    if (entry != lastEntry) {
      StoredDecision stored = Decision.parse(entry);
      lastEntry = entry;
      lastBatch = stored.hasBatch() ? stored : null;
    }
    return lastBatch;
  }

  /** Encodes the state in slices. {@code taken} runs on the state's loop. */
  public void snapshot(Consumer<DeferredWriter> taken) {
    execute(
        () -> {
          DeferredWriter out = state.snapshot();
          slices.repeat(
              () -> {
                boolean more = out.advance();
                if (!more) {
                  taken.accept(out);
                }
                return more;
              });
        });
  }

  /** Replaces the state, and then the head. {@code restored} runs on the state's loop. */
  public void restore(byte[] snapshot, ShardHead head, Runnable restored) {
    execute(
        () -> {
          state.restore(snapshot);
          ShardHead.Copy next = state.head();
          raftLoop.execute(() -> head.restore(next));
          restored.run();
        });
  }

  /** See {@link Slices#repeat}. Call it from a task. Entries are applied between the steps. */
  public Slices slices() {
    return slices;
  }

  /** The bytes of the entries that the state has yet to apply. */
  public long backlogBytes() {
    return backlogBytes.get();
  }

  /** How long entries have taken since the last call. */
  public long takeWorkNanos() {
    return workNanos.getAndSet(0);
  }

  /**
   * Gives the state's own decider to the Raft loop, so that a new leader decides at once. The state
   * rests until it has a copy, which {@code raftSlices} encode while that decider goes on.
   */
  public void lendDecider(Slices raftSlices, Consumer<StateCopy> lent) {
    execute(
        () -> {
          StateCopy copy = state.lendDecider();
          BooleanSupplier encode = () -> copy.advance() || repay(copy);
          raftLoop.execute(
              () -> {
                lent.accept(copy);
                raftSlices.repeat(encode);
              });
        });
  }

  private boolean repay(StateCopy encoded) {
    loop.execute(
        () -> {
          state.repay(encoded);
          runWaiting();
        });
    return false;
  }

  private void passOn() {
    if (!lingering.isEmpty()) {
      List<byte[]> entries = lingering;
      lingering = new ArrayList<>();
      lingeringBytes = 0;
      passing.cancel();
      inTurn(() -> entries.forEach(this::apply));
    }
  }

  private void apply(byte[] entry) {
    long startNanos = loop.monotonicNanos();
    state.apply(entry);
    workNanos.addAndGet(loop.monotonicNanos() - startNanos);
    backlogBytes.addAndGet(-entry.length);
  }

  private void inTurn(Runnable task) {
    loop.execute(
        () -> {
          waiting.add(task);
          runWaiting();
        });
  }

  private void runWaiting() {
    while (state.isDeciderAtHand() && !waiting.isEmpty()) {
      waiting.remove().run();
    }
  }
}
