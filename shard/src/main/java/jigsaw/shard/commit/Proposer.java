package jigsaw.shard.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import jigsaw.consensus.Group;
import jigsaw.consensus.log.Leader;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.schema.shard.CheckpointWanted;
import jigsaw.shard.state.Decision;
import jigsaw.shard.state.Pace;
import jigsaw.shard.state.Protos;
import jigsaw.shard.state.ShardHead;
import jigsaw.shard.state.ShardInput;
import jigsaw.shard.state.StateCopy;
import jigsaw.shard.state.StateLoop;
import org.jspecify.annotations.Nullable;

/** The one way into a shard's log: it has a {@link Draft} decide each input, and proposes both. */
public final class Proposer {
  /**
   * A member that adopts records moves nothing to the archive, so its memory grows for this long.
   */
  private static final long CHECKPOINT_NANOS = 30_000_000_000L;

  /** Routine work waits beyond these, so that an urgent entry finds little ahead of it. */
  private static final int MOST_UNCOMMITTED = 128;

  private static final long MOST_UNCOMMITTED_BYTES = 1 << 20;

  /** Beyond this, a member's own state is too far behind for more routine work. */
  private static final long MOST_BACKLOG_BYTES = 4 << 20;

  /** A decision that has yet to commit, and what waits for that. */
  private record Uncommitted(
      Decision.Id id, byte[] entry, Consumer<Boolean> committed, List<Runnable> then) {}

  private final Group group;
  private final ShardHead head;
  private final StateLoop stateLoop;
  private final Peers peers;
  private final String topic;
  private final BooleanSupplier nodeIsBehind;
  private final Runnable onDraftChange;
  private final Pace pace = new Pace();
  private final Deque<Uncommitted> uncommitted = new ArrayDeque<>();
  private final List<Uncommitted> unsent = new ArrayList<>();
  private @Nullable Draft draft;
  private long uncommittedBytes;
  private boolean borrowing;
  private long draftTerm;
  private int drafts;
  private long checkpointSerial;
  private long nextAskNanos;

  /** {@code onDraftChange} runs when {@link #hasDraft} has changed. */
  public Proposer(
      int shard,
      Group group,
      ShardHead head,
      StateLoop stateLoop,
      Peers peers,
      BooleanSupplier nodeIsBehind,
      Runnable onDraftChange) {
    this.group = group;
    this.head = head;
    this.stateLoop = stateLoop;
    this.peers = peers;
    this.nodeIsBehind = nodeIsBehind;
    this.onDraftChange = onDraftChange;
    topic = "checkpoint/" + shard;
    nextAskNanos = group.loop().monotonicNanos();
    peers.listen(
        topic,
        group.loop(),
        (_, _, message) -> give(Protos.parse(CheckpointWanted.parser(), message)));
  }

  /** Has a draft while this member leads, and none otherwise. A new one takes a moment. */
  public void followRole() {
    long term = group.status().term();
    if (!group.leading() || draftTerm != term) {
      dropDraft();
    }
    if (group.leading() && draft == null && !borrowing) {
      borrowing = true;
      stateLoop.lendDecider(group.slices(), lent -> openDraft(term, lent));
    }
  }

  private void openDraft(long term, StateCopy lent) {
    borrowing = false;
    if (head.isBehindFormer() && head.latest().equals(lent.head().latest())) {
      head.follow(lent.head(), List.of());
    }
    // A proposal of an earlier draft may have committed meanwhile.
    if (group.leading()
        && group.status().term() == term
        && head.latest().equals(lent.head().latest())) {
      draftTerm = term;
      Loop loop = group.loop();
      draft = new Draft(term << 32 | ++drafts, lent, pace, loop::monotonicNanos, loop::worked);
    }
    onDraftChange.run();
  }

  /** Whether this member leads, and can decide. */
  public boolean hasDraft() {
    return draft != null && group.leading();
  }

  /** For a {@link Leadership}, which must end when this draft does. */
  LeaderState leaderState() {
    return new LeaderState(Objects.requireNonNull(draft), head, pace, nodeIsBehind);
  }

