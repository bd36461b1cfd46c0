package jigsaw.swarm.bench;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import jigsaw.client.ClusterClient;
import tools.jackson.databind.JsonNode;

/** The counters of the nodes that answer, by node and the time of its last start. */
record NodeCounters(Map<String, JsonNode> byLife) {
  static final NodeCounters NONE = new NodeCounters(Map.of());

  static NodeCounters read(ClusterClient client) {
    Map<String, JsonNode> byLife = new ConcurrentHashMap<>();
    IntStream.range(0, client.placement().nodes().size())
        .parallel()
        .forEach(
            node -> {
              try {
                JsonNode document = client.documentOf(node, "node");
                byLife.put(
                    node + "@" + document.path("process").path("started"),
                    document.path("counters"));
              } catch (IOException e) {
                // A node that is down has lost its counters.
              }
            });
    return new NodeCounters(byLife);
  }

  /** The counter's growth, summed over the nodes. One that has restarted counts from then. */
  double since(NodeCounters before, String name) {
    return byLife.keySet().stream()
        .mapToDouble(life -> of(life, name) - before.of(life, name))
        .sum();
  }

  private double of(String life, String name) {
    JsonNode counters = byLife.get(life);
    return counters == null ? 0 : counters.path(name).asDouble(0);
  }
}
