package jigsaw.consensus.log;

import static jigsaw.consensus.log.Entries.MODELS;

import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** The wire form of MicroRaft's messages. Builders read fields in the order they were written. */
public final class MessageCodec {
  private enum Kind {
    APPEND,
    APPENDED,
    REFUSED,
    SNAPSHOT,
    SNAPSHOT_WANTED,
    PRE_VOTE,
    PRE_VOTED,
    VOTE,
    VOTED,
    TAKE_OVER
  }

  private static final Kind[] KINDS = Kind.values();

  private final String group;

  public MessageCodec(String group) {
    this.group = group;
  }

  public void write(RaftMessage message, ByteWriter out) {
    out.varint(message.getTerm());
    switch (message) {
      case AppendEntriesRequest m ->
          out.choice(Kind.APPEND)
              .varint(m.getPreviousLogTerm())
              .varint(m.getPreviousLogIndex())
              .varint(m.getCommitIndex())
              .varint(m.getQuerySequenceNumber())
              .varint(m.getFlowControlSequenceNumber())
              .list(m.getLogEntries(), Entries::write);
      case AppendEntriesSuccessResponse m ->
          out.choice(Kind.APPENDED)
              .varint(m.getLastLogIndex())
              .varint(m.getQuerySequenceNumber())
              .varint(m.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse m ->
          out.choice(Kind.REFUSED)
              .varint(m.getExpectedNextIndex())
              .varint(m.getQuerySequenceNumber())
              .varint(m.getFlowControlSequenceNumber());
      case InstallSnapshotRequest m -> writeSnapshot(m, out.choice(Kind.SNAPSHOT));
      case InstallSnapshotResponse m ->
          out.choice(Kind.SNAPSHOT_WANTED)
              .varint(m.getSnapshotIndex())
              .varint(m.getRequestedSnapshotChunkIndex())
              .varint(m.getQuerySequenceNumber())
              .varint(m.getFlowControlSequenceNumber());
      case PreVoteRequest m ->
          out.choice(Kind.PRE_VOTE).varint(m.getLastLogTerm()).varint(m.getLastLogIndex());
      case PreVoteResponse m -> out.choice(Kind.PRE_VOTED).bool(m.isGranted());
      case VoteRequest m ->
          out.choice(Kind.VOTE)
              .varint(m.getLastLogTerm())
              .varint(m.getLastLogIndex())
              .bool(m.isSticky());
      case VoteResponse m -> out.choice(Kind.VOTED).bool(m.isGranted());
      case TriggerLeaderElectionRequest m ->
          out.choice(Kind.TAKE_OVER).varint(m.getLastLogTerm()).varint(m.getLastLogIndex());
      default -> throw new IllegalArgumentException("no wire form for " + message);
    }
  }

  public RaftMessage read(int node, ByteReader in) {
    Endpoint sender = new Endpoint(node);
    int term = in.index();
    return switch (in.choice(KINDS)) {
      case APPEND ->
          MODELS
              .createAppendEntriesRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogTerm(in.index())
              .setPreviousLogIndex(in.varint())
              .setCommitIndex(in.varint())
              .setQuerySequenceNumber(in.varint())
              .setFlowControlSequenceNumber(in.varint())
              .setLogEntries(in.list(Entries::read))
              .build();
      case APPENDED ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(in.varint())
              .setQuerySequenceNumber(in.varint())
              .setFlowControlSequenceNumber(in.varint())
              .build();
      case REFUSED ->
          MODELS
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(in.varint())
              .setQuerySequenceNumber(in.varint())
              .setFlowControlSequenceNumber(in.varint())
              .build();
      case SNAPSHOT -> readSnapshot(sender, term, in);
      case SNAPSHOT_WANTED ->
          MODELS
              .createInstallSnapshotResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setSnapshotIndex(in.varint())
              .setRequestedSnapshotChunkIndex(in.index())
              .setQuerySequenceNumber(in.varint())
              .setFlowControlSequenceNumber(in.varint())
              .build();
      case PRE_VOTE ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(in.index())
              .setLastLogIndex(in.varint())
              .build();
      case PRE_VOTED ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setGranted(in.bool())
              .build();
      case VOTE ->
          MODELS
              .createVoteRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(in.index())
              .setLastLogIndex(in.varint())
              .setSticky(in.bool())
              .build();
      case TAKE_OVER ->
          MODELS
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(in.index())
              .setLastLogIndex(in.varint())
              .build();
      case VOTED ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(term)
              .setGranted(in.bool())
              .build();
    };
  }

  private static void writeSnapshot(InstallSnapshotRequest m, ByteWriter out) {
    out.varint(m.getSnapshotIndex()).varint(m.getSnapshotTerm());
    RaftMembers.of(m.getGroupMembersView()).write(out.varint(m.getTotalSnapshotChunkCount()));
    SnapshotChunk chunk = m.getSnapshotChunk();
    out.bool(chunk != null);
    if (chunk != null) {
      out.varint(chunk.getSnapshotChunkIndex()).blob((byte[]) chunk.getOperation());
    }
    out.bool(m.isSenderLeader())
        .varint(m.getQuerySequenceNumber())
        .varint(m.getFlowControlSequenceNumber());
    RaftMembers.writeNodes(Endpoint.nodesOf(m.getSnapshottedMembers()), out);
  }

  private RaftMessage readSnapshot(Endpoint sender, int term, ByteReader in) {
    long index = in.varint();
    int lastTerm = in.index();
    int count = in.index();
    RaftGroupMembersView view = RaftMembers.read(in).toView();
    return MODELS
        .createInstallSnapshotRequestBuilder()
        .setGroupId(group)
        .setSender(sender)
        .setTerm(term)
        .setSnapshotIndex(index)
        .setSnapshotTerm(lastTerm)
        .setTotalSnapshotChunkCount(count)
        .setGroupMembersView(view)
        .setSnapshotChunk(
            in.bool()
                ? RaftSnapshot.chunk(index, lastTerm, view, in.index(count), count, in.blob())
                : null)
        .setSenderLeader(in.bool())
        .setQuerySequenceNumber(in.varint())
        .setFlowControlSequenceNumber(in.varint())
        .setSnapshottedMembers(Endpoint.of(in.list(ByteReader::index)))
        .build();
  }
}
