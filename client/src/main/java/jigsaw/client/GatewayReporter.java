package jigsaw.client;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.files.text.Json;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.SigningKey;
import tools.jackson.databind.node.ObjectNode;

/** Sends a gateway's reports to every node of one region, and follows the nodes as they change. */
public final class GatewayReporter {
  private final Set<Integer> underWay = ConcurrentHashMap.newKeySet();
  private final ClusterFolder home;
  private final Consumer<String> refusals;
  private NodeRequests requests;
  private long placementVersion;

  /** It tells {@code refusals}, on any thread, why a node would not take a report. */
  public GatewayReporter(ClusterFolder home, Consumer<String> refusals) {
    this.home = home;
    this.refusals = refusals;
    Placement placement = home.latestPlacement();
    requests = new NodeRequests(placement.nodes(), home.trust().sslContext(), "none");
    placementVersion = placement.version();
  }

  /** After a take-over none of the nodes that it knew is left to name the new ones. */
  public void followFolder() {
    learn(home.latestPlacement());
  }

  /** It does not wait for the answers. The robot must be one of the gateway's in that region. */
  public synchronized void send(
      GatewayReport report, String mission, String robot, SigningKey key) {
    String text = report.toJson().toString();
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("agent", robot)
            .put("report", text)
            .put("signature", key.signGatewayReport(mission, robot, text))
            .put("placement_version", placementVersion);
    NodeRequests known = requests;
    for (int node = 0; node < known.nodes().size(); node++) {
      int to = node;
      if (!known.nodes().get(to).hasDeparted() && underWay.add(to)) {
        Thread.startVirtualThread(() -> post(known, to, body));
      }
    }
  }

  private void post(NodeRequests known, int node, ObjectNode body) {
    try {
      ObjectNode answer = known.post(node, NodeRequests.target(GatewayReport.ROUTE), body);
      if (answer.has("placement")) {
        learn(Placement.read(new ByteReader(answer.path("placement").binaryValue())));
      }
    } catch (RefusedException e) {
      refusals.accept(String.valueOf(e.getMessage()));
    } catch (IOException _) {
      // The other nodes have the report, and this one gets the next.
    } finally {
      underWay.remove(node);
    }
  }

  private synchronized void learn(Placement told) {
    if (told.version() > placementVersion) {
      placementVersion = told.version();
      requests = requests.to(told.nodes());
    }
  }
}
