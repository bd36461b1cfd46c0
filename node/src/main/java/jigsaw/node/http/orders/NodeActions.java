package jigsaw.node.http.orders;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Growth;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.Succession;
import jigsaw.node.http.request.JsonFields;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Reply;
import jigsaw.operator.access.People;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;

/** Reads the orders about nodes. */
final class NodeActions {
  private static final int LAST_BASE_PORT = 65_533;

  private NodeActions() {}

  static void addTo(Map<String, AdminEndpoints.Action> actions, NodeServices services) {
    actions.put("region-add", AdminActions.of(NodeActions::addRegion, "name", "nodes"));
    actions.put("node-add", AdminActions.of(NodeActions::add, "name", "host", "site", "port"));
    actions.put(
        "node-drain",
        AdminActions.of(body -> NodeChanges.drain(JsonFields.text(body, "name")), "name"));
    actions.put(
        "node-revoke",
        AdminActions.of(
            body -> revoke(body, services), "name", "accept_loss", "admin_sha256", "read"));
    ShardActions.addTo(actions, services);
    actions.put("rebalance", AdminActions.of(_ -> NodeChanges.rebalance()));
  }

  /**
   * With new tokens, which then begin to count in the same revision. Named tokens end with the old
   * ones, since the node has been sent those too.
   */
  private static Administration.Change revoke(JsonNode body, NodeServices services) {
    boolean acceptLoss = OrderFields.flag(body, "accept_loss");
    String name = JsonFields.text(body, "name");
    Administration.Change revocation =
        Succession.distrust(services.administration().current(), name).isPresent()
            ? (current, _) ->
                Succession.distrust(current, name)
                    .orElseThrow(() -> new RefusedChangeException(name + " is already revoked"))
            : Reply.awaitSilently(services.revocations().apply(name)).revocation(acceptLoss);
    if (!body.has("admin_sha256") && !body.has("read")) {
      return revocation;
    }
    Administration.Change renewal = SecretActions.renew(body);
    return (current, nowMs) -> {
      Outcome revoked = revocation.applyTo(current, nowMs);
      Outcome ended = People.endingTokens(renewal.applyTo(revoked.next(), nowMs).next(), nowMs);
      return new Outcome(
          ended.next(),
          Stream.of(revoked.changes(), List.of("~ the admin token"), ended.changes())
              .flatMap(List::stream)
              .toList());
    };
  }

  private static Administration.Change addRegion(JsonNode body) {
    if (!body.path("nodes").isArray()) {
      throw new IllegalArgumentException(
          "'nodes' must be a list, each with the fields of node-add");
    }
    return Growth.begin(
        JsonFields.text(body, "name"),
        body.path("nodes").valueStream().map(NodeActions::nodeIn).toList());
  }

  private static Administration.Change add(JsonNode body) {
    return NodeChanges.add(nodeIn(body));
  }

  private static Placement.Node nodeIn(JsonNode body) {
    String name = JsonFields.text(body, "name");
    String host = JsonFields.text(body, "host");
    int port = (int) OrderFields.whole(body, "port", 1, LAST_BASE_PORT);
    if (!name.matches("[a-z][a-z0-9-]{0,31}")) {
      throw new IllegalArgumentException("'name' must be lower-case letters, digits and hyphens");
    } else if (!host.matches("[\\w.:-]+")) {
      throw new IllegalArgumentException("'host' must be a host name or an address");
    }
    String site = body.has("site") ? JsonFields.text(body, "site") : host;
    return new Placement.Node(name, site, host, port, port + 1, port + 2);
  }
}
