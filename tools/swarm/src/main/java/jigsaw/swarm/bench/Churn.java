package jigsaw.swarm.bench;

/**
 * Work that the cluster did twice, by the nodes' counters.
 *
 * @param duplicateEvents received from agents, beyond those that were played
 * @param duplicateBatches received with an event that the node already knew to be durable
 * @param elections Raft terms that began in the live part, over all groups
 */
public record Churn(double duplicateEvents, double duplicateBatches, double elections) {
  /** Of a reader, {@code playedEvents} is 0. */
  static Churn of(NodeCounters beforeLive, NodeCounters atEnd, long playedEvents) {
    double received = atEnd.since(NodeCounters.NONE, "events_from_agents");
    return new Churn(
        // What a node receives between its last answer and its death goes uncounted.
        playedEvents == 0 ? Double.NaN : Math.max(0, received - (double) playedEvents),
        atEnd.since(NodeCounters.NONE, "duplicate_batches_from_agents"),
        atEnd.termsSince(beforeLive));
  }
}
