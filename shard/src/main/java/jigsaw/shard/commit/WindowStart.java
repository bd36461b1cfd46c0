package jigsaw.shard.commit;

import jigsaw.consensus.Group;
import jigsaw.core.spec.Mission;
import jigsaw.shard.state.ShardHead;

/**
 * Gets a member ready to show the Violations that carry on into the next window. They name
 * thousands of blockers, so those are found in slices beforehand, and the leader packs the records
 * just before the start. None of this changes a record.
 */
public final class WindowStart {
  private static final int PLACES_PER_STEP = 4;

  /** Long enough to pack them, and so short that they seldom change afterwards. */
  private static final long PACKING_LEAD_MS = 10;

  private final Group group;
  private final Proposer proposer;
  private final ShardHead state;
  private boolean findingBlockers;

  public WindowStart(Group group, Proposer proposer, ShardHead state) {
    this.group = group;
    this.proposer = proposer;
    this.state = state;
  }

  /** Call it on the group's loop, at that interval. */
  public void prepare(long intervalMs) {
    Mission mission = state.config().rules().mission();
    long nowMs = group.loop().wallMs();
    long leftMs = mission.endOf(mission.windowOf(nowMs)) - nowMs - PACKING_LEAD_MS;
    if (leftMs < 3 * intervalMs && !findingBlockers) {
      findingBlockers = true;
      group.slices().repeat(this::findBlockers);
    }
    if (leftMs >= 0 && leftMs < intervalMs + PACKING_LEAD_MS) {
      group.loop().schedule(leftMs * 1000, this::pack);
    }
  }

  private boolean findBlockers() {
    Draft draft = proposer.draft();
    findingBlockers = draft != null && draft.prepare(PLACES_PER_STEP);
    return findingBlockers;
  }

  private void pack() {
    Draft draft = proposer.draft();
    if (draft != null) {
      draft.packForeseen();
    }
  }
}
