package jigsaw.evidence.retention;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.PromisedExpiry;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.schema.expiry.ExpiryAnswer;
import jigsaw.schema.expiry.ExpiryQuestion;

/**
 * Asks a squad's other replicas before anything expires. Replicas hear of a change at different
 * times, so a peer may already have counted, for an added place, what this one thinks is unneeded.
 * Such a peer stops the round, and one that agrees {@linkplain PromisedExpiry holds to it}. A dead
 * peer is not waited for, or its absence would fill the others' disks.
 */
public final class ExpiryConsent {
  private static final long ASK_AGAIN_MICROS = 200_000;
  private static final int MOST_ATTEMPTS = 25;

  private record Poll(
      int version, Map<Peer, ExpiryQuestion.Builder> unanswered, Consumer<Boolean> outcome) {}

  private final StripeContext stripe;
  private final PromisedExpiry promised;
  private final Replicas replicas;
  private final PeerChannels channels;
  private final BaseExchange bases;
  private final Map<Long, Poll> polls = new LinkedHashMap<>();

  public ExpiryConsent(
      StripeContext stripe,
      PromisedExpiry promised,
      Replicas replicas,
      PeerChannels channels,
      BaseExchange bases) {
    this.stripe = stripe;
    this.promised = promised;
    this.replicas = replicas;
    this.channels = channels;
    this.bases = bases;
  }

  /** Says whether all agreed while the mission stayed as it is. Adopt the bases in that task. */
  void seek(List<LogBase> found, Consumer<Boolean> outcome) {
    Poll poll = new Poll(stripe.mission().version(), new LinkedHashMap<>(), outcome);
    for (LogBase base : found) {
      AgentReplica agent = replicas.agent(base.agent());
      for (Peer peer : agent == null ? List.<Peer>of() : agent.squad.peers()) {
        poll.unanswered
            .computeIfAbsent(peer, _ -> ExpiryQuestion.newBuilder())
            .addCuts(
                ExpiryQuestion.Cut.newBuilder()
                    .setAgent(base.agent())
                    .setUnawareSeq(bases.unawareSeq(base.agent()))
                    .setLastSeq(base.lastSeq()));
      }
    }
    long id = stripe.random().nextLong();
    polls.put(id, poll);
    ask(id, MOST_ATTEMPTS);
  }

  private void ask(long id, int attemptsLeft) {
    Poll poll = polls.get(id);
    if (poll == null) {
      return;
    }
    Set<Peer> awaited = poll.unanswered.keySet();
    awaited.removeIf(
        peer -> !peer.isHeard(stripe.nowMs()) && peer.missionVersion() <= poll.version);
    if (awaited.isEmpty()
        || attemptsLeft == 0
        || awaited.stream().anyMatch(peer -> peer.missionVersion() != poll.version)) {
      close(id, poll);
      return;
    }
    poll.unanswered.forEach(
        (peer, question) ->
            channels.send(
                peer, Priority.LIVE, new PeerMessage.MayExpire(question.setId(id).build())));
    stripe.loop().schedule(ASK_AGAIN_MICROS, () -> ask(id, attemptsLeft - 1));
  }

  /**
   * The asker may be cut off from the replica that knows of a change, so this one speaks for it.
   */
  public void onQuestion(Peer peer, ExpiryQuestion question) {
    if (question.getCutsList().stream().anyMatch(cut -> hasPeerAhead(cut.getAgent()))) {
      return;
    }
    for (ExpiryQuestion.Cut cut : question.getCutsList()) {
      if (cut.getUnawareSeq() < cut.getLastSeq()) {
        RangeSet events = RangeSet.of(cut.getUnawareSeq() + 1, cut.getLastSeq());
        promised.add(cut.getAgent(), events);
      }
    }
    ExpiryAnswer answer = ExpiryAnswer.newBuilder().setQuestion(question.getId()).build();
    channels.send(peer, Priority.LIVE, new PeerMessage.ExpiryVote(answer));
  }

  private boolean hasPeerAhead(int index) {
    AgentReplica agent = replicas.agent(index);
    return agent != null
        && agent.squad.peers().stream()
            .anyMatch(peer -> peer.missionVersion() > stripe.mission().version());
  }

  public void onAnswer(Peer peer, ExpiryAnswer answer) {
    Poll poll = polls.get(answer.getQuestion());
    if (poll != null && poll.unanswered.remove(peer) != null && poll.unanswered.isEmpty()) {
      close(answer.getQuestion(), poll);
    }
  }

  private void close(long id, Poll poll) {
    polls.remove(id);
    poll.outcome.accept(poll.unanswered.isEmpty() && poll.version == stripe.mission().version());
  }
}
