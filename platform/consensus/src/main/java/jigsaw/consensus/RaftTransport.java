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
import io.microraft.model.message.VoteResponse;
import io.microraft.transport.Transport;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import jigsaw.consensus.log.Channel;
import jigsaw.consensus.log.Endpoint;
import jigsaw.consensus.log.Entries;
import jigsaw.consensus.log.MessageCodec;
import jigsaw.consensus.timing.RaftTasks;
import jigsaw.core.bytes.ByteReader;
import org.jspecify.annotations.Nullable;

/** Carries MicroRaft's messages, and spares it the ones that only cost time. */
final class RaftTransport implements Transport {
  /** A restoring member stops taking entries when this much waits to be applied. */
  private static final long MAX_WAITING_BYTES = 64 << 20;

  private final RaftMember.Parts parts;
  private final Channel channel;
  private final MessageCodec codec;
  private final RaftTasks tasks;
  private final Applier applier;
  private final int heartbeatMs;
  private final Candidacy candidacy = new Candidacy();
  private @Nullable RaftNodeImpl node;
  private @Nullable Pipeline pipeline;
  private @Nullable LogSyncs syncs;
  private long campaignedNanos;

  RaftTransport(RaftMember.Parts parts, RaftTasks tasks, Applier applier) {
    this.parts = parts;
    this.channel = parts.channel();
    this.tasks = tasks;
    this.applier = applier;
    heartbeatMs = parts.settings().heartbeatMs();
    codec = new MessageCodec(parts.group());
    campaignedNanos = parts.loop().monotonicNanos();
  }

  void connect(RaftNodeImpl started, LogSyncs itsSyncs, BooleanSupplier moreToCome) {
    node = started;
    syncs = itsSyncs;
    pipeline = new Pipeline(started.state(), parts.loop(), heartbeatMs, moreToCome);
    channel.on(Channel.Kind.RAFT, this::receive);
    tasks.atElectionTimeout(this::askForVotesAgain);
  }

  private boolean askForVotesAgain() {
    Optional<VoteRequest> request = candidacy.toRepeat(state());
    request.ifPresent(same -> state().remoteVotingMembers().forEach(voter -> send(voter, same)));
    return request.isPresent();
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    if (target.equals(Endpoint.ABSENT) || isUseless(message)) {
      return;
    }
    switch (message) {
      case AppendEntriesRequest append -> {
        Pipeline appends = Objects.requireNonNull(pipeline);
        AppendEntriesRequest news = appends.news(target, append, isReachable(target));
        if (news != null) {
          transmit(target, news, appends.pairedIndex(target));
        }
      }
      case AppendEntriesSuccessResponse success -> {
        // Nobody awaits the answer to a mere notice of a commit.
        if (success.getFlowControlSequenceNumber() != 0) {
          LogSyncs log = Objects.requireNonNull(syncs);
          tasks.vital(() -> log.acknowledge(success, () -> transmit(target, success, 0)));
        }
      }
      case AppendEntriesFailureResponse refusal ->
          transmit(target, refusal, likelyMatch(refusal.getExpectedNextIndex() - 1));
      case PreVoteRequest _ -> {
        campaignedNanos = parts.loop().monotonicNanos();
        transmit(target, message, 0);
      }
      case VoteRequest request -> {
        candidacy.asked(request);
        transmit(target, request, 0);
      }
      default -> transmit(target, message, 0);
    }
  }

  /** The index is an append's {@link Pipeline#pairedIndex}, or a refusal's {@link #likelyMatch}. */
  private void transmit(RaftEndpoint target, RaftMessage message, long index) {
    if (!parts.pairing().allows(Endpoint.nodeOf(target))) {
      return;
    }
    channel.send(
        Endpoint.nodeOf(target),
        Channel.Kind.RAFT,
        out -> {
          codec.write(message, out);
          out.varint(index);
        });
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    int other = Endpoint.nodeOf(endpoint);
    return channel.heardWithin(other, RaftMember.TIMEOUT_BEATS * heartbeatMs)
        && parts.pairing().allows(other);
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
    return false;
  }

  private void receive(int from, ByteReader in) {
    if (!parts.pairing().allows(from)) {
      return;
    }
    RaftMessage message = codec.read(from, in);
    long index = in.varint();
    switch (message) {
      case AppendEntriesRequest append -> {
        if (applier.waitingBytes() < MAX_WAITING_BYTES) {
          handle(append, () -> Objects.requireNonNull(syncs).paired(append.getTerm(), index));
        }
      }
      case AppendEntriesSuccessResponse success -> handle(success, () -> sendNews(success));
      case AppendEntriesFailureResponse refusal ->
          handle(
              refusal,
              () -> {
                boolean rewound = Objects.requireNonNull(pipeline).rewind(refusal);
                if (skipBack(refusal, index) || rewound) {
                  sendNews(refusal);
                }
              });
      case InstallSnapshotRequest offer -> handle(offer, () -> declineIfPast(offer));
      case VoteRequest rival -> handle(rival, () -> candidacy.met(rival));
      case VoteResponse vote -> handle(vote, () -> candidacy.answered(vote));
      case PreVoteRequest rival when outranks(rival) -> {}
      default -> handle(message, () -> {});
    }
  }

  private void handle(RaftMessage message, Runnable then) {
    tasks.runNow(
        () -> {
          Objects.requireNonNull(node).handle(message);
          tasks.execute(then);
        });
  }

  /**
   * Followers miss their leader at the same time. If each let the other go on, both would vote for
   * themselves, so of two equal ones that have just asked only the lower number gets an answer.
   */
  private boolean outranks(PreVoteRequest rival) {
    return state().preCandidateState() != null
        && parts.loop().monotonicNanos() - campaignedNanos < 2L * heartbeatMs * 1_000_000L
        && Endpoint.nodeOf(rival.getSender()) > channel.self()
        && rival.getLastLogTerm() == state().log().lastLogOrSnapshotTerm()
        && rival.getLastLogIndex() == state().log().lastLogOrSnapshotIndex();
  }

  /** After some answers MicroRaft sends what is waiting only at the next heartbeat. */
  private void sendNews(RaftMessage answer) {
    LeaderState leader = state().leaderState();
    FollowerState follower =
        leader == null ? null : leader.getFollowerStateOrNull(answer.getSender());
    if (follower != null
        && (answer instanceof AppendEntriesFailureResponse
            || (follower.matchIndex() > 0
                && follower.nextIndex() <= state().log().lastLogOrSnapshotIndex()))) {
      Objects.requireNonNull(node).sendAppendEntriesRequest(answer.getSender());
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
  private boolean skipBack(AppendEntriesFailureResponse refusal, long likelyMatch) {
    LeaderState leader = state().leaderState();
    FollowerState follower =
        leader == null ? null : leader.getFollowerStateOrNull(refusal.getSender());
    if (follower == null
        || refusal.getTerm() != state().term()
        || refusal.getExpectedNextIndex() < follower.nextIndex()
        || refusal.getExpectedNextIndex() > follower.nextIndex() + 1
        || likelyMatch + 1 >= follower.nextIndex()) {
      return false;
    }
    follower.matchIndex(0);
    follower.nextIndex(likelyMatch + 1);
    follower.resetRequestBackoff();
    return true;
  }

  private RaftState state() {
    return Objects.requireNonNull(node).state();
  }
}
