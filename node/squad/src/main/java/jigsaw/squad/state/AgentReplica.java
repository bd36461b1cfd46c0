package jigsaw.squad.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Missing;
import jigsaw.squad.ingest.Quota;
import jigsaw.squad.peer.Peer;
import jigsaw.squad.query.AgentProblem;
import jigsaw.store.EncodedBatch;
import org.jspecify.annotations.Nullable;

/** What this replica knows of one agent's logs, beyond what the store holds. */
public final class AgentReplica {
  /** How far a peer may trail and still count as a copy. */
  private static final int TRAILING_EVENTS = 1024;

  private static final int TRAILING_WINDOWS = 2;

  public final int index;
  public final SquadReplica squad;

  /** Stored here, and known to be synced on two machines. */
  public EntryRanges durable = EntryRanges.none();

  /** Stored here, not known to be durable, and waiting to be replicated from the disk. */
  public EntryRanges unconfirmed = EntryRanges.none();

  /** The version of its base in the store. */
  public long baseVersion;

  /** Batches of what was {@link #unconfirmed} that have no answer yet. */
  public int reconfirming;

  /** What each peer's present run says is durable there. Never a reason to acknowledge. */
  public final Map<Peer, EntryRanges> durableAt = new LinkedHashMap<>(4);

  /** Numbers known to have two accounts, with 0 for a marker. The lowest is always among them. */
  public final RangeSet disputes = new RangeSet();

  /** Whether two accounts have met here, so that stored content may have been superseded. */
  public boolean contested;

  /** Whether it has changed since its last summary. */
  private boolean changed;

  /** The peer that has sent those changes, and whether others have, or there are other changes. */
  private @Nullable Peer changedBy;

  private boolean newsToAll;

  public final Quota quota = new Quota();
  public long lastHeardMs;
  public final ClockOffset clockOffset = new ClockOffset();
  final Map<AgentProblem.Cause, AgentProblem> problems = new TreeMap<>();

  AgentReplica(int index, SquadReplica squad) {
    this.index = index;
    this.squad = squad;
    squad.hasUnconfirmed = true;
  }

  /** Its durable ranges have grown by what a peer sent, or by this replica's own stream if null. */
  public void noteGrowth(@Nullable Peer sender) {
    if (sender != null) {
      newsToAll |= changedBy != null && !changedBy.equals(sender);
      changedBy = sender;
    }
    if (!changed) {
      changed = true;
      squad.changed.add(this);
    }
  }

  /** Its durable ranges or disputes have changed in any other way. */
  public void noteChange() {
    noteGrowth(null);
    newsToAll = true;
  }

  /** Whether a change came neither from this replica's stream nor from that partner. */
  public boolean mayBeNewsTo(Peer partner) {
    return newsToAll || (changedBy != null && !changedBy.equals(partner));
  }

  public void forgetChanges() {
    changed = false;
    changedBy = null;
    newsToAll = false;
  }

  public void markUnconfirmed(EncodedBatch batch) {
    unconfirmed.of(batch.log()).add(batch.first(), batch.last());
    squad.hasUnconfirmed = true;
  }

  /**
   * Whether {@link #durable} has all that this replica could have confirmed before a restart. What
   * a learner once confirmed was handed over when it left.
   */
  public boolean isConfirmed() {
    return squad.isLearner() || (reconfirming == 0 && unconfirmed.isEmpty());
  }

  /** The latest problem of each cause, and a wrong digest for as long as it holds up sealing. */
  public List<AgentProblem> problemsAt(long wallMs) {
    List<AgentProblem> all = new ArrayList<>(problems.values());
    if (squad.fold != null && squad.fold.coverage(index).fault() == Missing.Cause.WRONG_DIGEST) {
      all.add(
          new AgentProblem(
              AgentProblem.Cause.WRONG_DIGEST,
              "its latest marker does not match its events",
              wallMs));
    }
    return all;
  }

  boolean isCurrentAt(Peer peer) {
    EntryRanges theirs = durableAt.get(peer);
    if (theirs == null) {
      return false;
    }
    EntryRanges lacking = durable.minus(theirs);
    return lacking.events().size() <= TRAILING_EVENTS
        && lacking.windows().size() <= TRAILING_WINDOWS;
  }
}
