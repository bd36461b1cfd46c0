package jigsaw.node.http.orders;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.control.admin.Administration;
import jigsaw.control.orders.StandDownOrders;
import jigsaw.core.report.Coverage;
import jigsaw.core.spec.Fix;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.JsonFields;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Reply;
import tools.jackson.databind.JsonNode;

/** Reads the orders that stand agents down and resume them. */
final class StandDownActions {
  private static final int DEFAULT_RADIUS_M = 500;
  private static final int MOST_RADIUS_M = 20_000_000;

  private StandDownActions() {}

  static void addTo(Map<String, AdminEndpoints.Action> actions, NodeServices services) {
    actions.put(
        "agent-stand-down",
        AdminActions.of(
            body -> standDown(body, services), "agent", "agents", "squad", "from", "unheard"));
    actions.put(
        "agent-resume",
        AdminActions.of(
            body -> resume(body, services),
            "agent",
            "agents",
            "squad",
            "from",
            "lat",
            "lon",
            "radius"));
  }

  private static Administration.Change standDown(JsonNode body, NodeServices services) {
    boolean unheard = OrderFields.flag(body, "unheard");
    long askedMs = services.clock().nowMs();
    return MissionActions.dated(body, ordersIn(body, services).standDown(unheard, askedMs));
  }

  private static Administration.Change resume(JsonNode body, NodeServices services) {
    Fix at = MissionActions.position(body);
    if (at != null && at.latE7() == 0 && at.lonE7() == 0) {
      throw new IllegalArgumentException("0, 0 stands for no fix, and is no base");
    }
    long radiusM =
        body.has("radius") ? OrderFields.whole(body, "radius", 0, MOST_RADIUS_M) : DEFAULT_RADIUS_M;
    return MissionActions.dated(body, ordersIn(body, services).resume(at, (int) radiusM));
  }

  private static StandDownOrders ordersIn(JsonNode body, NodeServices services) {
    if (Stream.of("agent", "agents", "squad").filter(body::has).count() != 1) {
      throw new IllegalArgumentException("give either 'agents' or 'squad'");
    }
    String squad = body.has("squad") ? JsonFields.text(body, "squad") : "";
    List<String> names = squad.isEmpty() ? namesIn(body) : List.of();
    long fromMs = MissionActions.from(body);
    Map<Integer, Coverage> heard =
        Reply.awaitSilently(services.queries().situation()).agents().stream()
            .collect(Collectors.toMap(Coverage::agent, one -> one));
    return new StandDownOrders(
        names,
        squad,
        fromMs,
        agent ->
            Optional.ofNullable(heard.get(agent))
                .orElseThrow(
                    () ->
                        ApiException.unavailable(
                            "a shard that knows these agents cannot be asked")));
  }

  private static List<String> namesIn(JsonNode body) {
    if (body.has("agent")) {
      return List.of(JsonFields.text(body, "agent"));
    }
    JsonNode agents = body.path("agents");
    if (!agents.isArray()
        || agents.isEmpty()
        || !agents.valueStream().allMatch(JsonNode::isString)) {
      throw new IllegalArgumentException("'agents' must be a list of names");
    }
    return JsonFields.namesIn(agents);
  }
}
