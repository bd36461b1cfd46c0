package jigsaw.evidence.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Missing;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.query.AgentProblem;
import jigsaw.evidence.query.AgentStatus;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.summary.SquadFold;
import org.jspecify.annotations.Nullable;

/** What this replica knows of one agent's logs, beyond what the store holds. */
public final class AgentReplica {
  /** How far a peer may trail and still count as a copy. */
  private static final int TRAILING_EVENTS = 1024;

  private static final int TRAILING_WINDOWS = 2;

  public final int index;
  public final SquadReplica squad;

  private EntryRanges durable = EntryRanges.none();

  /** Stored here, not known to be durable, and waiting to be replicated from the disk. */
  private EntryRanges unconfirmed = EntryRanges.none();

  private long baseVersion;

  /** Batches of what was {@link #unconfirmed} that have no answer yet. */
  private int reconfirming;

  /** What each peer's present run says is durable there. Never a reason to acknowledge. */
  public final Map<Peer, EntryRanges> durableAt = new LinkedHashMap<>(4);

  /** The peers that were too far behind to count as a copy when they last said so. */
  private final List<Peer> trailing = new ArrayList<>(0);

  /** Numbers known to have two accounts, with 0 for a marker. The lowest is always among them. */
  public final RangeSet disputes = new RangeSet();

  private boolean contested;

  /** Whether it has changed since its last summary. */
  private boolean changed;

  /** The peer that has sent those changes, and whether others have, or there are other changes. */
  private @Nullable Peer changedBy;

  private boolean newsToAll;

  public final Quota quota = new Quota();
  private long lastHeardMs;
  private int protocol;
  public final ClockOffset clockOffset = new ClockOffset();
  final Map<AgentProblem.Cause, AgentProblem> problems = new TreeMap<>();

  /**
   * Takes what a checkpoint or the journal says was durable. All else that the store holds is
   * unconfirmed.
   */
  AgentReplica(int index, SquadReplica squad, EntryRanges durable, StoredLogs logs) {
    this.index = index;
    this.squad = squad;
    this.durable = logs.store().takeNotedAsDurable(index);
    this.durable.addAll(durable);
    followStore(logs);
    unconfirmed = logs.held(index).minus(this.durable);
  }

  /** Stored here, and known to be synced on two machines. Only settling a batch may add to it. */
  public EntryRanges durable() {
    return durable;
  }

  /**
   * What the store no longer holds is not durable here, and what has expired needs nothing more.
   */
  public void followStore(StoredLogs logs) {
    durable = durable.sharedWith(logs.held(index));
    durable.addAll(
        new EntryRanges(logs.expired(index, LogKind.EVENTS), logs.expired(index, LogKind.MARKERS)));
    baseVersion = logs.store().expiry().version(index);
  }

  public void lose(EntryRanges damaged) {
    durable = durable.minus(damaged);
    noteChange();
  }

  public PeerMessage.Summary summary() {
    return new PeerMessage.Summary(index, durable, disputes, baseVersion);
  }

  /** The version of its base in the store. */
  public long baseVersion() {
    return baseVersion;
  }

  /** Whether two accounts have met here, so that stored content may have been superseded. */
  public boolean isContested() {
    return contested;
  }

  public void contest() {
    contested = true;
  }

  public void heardAt(long wallMs) {
    lastHeardMs = wallMs;
  }

  /** Its durable ranges have grown by what a peer sent, or by this replica's own stream if null. */
  public void noteGrowth(@Nullable Peer sender) {
    if (sender != null) {
      newsToAll |= changedBy != null && !changedBy.equals(sender);
      changedBy = sender;
    }
    if (!changed) {
      changed = true;
      squad.noteChanged(this);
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

  void forgetChanges() {
    changed = false;
    changedBy = null;
    newsToAll = false;
  }

  public void markUnconfirmed(EncodedBatch batch) {
    unconfirmed.of(batch.log()).add(batch.first(), batch.last());
    squad.noteUnconfirmed();
  }

  public boolean hasUnconfirmed() {
    return !unconfirmed.isEmpty();
  }

  /**
   * The unconfirmed entries, of which the first range is held and not durable. Only that is
   * checked, since a log may have thousands. Do not change the set.
   */
  public RangeSet unconfirmed(LogKind log, RangeSet held) {
    RangeSet numbers = unconfirmed.of(log);
    while (!numbers.isEmpty()) {
      long first = numbers.first(0);
      long last = numbers.last(0);
      RangeSet open = held.within(first, last).minus(durable.of(log));
      numbers.remove(first, last);
      numbers.addAll(open);
      if (!open.isEmpty()) {
        break;
      }
    }
    return numbers;
  }

  public void beginReconfirming(EncodedBatch batch) {
    unconfirmed.of(batch.log()).remove(batch.first(), batch.last());
    reconfirming++;
  }

  public void endReconfirming() {
    reconfirming--;
  }

  /**
   * Whether {@link #durable} has all that this replica could have confirmed before a restart. What
   * a learner once confirmed was handed over when it left.
   */
  public boolean isConfirmed() {
    return squad.isLearner() || (reconfirming == 0 && unconfirmed.isEmpty());
  }

  /**
   * An agent offers less than it can while it looks for its nodes, so the newest version counts.
   */
  public void offered(int version) {
    protocol = Math.max(protocol, version);
  }

  /** It names the latest problem of each cause, and a wrong digest while that holds up sealing. */
  public AgentStatus status(boolean connected, long wallMs) {
    List<AgentProblem> all = new ArrayList<>(problems.values());
    SquadFold fold = squad.fold();
    if (fold != null && fold.coverage(index).fault() == Missing.Cause.WRONG_DIGEST) {
      all.add(
          new AgentProblem(
              AgentProblem.Cause.WRONG_DIGEST,
              "its latest marker does not match its events",
              wallMs));
    }
    return new AgentStatus(index, connected, lastHeardMs, clockOffset.ms(), protocol, all);
  }

  /** Takes a peer's summary. It is compared now, since the log goes on growing until the next. */
  public void noteDurableAt(Peer peer, EntryRanges theirs) {
    durableAt.put(peer, theirs);
    trailing.remove(peer);
    if (!theirs.containsAll(durable)) {
      EntryRanges lacking = durable.minus(theirs);
      if (lacking.events().size() > TRAILING_EVENTS
          || lacking.windows().size() > TRAILING_WINDOWS) {
        trailing.add(peer);
      }
    }
  }

  boolean isCurrentAt(Peer peer) {
    return durableAt.containsKey(peer) && !trailing.contains(peer);
  }

  /** Whether a fold here lacks some of these events. One that began from a snapshot lacks few. */
  public boolean isAwaitedByFold(long first, long last) {
    SquadFold fold = squad.fold();
    return fold != null && !fold.foldedEvents(index).containsAll(first, last);
  }
}
