package jigsaw.regions.growth;

import java.util.List;
import jigsaw.consensus.Group;
import jigsaw.consensus.StateMachine;
import jigsaw.host.Host;
import jigsaw.host.Peers;
import jigsaw.wire.GroupSettings;

/**
 * A Raft group of a new region's nodes that decides nothing. Its gate and its election load the
 * code that those of the real groups will be waiting for.
 */
final class TrialGroup implements StateMachine {
  private TrialGroup() {}

  static Group start(Host host, Peers peers, List<Integer> members) {
    Group group = Group.open(host, peers, "trial", members, GroupSettings.DEFAULT.unhurried());
    group.start(new TrialGroup());
    return group;
  }

  @Override
  public void apply(long index, byte[] entry) {}

  @Override
  public Image snapshot() {
    return () -> new byte[0];
  }

  @Override
  public void restore(byte[] snapshot, Runnable complete) {
    complete.run();
  }
}
