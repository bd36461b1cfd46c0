package jigsaw.operator.alert;

import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Where alerts come from.
 *
 * @param cluster tells it from others with that mission, and outlives a restore
 * @param console the sending node's
 * @param consoles every node's
 */
record AlertOrigin(String mission, String cluster, String console, List<String> consoles) {
  static final String CLUSTER_ANNOTATION = "cluster";

  /** Takes one of Alertmanager's. Those of release 0.4.0 name no cluster, but link to a node. */
  boolean hasSent(JsonNode alert) {
    JsonNode named = alert.path("annotations").path(CLUSTER_ANNOTATION);
    String link = alert.path("generatorURL").asString("");
    return alert.path("labels").path("mission").asString("").equals(mission)
        && (named.isMissingNode()
            ? consoles.stream().anyMatch(link::startsWith)
            : named.asString("").equals(cluster));
  }
}
