package jigsaw.mission.shard;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import jigsaw.host.Peers;
import jigsaw.wire.Placement;
import jigsaw.wire.report.FromShard;

/** Sends to the stripes that hold squads. */
record Stripes(Peers peers, Supplier<Placement> placement) {
  void send(Source to, FromShard message) {
    peers.send(to.node(), FromShard.topic(to.stripe()), message.toBytes());
  }

  void sendToAll(FromShard message) {
    sendToReplicas(
        IntStream.range(0, placement.get().squadReplicas().size()).boxed().toList(), message);
  }

  /** Sends once to each stripe that holds a replica of any of the squads. */
  void sendToReplicas(List<Integer> squads, FromShard message) {
    Placement now = placement.get();
    Set<Source> sources = new TreeSet<>();
    for (int squad : squads) {
      // The shard's log can bring a new squad before this node has heard where it is.
      if (squad < now.squadReplicas().size()) {
        now.squadReplicas()
            .get(squad)
            .forEach(node -> sources.add(new Source(node, now.stripeOf(squad))));
      }
    }
    byte[] bytes = message.toBytes();
    sources.forEach(to -> peers.send(to.node(), FromShard.topic(to.stripe()), bytes));
  }
}
