package jigsaw.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import jigsaw.consensus.Group;
import jigsaw.consensus.StateMachine;
import jigsaw.host.Disk;
import jigsaw.shard.ledger.Ledger;
import jigsaw.shard.state.ShardConfig;
import jigsaw.shard.state.ShardState;

/**
 * Does what a member's start from a copy of a shard's log would, and keeps nothing. The real start
 * then runs in code that is loaded and compiled.
 */
public final class TrialStart implements StateMachine {
  private final List<Consumer<ShardState>> steps = new ArrayList<>();

  /** Reads the log, which may change once this returns. */
  public TrialStart(Function<String, Disk> folders) {
    Group.replay(folders, ShardMember.groupName(0), this);
  }

  /** It blocks. {@code scratch} is a folder that nothing else reads. */
  public void run(ShardConfig origin, ShardConfig known, Disk scratch) {
    ShardState state = new ShardState(0, origin, () -> known, new Ledger(scratch).draft());
    steps.forEach(step -> step.accept(state));
    var _ = state.lendDecider().copy();
  }

  @Override
  public void apply(long index, byte[] entry) {
    steps.add(state -> state.apply(entry));
  }

  @Override
  public void restore(byte[] snapshot, Runnable complete) {
    steps.add(state -> state.restore(snapshot));
    complete.run();
  }

  @Override
  public Image snapshot() {
    throw new UnsupportedOperationException("a replay takes no snapshot");
  }
}
