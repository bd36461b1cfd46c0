package jigsaw.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import jigsaw.consensus.log.Channel;
import jigsaw.consensus.log.Entries;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/**
 * The leader's appends. MicroRaft sends each follower one at a time and repeats what is not yet
 * acknowledged. Here it may always send, and what a follower is already being sent is left out, so
 * a new entry waits for no earlier one. The follower still checks each request against its log.
 */
final class Pipeline {
  /** Far above MicroRaft's own numbers for requests. Number 0 needs no answer. */
  private static final long FIRST_REQUEST = 1L << 40;

  /** What has been sent to one follower since the last request that it refused. */
  private static final class Sent {
    long firstRequest = Long.MAX_VALUE;
    long lastIndex;
    long toldIndex;
    long querySequence;
    long askedNanos;
  }

  private final RaftState state;
  private final Loop loop;
  private final long beatNanos;
  private final BooleanSupplier moreToCome;
  private final Map<RaftEndpoint, Sent> sent = new HashMap<>();
  private int term;
  private long nextRequest = FIRST_REQUEST;

  /**
   * {@code moreToCome} says that another append follows at once, and will carry this one's entries.
   */
  Pipeline(RaftState state, Loop loop, int heartbeatMs, BooleanSupplier moreToCome) {
    this.moreToCome = moreToCome;
    this.state = state;
    this.loop = loop;
    beatNanos = heartbeatMs * 1_000_000L;
  }

  /**
   * How far the leader has synced, if it and that follower are a quorum, or 0. The follower then
   * knows from its own sync that an entry is committed, a round trip before it would be told.
   */
  long pairedIndex(RaftEndpoint follower) {
    LeaderState leader = state.leaderState();
    return leader != null
            && state.logReplicationQuorumSize() == 2
            && state.effectiveGroupMembers().getLogIndex() <= state.commitIndex()
            && state.isVotingMember(follower)
            && state.isVotingMember(state.localEndpoint())
        ? leader.flushedLogIndex()
        : 0;
  }

  /** The request to send in place of that one, or null if the follower needs none of it. */
  @Nullable AppendEntriesRequest news(
      RaftEndpoint target, AppendEntriesRequest request, boolean reachable) {
    FollowerState follower = state.leaderState().getFollowerState(target);
    if (term != state.term()) {
      term = state.term();
      sent.clear();
    }
    if (!reachable || follower.matchIndex() == 0) {
      // One request at a time finds its log's end. A silent one is not sent a backlog each time.
      sent.remove(target);
      List<LogEntry> entries = reachable ? window(request) : List.of();
      long number = request.getFlowControlSequenceNumber();
      return copy(request, 0, entries, number == 0 ? nextRequest++ : number);
    }
    follower.resetRequestBackoff();
    if (moreToCome.getAsBoolean()) {
      return null;
    }
    Sent before = sent.computeIfAbsent(target, _ -> new Sent());
    List<LogEntry> all = window(request);
    int skipped = Math.clamp(before.lastIndex - request.getPreviousLogIndex(), 0, all.size());
    long lastIndex = request.getPreviousLogIndex() + all.size();
    long told = Math.min(lastIndex, Math.max(request.getCommitIndex(), pairedIndex(target)));
    long nowNanos = loop.monotonicNanos();
    boolean asks =
        skipped < all.size()
            || before.firstRequest == Long.MAX_VALUE
            || request.getQuerySequenceNumber() > before.querySequence
            || nowNanos - before.askedNanos >= beatNanos * 3 / 4;
    if (!asks && told <= before.toldIndex) {
      return null;
    }
    before.lastIndex = lastIndex;
    before.toldIndex = told;
    if (asks) {
      before.firstRequest = Math.min(before.firstRequest, nextRequest);
      before.querySequence = request.getQuerySequenceNumber();
      before.askedNanos = nowNanos;
    }
    return copy(request, skipped, all.subList(skipped, all.size()), asks ? nextRequest++ : 0);
  }

  /**
   * One lost request makes the follower refuse all that follow it. Returns true for the first of
   * those refusals, after which all that it has not acknowledged counts as unsent.
   */
  boolean rewind(AppendEntriesFailureResponse refusal) {
    Sent before = sent.get(refusal.getSender());
    boolean first = before != null && refusal.getFlowControlSequenceNumber() >= before.firstRequest;
    if (first) {
      sent.remove(refusal.getSender());
    }
    return first;
  }

  /** The first of the unacknowledged entries, as many as may be on their way. */
  private static List<LogEntry> window(AppendEntriesRequest request) {
    List<LogEntry> entries = request.getLogEntries();
    int count = 0;
    for (long bytes = 0; count < entries.size() && bytes < Channel.CHUNK_BYTES; count++) {
      bytes += Entries.sizeOf(entries.get(count).getOperation());
    }
    return entries.subList(0, count);
  }

  private static AppendEntriesRequest copy(
      AppendEntriesRequest request, int skipped, List<LogEntry> entries, long number) {
    return Entries.MODELS
        .createAppendEntriesRequestBuilder()
        .setGroupId(request.getGroupId())
        .setSender(request.getSender())
        .setTerm(request.getTerm())
        .setPreviousLogIndex(request.getPreviousLogIndex() + skipped)
        .setPreviousLogTerm(
            skipped == 0
                ? request.getPreviousLogTerm()
                : request.getLogEntries().get(skipped - 1).getTerm())
        .setCommitIndex(request.getCommitIndex())
        .setQuerySequenceNumber(request.getQuerySequenceNumber())
        .setFlowControlSequenceNumber(number)
        .setLogEntries(entries)
        .build();
  }
}
