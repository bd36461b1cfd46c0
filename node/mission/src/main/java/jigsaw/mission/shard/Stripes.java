package jigsaw.mission.shard;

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

  void send(Set<Source> to, FromShard message) {
    byte[] bytes = message.toBytes();
    to.forEach(each -> peers.send(each.node(), FromShard.topic(each.stripe()), bytes));
  }

  /** The stripes that hold a replica of any of the squads. */
  Set<Source> holding(IntStream squads) {
    Placement now = placement.get();
    Set<Source> sources = new TreeSet<>();
    for (int squad : squads.toArray()) {
      // The shard's log can bring a new squad before this node has heard where it is.
      if (squad < now.squadReplicas().size()) {
        now.membership(squad)
            .holders()
            .forEach(node -> sources.add(new Source(node, now.stripeOf(squad))));
      }
    }
    return sources;
  }
}
