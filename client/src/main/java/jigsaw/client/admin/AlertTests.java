package jigsaw.client.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NodeRequests;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.files.text.Json;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Has a node send a test alert, with an admin's token. */
public final class AlertTests {
  private AlertTests() {}

  /**
   * Asks one region after another, until one has the route. Returns what its node says.
   *
   * @throws RefusedException if none has it
   * @throws UnreachableException if one that may have it does not answer
   */
  public static JsonNode send(ClusterFolder folder, String route, String severity) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("name", route).put("severity", severity);
    List<RuntimeException> failures = new ArrayList<>();
    for (ClusterFolder region : folder.parts()) {
      try {
        return sendFrom(region, body);
      } catch (UnreachableException away) {
        failures.addFirst(away);
      } catch (RefusedException refusal) {
        failures.add(refusal);
      }
    }
    throw failures.getFirst();
  }

  /** The first node that answers is the one that usually sends the alerts too. */
  private static JsonNode sendFrom(ClusterFolder region, ObjectNode body) {
    Placement placement = ClusterClient.connect(region).placement();
    NodeRequests requests =
        new NodeRequests(placement.nodes(), region.trust().sslContext(), region.forOrders());
    List<String> failures = new ArrayList<>();
    for (int node : placement.controlMembers().stream().sorted().toList()) {
      try {
        return requests.post(node, NodeRequests.target("alerts/test"), body);
      } catch (IOException e) {
        failures.add(requests.describe(node, e));
      }
    }
    throw new UnreachableException("No node answers: " + String.join("; ", failures));
  }
}
