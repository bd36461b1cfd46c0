package jigsaw.consensus;

import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import jigsaw.consensus.timing.RaftTasks;

/**
 * Makes entries count once they are synced. MicroRaft would wait for each sync. Here its flush does
 * nothing, and the two things that rest on one wait instead: a follower's acknowledgement, and the
 * leader's own share of a quorum. So a member goes on sending and applying while its disk works.
 */
final class LogSyncs {
  private final RaftNodeImpl node;
  private final RaftState state;
  private final HistoryStore store;
  private final RaftTasks tasks;

  /** The term that the indexes below belong to. */
  private int term;

  /** How far the log is the leader's, and on its way to the disk. */
  private long writtenIndex;

  private long syncedIndex;
  private long pairedIndex;

  LogSyncs(RaftNodeImpl node, HistoryStore store, RaftTasks tasks) {
    this.node = node;
    this.state = node.state();
    this.store = store;
    this.tasks = tasks;
  }

  /** Call it after each of Raft's steps. */
  void syncIfLeading() {
    LeaderState leader = state.leaderState();
    long index = state.log().lastLogOrSnapshotIndex();
    store.setLeading(leader != null);
    if (leader != null && isCurrent(state.term()) && index > writtenIndex) {
      writtenIndex = index;
      store.syncSoon(() -> tasks.runNow(() -> onLeaderSynced(leader, index)));
    }
  }

  /** Runs {@code send} once the entries that the acknowledgement speaks of are durable. */
  void acknowledge(AppendEntriesSuccessResponse success, Runnable send) {
    long index = success.getLastLogIndex();
    if (isCurrent(success.getTerm()) && index <= syncedIndex) {
      send.run();
      return;
    }
    store.syncSoon(
        () -> {
          send.run();
          if (isCurrent(success.getTerm())) {
            syncedIndex = Math.max(syncedIndex, index);
            tasks.runNow(this::commitPaired);
          }
        });
  }

  /** Takes {@link Pipeline#pairedIndex} from the leader of that term. */
  void paired(int leaderTerm, long index) {
    if (isCurrent(leaderTerm)) {
      pairedIndex = Math.max(pairedIndex, index);
      commitPaired();
    }
  }

  private void onLeaderSynced(LeaderState leader, long index) {
    if (leader.equals(state.leaderState()) && index > leader.flushedLogIndex()) {
      leader.flushedLogIndex(index);
      if (!node.tryAdvanceCommitIndex()) {
        node.broadcastAppendEntriesRequest();
      }
    }
  }

  /** As on the leader, a quorum commits only entries of the present term. */
  private void commitPaired() {
    long index = Math.min(pairedIndex, syncedIndex);
    if (term == state.term()
        && state.role() == RaftRole.FOLLOWER
        && index > state.commitIndex()
        && state.log().getLogEntry(index).getTerm() == term) {
      state.commitIndex(index);
      node.applyLogEntries();
    }
  }

  private boolean isCurrent(int someTerm) {
    if (term != state.term()) {
      term = state.term();
      writtenIndex = 0;
      syncedIndex = 0;
      pairedIndex = 0;
    }
    return someTerm == term;
  }
}
