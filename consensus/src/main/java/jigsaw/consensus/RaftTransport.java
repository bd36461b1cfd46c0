package jigsaw.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.transport.Transport;
import java.util.Objects;
import jigsaw.core.bytes.ByteReader;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/** Carries MicroRaft's messages, and spares it the ones that only cost time. */
final class RaftTransport implements Transport {
  /** A restoring member stops taking entries when this much waits to be applied. */
  private static final long MAX_WAITING_BYTES = 64 << 20;

  private final Channel channel;
  private final MessageCodec codec;
  private final Loop loop;
  private final RaftTasks tasks;
  private final Applier applier;
  private final int heartbeatMs;
  private @Nullable RaftNodeImpl node;
  private long acknowledgedNanos;

  RaftTransport(
      Channel channel, String group, Loop loop, RaftTasks tasks, Applier applier, int heartbeatMs) {
    this.channel = channel;
    this.loop = loop;
    this.tasks = tasks;
    this.applier = applier;
    this.heartbeatMs = heartbeatMs;
    codec = new MessageCodec(group);
    acknowledgedNanos = loop.monotonicNanos();
  }

  void connect(RaftNodeImpl started) {
    node = started;
    channel.on(Channel.Kind.RAFT, this::receive);
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    if (target.equals(Endpoint.ABSENT) || isUseless(message)) {
      return;
    }
    // A silent follower gets empty requests, not the same backlog at every retry.
    int entryBytes = isReachable(target) ? Channel.CHUNK_BYTES : 0;
    channel.send(
        Endpoint.nodeOf(target),
        Channel.Kind.RAFT,
        out -> {
          codec.write(message, entryBytes, out);
          if (message instanceof AppendEntriesFailureResponse refusal) {
            out.varint(likelyMatch(refusal.getExpectedNextIndex() - 1));
          }
        });
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return channel.heardWithin(Endpoint.nodeOf(endpoint), Member.TIMEOUT_BEATS * heartbeatMs);
  }

  private boolean isUseless(RaftMessage message) {
    if (message instanceof PreVoteRequest || message instanceof VoteRequest) {
      // A member that cannot serve at once, or has no vote, must not become the leader.
      return !applier.caughtUp() || !state().isVotingMember(message.getSender());
    }
    if (message instanceof InstallSnapshotRequest chunk) {
      // MicroRaft fails on a deposed leader's chunk while it knows no other leader.
      return !chunk.isSenderLeader();
    }
    if (message instanceof AppendEntriesSuccessResponse success) {
      // Nobody awaits the answer to a notice of a commit, except as a sign of life.
      long nowNanos = loop.monotonicNanos();
      if (success.getFlowControlSequenceNumber() == 0
          && nowNanos - acknowledgedNanos < heartbeatMs * 500_000L) {
        return true;
      }
      acknowledgedNanos = nowNanos;
    }
    return false;
  }

  private void receive(int from, ByteReader in) {
    RaftMessage message = codec.read(from, in);
    RaftNodeImpl raft = Objects.requireNonNull(node);
    if (message instanceof AppendEntriesFailureResponse refusal) {
      long likelyMatch = in.varint();
      tasks.runNow(
          () -> {
            raft.handle(refusal);
            tasks.execute(() -> skipBack(refusal, likelyMatch));
          });
    } else if (message instanceof AppendEntriesSuccessResponse success) {
      tasks.runNow(
          () -> {
            raft.handle(success);
            tasks.execute(() -> sendWaitingEntries(success.getSender()));
          });
    } else if (message instanceof InstallSnapshotRequest offer) {
      tasks.runNow(
          () -> {
            raft.handle(offer);
            tasks.execute(() -> declineIfPast(offer));
          });
    } else if (!(message instanceof AppendEntriesRequest)
        || applier.waitingBytes() < MAX_WAITING_BYTES) {
      tasks.runNow(() -> raft.handle(message));
    }
  }

  /**
   * Entries wait while a follower has yet to confirm a read. MicroRaft does not send them when it
   * has, but only at the next heartbeat.
   */
  private void sendWaitingEntries(RaftEndpoint target) {
    LeaderState leader = state().leaderState();
    FollowerState follower = leader == null ? null : leader.getFollowerStateOrNull(target);
    if (follower != null
        && follower.matchIndex() > 0
        && follower.nextIndex() <= state().log().lastLogOrSnapshotIndex()) {
      Objects.requireNonNull(node).sendAppendEntriesRequest(target);
    }
  }

  /**
   * MicroRaft ignores a snapshot that it is already past, so the leader would offer it for ever.
   */
  private void declineIfPast(InstallSnapshotRequest offer) {
    RaftState state = state();
    if (offer.getTerm() == state.term() && offer.getSnapshotIndex() < state.commitIndex()) {
      send(
          offer.getSender(),
          Entries.MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(offer.getGroupId())
              .setSender(state.localEndpoint())
              .setTerm(state.term())
              .setLastLogIndex(state.commitIndex())
              .setQuerySequenceNumber(offer.getQuerySequenceNumber())
              .setFlowControlSequenceNumber(offer.getFlowControlSequenceNumber())
              .build());
    }
  }

  /** Where this follower's log ends or, if it disagrees before that, what is surely agreed. */
  private long likelyMatch(long refusedIndex) {
    long lastIndex = state().log().lastLogOrSnapshotIndex();
    return refusedIndex > lastIndex ? lastIndex : state().commitIndex();
  }

  /**
   * MicroRaft steps back one entry a round trip, and never behind what a follower once held, which
   * an overridden gate can take away. Lowering either index is always safe.
   */
  private void skipBack(AppendEntriesFailureResponse refusal, long likelyMatch) {
    LeaderState leader = state().leaderState();
    FollowerState follower =
        leader == null ? null : leader.getFollowerStateOrNull(refusal.getSender());
    if (follower == null
        || refusal.getTerm() != state().term()
        || refusal.getExpectedNextIndex() < follower.nextIndex()
        || refusal.getExpectedNextIndex() > follower.nextIndex() + 1
        || likelyMatch + 1 >= follower.nextIndex()) {
      return;
    }
    follower.matchIndex(0);
    follower.nextIndex(likelyMatch + 1);
    follower.resetRequestBackoff();
    Objects.requireNonNull(node).sendAppendEntriesRequest(refusal.getSender());
  }

  private RaftState state() {
    return Objects.requireNonNull(node).state();
  }
}
