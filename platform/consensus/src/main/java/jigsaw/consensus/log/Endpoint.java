package jigsaw.consensus.log;

import io.microraft.RaftEndpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node as MicroRaft sees it. A record's hash is stable, which keeps simulations repeatable. */
public record Endpoint(int node) implements RaftEndpoint {
  /**
   * A voter that never answers. MicroRaft commits with half of an even number of voters, and such a
   * half can miss a majority of the voters before or after. With this one the number is odd, and
   * every quorum is a majority of the real voters.
   */
  public static final Endpoint ABSENT = new Endpoint(Integer.MAX_VALUE);

  public static int nodeOf(@Nullable RaftEndpoint endpoint) {
    return endpoint == null ? Leader.NONE : ((Endpoint) endpoint).node;
  }

  public static List<Integer> nodesOf(Collection<RaftEndpoint> endpoints) {
    List<Integer> nodes = new ArrayList<>(endpoints.size());
    for (RaftEndpoint endpoint : endpoints) {
      if (!endpoint.equals(ABSENT)) {
        nodes.add(nodeOf(endpoint));
      }
    }
    nodes.sort(null);
    return Collections.unmodifiableList(nodes);
  }

  static List<RaftEndpoint> of(List<Integer> nodes) {
    return nodes.stream().<RaftEndpoint>map(Endpoint::new).toList();
  }

  @Override
  public Object getId() {
    return node;
  }
}
