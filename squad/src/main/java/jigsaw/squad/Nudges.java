package jigsaw.squad;

import java.util.Map;
import java.util.TreeMap;

/**
 * Tells agents when a replica has fallen silent, or when this one is slow. An agent whose
 * acknowledgements are held would otherwise take that much longer to notice.
 */
final class Nudges {
  /** Under {@code Ack.PROMPT_MS}, so that an agent stays wary for as long as the cause lasts. */
  private static final long REPEAT_MS = 2000;

  /** A node that was gone has no agents for this long, and its first stalls matter to none. */
  private static final long DESERTED_MS = 8000;

  /** Sending a frame costs about as much as folding this many events. */
  private static final int EVENTS_PER_FRAME = 16;

  private final StripeContext stripe;
  private final Replicas replicas;
  private final Sessions sessions;
  private final Map<Integer, Long> quietUntilMs = new TreeMap<>();

  Nudges(StripeContext stripe, Replicas replicas, Sessions sessions) {
    this.stripe = stripe;
    this.replicas = replicas;
    this.sessions = sessions;
  }

  /** Called with every tick for as long as the peer's silence is unusual. */
  void onSilence(Peer peer) {
    if (peer.isHeard(stripe.nowMs())) {
      suspect(peer.node);
    } else if (quietUntilMs.containsKey(peer.node)) {
      quietUntilMs.put(peer.node, stripe.nowMs() + DESERTED_MS);
    }
  }

  void onSlowness() {
    suspect(stripe.peers().self());
  }

  private void suspect(int node) {
    long nowMs = stripe.nowMs();
    if (nowMs < quietUntilMs.getOrDefault(node, nowMs)) {
      return;
    }
    quietUntilMs.put(node, nowMs + REPEAT_MS);
    stripe.count(Counters.Name.SUSPICIONS, 1);
    for (SquadReplica squad : replicas.squads()) {
      if (node == stripe.peers().self() || squad.peers.stream().anyMatch(p -> p.node == node)) {
        stripe.scheduler().defer(Priority.LIVE, () -> nudge(squad, node));
      }
    }
  }

  private int nudge(SquadReplica squad, int node) {
    sessions.nudge(squad, node);
    return squad.agents.size() * EVENTS_PER_FRAME;
  }
}
