package jigsaw.client.folder;

import java.net.URI;
import java.util.List;
import jigsaw.files.text.Json;
import jigsaw.wire.Placement;
import tools.jackson.databind.node.ArrayNode;

/** The nodes in service, for Prometheus's file_sd_configs. It then sends a revoked one no token. */
public final class PrometheusTargets {
  public static final String FILE = "prometheus-targets.json";

  private PrometheusTargets() {}

  public static String of(List<Placement.Node> nodes) {
    ArrayNode groups = Json.MAPPER.createArrayNode();
    ArrayNode targets = groups.addObject().putArray("targets");
    nodes.stream()
        .filter(node -> !node.isRevoked())
        .forEach(node -> targets.add(URI.create(node.consoleAddress()).getRawAuthority()));
    return groups + "\n";
  }
}
