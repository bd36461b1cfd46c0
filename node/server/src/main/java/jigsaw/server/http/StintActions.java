package jigsaw.server.http;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.report.Coverage;
import jigsaw.core.spec.Fix;
import jigsaw.mission.control.Administration;
import jigsaw.mission.control.StintOrders;
import tools.jackson.databind.JsonNode;

/** Reads the orders that stand agents down and resume them. */
final class StintActions {
  private static final int DEFAULT_RADIUS_M = 500;
  private static final int MOST_RADIUS_M = 20_000_000;

  private StintActions() {}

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

  private static StintOrders ordersIn(JsonNode body, NodeServices services) {
    if (Stream.of("agent", "agents", "squad").filter(body::has).count() != 1) {
      throw new IllegalArgumentException("give either 'agents' or 'squad'");
    }
    String squad = body.has("squad") ? AdminEndpoints.text(body, "squad") : "";
    List<String> names = squad.isEmpty() ? namesIn(body) : List.of();
    long fromMs = MissionActions.from(body);
    Map<Integer, Coverage> heard =
        Reply.awaitSilently(services.queries().situation()).agents().stream()
            .collect(Collectors.toMap(Coverage::agent, one -> one));
    return new StintOrders(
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
      return List.of(AdminEndpoints.text(body, "agent"));
    }
    JsonNode agents = body.path("agents");
    if (!agents.isArray()
        || agents.isEmpty()
        || !agents.valueStream().allMatch(JsonNode::isString)) {
      throw new IllegalArgumentException("'agents' must be a list of names");
    }
    return OrderRouter.namesIn(agents);
  }
}
