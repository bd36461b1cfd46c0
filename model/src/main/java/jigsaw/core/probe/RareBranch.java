package jigsaw.core.probe;

/**
 * Probes on branches that few runs take. A sweep of the simulation lists those that none of its
 * seeds reached, since its passing says nothing of them.
 */
@SuppressWarnings("ImmutableEnumChecker") // Nothing that a node does depends on the flag.
public enum RareBranch {
  GATE_OPENS_ON_POSSIBLE_LOSS,
  GATE_IS_OVERRIDDEN,
  RAFT_STATE_IS_DAMAGED,
  LEADER_YIELDS_TO_NARROW_LINKS,
  NEW_HISTORY_BEGINS,
  LEDGER_IS_OF_ANOTHER_HISTORY,
  LEADER_FINDS_LEDGER_DAMAGED,
  LEADER_YIELDS_TO_SLOW_ARCHIVE,
  LEADER_YIELDS_TO_SLOW_LEDGER,
  MEMBER_ADOPTS_RECORDS,
  SHARD_HAS_LOST_REPORTS,
  OUTBOX_OVERFLOWS,
  CHECKPOINT_IS_UNUSABLE,
  SQUAD_IS_FOLDED_ANEW,
  READ_FINDS_EVIDENCE_DAMAGED,
  REPAIR_TAKES_STORED_BLOCKS,
  JOURNAL_IS_DAMAGED,
  INDEX_IS_DAMAGED,
  LOOKBACK_IS_OVERTAKEN,
  LOOKBACK_MEETS_EXPIRED_EVENTS,
  THEFT_PUTS_DOUBT_BACK,
  CROWD_IS_BLIND_AT_ONCE,
  SPELLS_ARE_JOINED,
  LIFT_REACHES_THE_ARCHIVE,
  ARCHIVE_IS_RECALLED,
  FORESEEN_PROOF_IS_RETRACTED,
  FENCE_HOLDS_AN_OFFENDER_BACK;

  private volatile boolean reached;

  public void reached() {
    reached = true;
  }

  /** Whether any thread of this process has come here. */
  public boolean wasReached() {
    return reached;
  }
}
