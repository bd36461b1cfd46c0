package jigsaw.client;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import jigsaw.core.spec.Roster;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Joins the mission's status, which any node gives, with what each node says of itself. */
final class ClusterStatus {

  private final NodeRequests requests;
  private final Roster roster;
  private final String region;
  private @Nullable ObjectNode mission;

  ClusterStatus(NodeRequests requests, Roster roster, String region) {
    this.region = region;
    this.requests = requests;
    this.roster = roster;
  }

  ObjectNode gather(Failover failover) {
    NodeReports nodes =
        new NodeReports(
            requests.nodes(),
            roster,
            node -> requests.get(node, NodeRequests.target("node", "clocks", "true")));
    try {
      failover.ask(List.of(), this::fetchMission);
    } catch (UnreachableException e) {
      if (mission == null) {
        throw e;
      }
    }
    return nodes.addTo(Objects.requireNonNull(mission));
  }

  private boolean fetchMission(int node) throws IOException {
    ObjectNode answer = requests.get(node, NodeRequests.target("status", "region", region));
    mission = answer;
    if (answer.path("shards").valueStream().anyMatch(s -> !s.path("available").asBoolean())) {
      throw new IOException("it cannot reach every shard");
    }
    return true;
  }
}
