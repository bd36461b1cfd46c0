package jigsaw.swarm.bench;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import jigsaw.client.ClusterClient;
import tools.jackson.databind.JsonNode;

/**
 * The counters of the nodes that answer.
 *
 * @param byLife by node and the time of its last start
 * @param terms the highest Raft term of each group
 */
record NodeCounters(Map<String, JsonNode> byLife, Map<String, Double> terms) {
  static final NodeCounters NONE = new NodeCounters(Map.of(), Map.of());

  private static final Pattern TERM = Pattern.compile("jigsaw_raft_term\\{(.*)} (\\S+)");

  static NodeCounters read(ClusterClient client) {
    return read(client, IntStream.range(0, client.placement().nodes().size()).boxed().toList());
  }

  static NodeCounters read(ClusterClient client, List<Integer> nodes) {
    Map<String, JsonNode> byLife = new ConcurrentHashMap<>();
    Map<String, Double> terms = new ConcurrentHashMap<>();
    nodes.parallelStream()
        .forEach(
            node -> {
              try (BufferedReader metrics = client.open(node, "metrics")) {
                metrics
                    .lines()
                    .map(TERM::matcher)
                    .filter(Matcher::matches)
                    .forEach(
                        term ->
                            terms.merge(term.group(1), Double.valueOf(term.group(2)), Math::max));
                JsonNode document = client.documentOf(node, "node");
                byLife.put(
                    node + "@" + document.path("process").path("started"),
                    document.path("counters"));
              } catch (IOException | UncheckedIOException e) {
                // A node that is down has lost its counters.
              }
            });
    return new NodeCounters(byLife, terms);
  }

  /** The later counters, and these of the nodes that have died since. */
  NodeCounters then(NodeCounters later) {
    Map<String, JsonNode> all = new HashMap<>(byLife);
    all.putAll(later.byLife);
    return new NodeCounters(all, later.terms);
  }

  /** The counter's growth, summed over the nodes. One that has restarted counts from then. */
  double since(NodeCounters before, String name) {
    return byLife.keySet().stream()
        .mapToDouble(life -> of(life, name) - before.of(life, name))
        .sum();
  }

  double termsSince(NodeCounters before) {
    return before.terms.isEmpty()
        ? Double.NaN
        : before.terms.entrySet().stream()
            .mapToDouble(was -> terms.getOrDefault(was.getKey(), was.getValue()) - was.getValue())
            .sum();
  }

  private double of(String life, String name) {
    JsonNode counters = byLife.get(life);
    return counters == null ? 0 : counters.path(name).asDouble(0);
  }
}
