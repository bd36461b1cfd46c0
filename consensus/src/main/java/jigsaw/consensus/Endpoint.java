package jigsaw.consensus;

import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node as MicroRaft sees it. A record's hash is stable, which keeps simulations repeatable. */
record Endpoint(int node) implements RaftEndpoint {
  static int nodeOf(@Nullable RaftEndpoint endpoint) {
    return endpoint == null ? Group.NO_LEADER : ((Endpoint) endpoint).node;
  }

  static List<Integer> nodesOf(Collection<RaftEndpoint> endpoints) {
    return endpoints.stream().map(Endpoint::nodeOf).sorted().toList();
  }

  static List<RaftEndpoint> of(List<Integer> nodes) {
    return nodes.stream().<RaftEndpoint>map(Endpoint::new).toList();
  }

  @Override
  public Object getId() {
    return node;
  }
}
