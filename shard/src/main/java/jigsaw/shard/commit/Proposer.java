package jigsaw.shard.commit;

import java.util.function.Consumer;
import jigsaw.consensus.Group;
import jigsaw.consensus.log.Leader;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.schema.shard.CheckpointWanted;
import jigsaw.shard.state.Decision;
import jigsaw.shard.state.Protos;
import jigsaw.shard.state.ShardDecider;
import jigsaw.shard.state.ShardInput;
import jigsaw.shard.state.ShardState;
import jigsaw.shard.state.StateCopy;
import org.jspecify.annotations.Nullable;

/** The one way into a shard's log: it has a {@link Draft} decide each input, and proposes both. */
public final class Proposer {
  /**
   * A member that adopts records moves nothing to the archive, so its memory grows for this long.
   */
  private static final long CHECKPOINT_NANOS = 30_000_000_000L;

  private final Group group;
  private final ShardState state;
  private final Peers peers;
  private final Loop worker;
  private final String topic;
  private @Nullable Draft draft;
  private long draftTerm;
  private int drafts;
  private long checkpointSerial;
  private long nextAskNanos;

  public Proposer(int shard, Group group, ShardState state, Peers peers, Loop worker) {
    this.worker = worker;
    this.group = group;
    this.state = state;
    this.peers = peers;
    topic = "checkpoint/" + shard;
    nextAskNanos = group.loop().monotonicNanos();
    peers.listen(
        topic,
        group.loop(),
        (_, _, message) -> give(Protos.parse(CheckpointWanted.parser(), message)));
  }

  /**
   * {@code committed} gets true once the decision is applied here. After false it may still be, or
   * never.
   */
  public void propose(ShardInput input, Consumer<Boolean> committed) {
    if (!group.leading()) {
      group.loop().execute(() -> committed.accept(false));
      return;
    }
    Draft author = openDraft();
    Decision decision = author.decide(input);
    Decision.Id id = decision.id();
    group.propose(
        decision.toBytes(),
        appended -> {
          boolean applied =
              appended
                  && state.latest().draft() == id.draft()
                  && state.latest().serial() >= id.serial();
          if (!applied && author.equals(draft)) {
            dropDraft();
          }
          committed.accept(applied);
          // Not sooner: at a window's start this takes longer than the commit, which needs the
          // loop.
          group.loop().schedule(1, author::place);
        });
  }

  /** The present draft, if this member leads and has proposed something. */
  @Nullable Draft draft() {
    return draft;
  }

  public void dropDraft() {
    draft = null;
  }

  /** Call it now and then. */
  public void askForCheckpointIfAdopting() {
    long nowNanos = group.loop().monotonicNanos();
    int leader = group.leader();
    if (state.isAdopting() && nowNanos - nextAskNanos >= 0 && leader != Leader.NONE) {
      nextAskNanos = nowNanos + CHECKPOINT_NANOS;
      peers.send(
          leader,
          topic,
          CheckpointWanted.newBuilder().setSerial(state.latest().serial()).build().toByteArray());
    }
  }

  /** A member that has yet to reach the last checkpoint needs no other. */
  private void give(CheckpointWanted wanted) {
    if (group.leading() && wanted.getSerial() >= checkpointSerial) {
      checkpointSerial = state.latest().serial() + 1;
      propose(openDraft().checkpoint(), _ -> {});
    }
  }

  private Draft openDraft() {
    long term = group.status().term();
    // A leader finds its event requests and archive reads in its committed state, which must be
    // deciding.
    if (draft == null || draftTerm != term || state.isAdopting()) {
      draftTerm = term;
      StateCopy stateCopy = state.lendDecider();
      draft = new Draft(term << 32 | ++drafts, state, stateCopy, group.loop()::monotonicNanos);
      group.slices().repeat(() -> stateCopy.advance() || copyOnWorker(stateCopy));
    }
    return draft;
  }

  private boolean copyOnWorker(StateCopy stateCopy) {
    worker.execute(
        () -> {
          ShardDecider copy = stateCopy.copy();
          group.loop().execute(() -> state.repay(stateCopy, copy));
        });
    return false;
  }
}
