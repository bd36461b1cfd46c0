package jigsaw.node.http.orders;

import java.io.IOException;
import java.util.Map;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.region.RegionMap;
import jigsaw.control.admin.Administration;
import jigsaw.control.placement.Growth;
import jigsaw.control.placement.NodeChanges;
import jigsaw.core.scope.Territory;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.node.http.request.JsonFields;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Reply;
import jigsaw.regions.mirror.MirrorStatus;
import jigsaw.regions.mirror.Partners;
import jigsaw.regions.takeover.RegionGuard;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What the API says of a region's mirror, and the order to take another region over. */
public final class MirrorEndpoints {
  private static final int LAST_BASE_PORT = 65_533;

  private MirrorEndpoints() {}

  /** The region map as this node knows it, for a client that has lost a region's nodes. */
  public static void regionMap(NodeServices services, Reply reply) throws IOException {
    Configuration known = services.administration().current();
    RegionMap regionMap = Partners.regionMapOf(known);
    ObjectNode document = Json.MAPPER.createObjectNode();
    Growth.in(known)
        .ifPresent(
            growth -> {
              ObjectNode adding =
                  document
                      .putObject("adding")
                      .put("region", growth.region())
                      .put("awaits", growth.progress(known, services.clock().nowMs()));
              growth.nodes().stream()
                  .map(node -> known.placement().nodes().get(node).name())
                  .forEach(adding.putArray("nodes")::add);
            });
    NodeChanges.drained(known).stream()
        .map(known.placement().nodes()::get)
        .filter(node -> !node.isRevoked())
        .map(Placement.Node::name)
        .forEach(document.putArray("drained")::add);
    reply.document(
        document.put("atlas", new RegionMap(regionMap.regions(), Territory.NONE).encode()));
  }

  public static void describe(NodeServices services, ObjectNode node) {
    MirrorStatus status = services.guard().get().map(RegionGuard::status).orElse(null);
    if (status != null) {
      boolean whole = status.throughMs() > 0;
      ObjectNode mirror =
          node.putObject("mirror").put("region", services.administration().current().region());
      mirror.put("partner", status.partner().isEmpty() ? null : status.partner());
      mirror.put(
          "lag_ms",
          whole ? Long.valueOf(Math.max(0, services.clock().nowMs() - status.throughMs())) : null);
      mirror.put("through", whole ? Times.format(status.throughMs()) : null);
      if (!status.refusal().isEmpty()) {
        mirror.put("refusal", status.refusal());
      }
      if (!status.shortage().isEmpty()) {
        mirror.put("shortage", status.shortage());
      }
    }
  }

  static void addTo(Map<String, AdminEndpoints.Action> actions, NodeServices services) {
    actions.put(
        "take-over",
        AdminActions.of(body -> takeOver(body, services), "lost", "port", "accept_loss"));
  }

  private static Administration.Change takeOver(JsonNode body, NodeServices services) {
    String lost = JsonFields.text(body, "lost");
    int port = body.has("port") ? (int) OrderFields.whole(body, "port", 1, LAST_BASE_PORT) : 0;
    boolean acceptLoss = OrderFields.flag(body, "accept_loss");
    RegionGuard guard =
        services
            .guard()
            .get()
            .orElseThrow(() -> new RefusedChangeException("the cluster has no regions"));
    return Reply.awaitSilently(guard.planner().plan(lost, port, acceptLoss));
  }
}
