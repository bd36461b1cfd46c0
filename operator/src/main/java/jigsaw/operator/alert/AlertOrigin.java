package jigsaw.operator.alert;

import java.util.List;
import java.util.function.BiPredicate;
import jigsaw.operator.alert.route.SendingRegion;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Where alerts come from.
 *
 * @param cluster tells it from others with that mission, and outlives a restore
 * @param console the sending node's
 * @param consoles every node's
 */
record AlertOrigin(
    String mission, String cluster, SendingRegion region, String console, List<String> consoles) {
  static final String CLUSTER_ANNOTATION = "cluster";

  private static final String SENT_BY = "sent_by";

  /** Adds the sending region to those fields, if the cluster has regions. */
  ObjectNode signed(ObjectNode fields) {
    return region.name().isEmpty() ? fields : fields.put(SENT_BY, region.name());
  }

  /**
   * Takes one of Alertmanager's. Earlier releases name no cluster or region, but link to a node.
   */
  boolean hasSent(JsonNode alert) {
    String link = alert.path("generatorURL").asString("");
    BiPredicate<String, String> names =
        (field, own) -> {
          JsonNode named = alert.path("annotations").path(field);
          return named.isMissingNode()
              ? consoles.stream().anyMatch(link::startsWith)
              : named.asString("").equals(own);
        };
    return alert.path("labels").path("mission").asString("").equals(mission)
        && names.test(CLUSTER_ANNOTATION, cluster)
        && (region.name().isEmpty() || names.test(SENT_BY, region.name()));
  }
}
