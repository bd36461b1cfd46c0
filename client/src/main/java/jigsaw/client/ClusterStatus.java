package jigsaw.client;

import jigsaw.client.reading.ShortLists;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Roster;
import tools.jackson.databind.node.ObjectNode;

/** Joins the mission's status, which any node gives, with what each node says of itself. */
final class ClusterStatus {

  private final NodeRequests requests;
  private final Roster roster;
  private final String region;

  ClusterStatus(NodeRequests requests, Roster roster, String region) {
    this.region = region;
    this.requests = requests;
    this.roster = roster;
  }

  ObjectNode gather(Failover failover, int limit) {
    NodeReports nodes =
        new NodeReports(
            requests.nodes(),
            Homes.NONE,
            roster,
            node -> requests.get(node, NodeRequests.target("node", "clocks", "true")));
    String target =
        NodeRequests.target("status", "region", region, "limit", Integer.toString(limit));
    return ShortLists.cut(
        nodes.addTo(
            failover.askForWhole(node -> requests.get(node, target), ClusterClient::isWhole)),
        limit);
  }
}
