package jigsaw.consensus;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;
import jigsaw.consensus.log.Endpoint;
import jigsaw.consensus.timing.RaftTasks;

/**
 * Gives MicroRaft the log of a {@link HistoryStore}. {@link RaftSnapshots} stores the snapshots.
 */
record StoreAdapter(HistoryStore store, RaftTasks tasks) implements RaftStore {
  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    store.setTerm(state.getTerm(), Endpoint.nodeOf(state.getVotedFor()));
    tasks.vital(store::sync);
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    entries.forEach(store::append);
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    tasks.vital(() -> store.truncateFrom(index));
  }

  /** {@link LogSyncs} holds back all that rests on a sync of entries. */
  @Override
  public void flush() {}

  // Who this member is, and who founded the group, follow from the stored history.

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  // Storing a snapshot here would hold up commits.

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}
}
