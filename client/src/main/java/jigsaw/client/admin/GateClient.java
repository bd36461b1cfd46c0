package jigsaw.client.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NodeRequests;
import jigsaw.client.UnreachableException;
import jigsaw.files.text.Json;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;

/** Finds the nodes that wait at the start-up gate, and ends their wait, with the admin token. */
public final class GateClient {
  /** One Raft member that waits for answers. */
  public record Wait(String node, String group, List<String> awaited) {}

  /** The waits, and the nodes that answered at all. */
  public record Survey(List<Wait> waits, List<String> running) {}

  private final NodeRequests requests;
  private final List<String> names;

  public GateClient(ClusterFolder folder) {
    Placement placement = ClusterClient.connect(folder).placement();
    requests = new NodeRequests(placement.nodes(), folder.trust().sslContext(), folder.forOrders());
    names = placement.nodes().stream().map(Placement.Node::name).toList();
  }

  public Survey survey() {
    List<Wait> waits = new ArrayList<>();
    List<String> running = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (int node = 0; node < names.size(); node++) {
      try {
        for (JsonNode wait : requests.get(node, NodeRequests.target("gate")).path("waiting")) {
          waits.add(
              new Wait(names.get(node), wait.path("group").asString(), texts(wait, "awaited")));
        }
        running.add(names.get(node));
      } catch (IOException e) {
        failures.add(requests.describe(node, e));
      }
    }
    if (running.isEmpty()) {
      throw new UnreachableException("No node answers: " + String.join("; ", failures));
    }
    return new Survey(waits, running);
  }

  /** Returns what each of the node's waiting members says that it may have lost. */
  public List<String> override(String name) {
    int node = names.indexOf(name);
    try {
      String target = NodeRequests.target("gate/override");
      return texts(requests.post(node, target, Json.MAPPER.createObjectNode()), "outcomes");
    } catch (IOException e) {
      throw new UnreachableException(requests.describe(node, e), e);
    }
  }

  private static List<String> texts(JsonNode document, String field) {
    return document.path(field).valueStream().map(JsonNode::asString).toList();
  }
}