  public void dropDraft() {
    if (draft != null) {
      draft = null;
      uncommitted.clear();
      uncommittedBytes = 0;
      unsent.forEach(decision -> group.loop().execute(() -> decision.committed.accept(false)));
      unsent.clear();
      onDraftChange.run();
    }
  }

  /**
   * Decides the input and proposes it, after all that is {@linkplain #hold held}. {@code committed}
   * gets true once the decision is committed. After false it may still be, or never.
   */
  public void propose(ShardInput input, Consumer<Boolean> committed) {
    hold(input, committed);
    send();
  }

  /**
   * Decides the input now, and leaves proposing it to {@link #send}. Routine work can so be decided
   * in steps that are too short to delay a Violation, and still cost one message and one sync.
   *
   * @return whether it has given a record that somebody waits for
   */
  boolean hold(ShardInput input, Consumer<Boolean> committed) {
    if (draft == null || !group.leading()) {
      group.loop().execute(() -> committed.accept(false));
      return false;
    }
    Decision decision = draft.decide(input);
    Uncommitted next =
        new Uncommitted(decision.id(), decision.toBytes(), committed, new ArrayList<>(0));
    uncommitted.add(next);
    uncommittedBytes += next.entry.length;
    unsent.add(next);
    return decision.showsBreach();
  }

  void send() {
    Draft author = draft;
    if (author != null) {
      unsent.forEach(
          next -> group.propose(next.entry, appended -> onOutcome(author, next, appended)));
      unsent.clear();
    }
  }

  private void onOutcome(Draft author, Uncommitted decision, boolean appended) {
    boolean applied =
        appended
            && head.latest().draft() == decision.id.draft()
            && head.latest().serial() >= decision.id.serial();
    if (author.equals(draft) && applied) {
      uncommitted.remove(decision);
      uncommittedBytes -= decision.entry.length;
      decision.then.forEach(Runnable::run);
    } else if (author.equals(draft)) {
      dropDraft();
    }
    decision.committed.accept(applied);
    if (author.equals(draft) && uncommitted.isEmpty()) {
      // Not sooner: at a window's start this takes longer than the commit, which needs the loop.
      group.loop().schedule(1, author::place);
    }
  }

  /**
   * Runs each task once all that the present draft has decided by then is committed. So what was
   * read from the draft may leave this member. Once that draft is dropped it runs no more, not even
   * under a later draft: a read from disk may end that late, and still hold the old one.
   */
  Executor onceCommitted() {
    Draft author = Objects.requireNonNull(draft);
    return task -> {
      if (!author.equals(draft)) {
        return;
      }
      if (uncommitted.isEmpty()) {
        task.run();
      } else {
        uncommitted.getLast().then.add(task);
      }
    };
  }

  /** The same on the state's loop, where the ledger then has the draft's pages and records. */
  Executor onceStored() {
    Executor committed = onceCommitted();
    return task -> committed.execute(() -> stateLoop.execute(task));
  }

  /** Whether routine work may go on, or must wait for commits or for this member's own state. */
  boolean hasRoom() {
    return uncommitted.size() < MOST_UNCOMMITTED
        && uncommittedBytes < MOST_UNCOMMITTED_BYTES
        && stateLoop.backlogBytes() <= MOST_BACKLOG_BYTES;
  }

  /** Call it now and then, while this member adopts records. */
  public void askForCheckpoint() {
    long nowNanos = group.loop().monotonicNanos();
    int leader = group.leader();
    if (nowNanos - nextAskNanos >= 0 && leader != Leader.NONE) {
      nextAskNanos = nowNanos + CHECKPOINT_NANOS;
      peers.send(
          leader,
          topic,
          CheckpointWanted.newBuilder().setSerial(head.latest().serial()).build().toByteArray());
    }
  }

  /** A member that has yet to reach the last checkpoint needs no other. */
  private void give(CheckpointWanted wanted) {
    if (draft != null && wanted.getSerial() >= checkpointSerial) {
      checkpointSerial = head.latest().serial() + 1;
      propose(draft.checkpoint(), _ -> {});
    }
  }
}
