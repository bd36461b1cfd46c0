package jigsaw.node.http.orders;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import jigsaw.control.admin.Administration;
import jigsaw.control.orders.ShardGrowth;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.node.http.request.ApiException;
import jigsaw.node.http.request.ConfirmedAnswers;
import jigsaw.node.http.request.JsonFields;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.Reply;
import tools.jackson.databind.JsonNode;

/** Reads the orders by which a cluster gains shards. */
final class ShardActions {
  private static final String LONG_LOOKBACKS = "long_lookbacks";

  private ShardActions() {}

  static void addTo(Map<String, AdminEndpoints.Action> actions, NodeServices services) {
    actions.put("shards-add", AdminActions.of(ShardActions::add, "nodes", "most", LONG_LOOKBACKS));
    actions.put("places-move", AdminActions.of(body -> move(body, services), LONG_LOOKBACKS));
  }

  private static Administration.Change add(JsonNode body) {
    if (!body.path("nodes").isArray()) {
      throw new IllegalArgumentException("'nodes' must list the nodes that are running");
    }
    int most =
        body.has("most")
            ? (int) OrderFields.whole(body, "most", 1, Short.MAX_VALUE)
            : Short.MAX_VALUE;
    return new ShardGrowth(OrderFields.flag(body, LONG_LOOKBACKS))
        .addShards(
            JsonFields.namesIn(body.path("nodes")),
            nodes -> Math.min(most, nodes / PlacementPlanner.MIN_NODES));
  }

  /** Every shard must answer, so no place goes to one that does not decide yet. */
  private static Administration.Change move(JsonNode body, NodeServices services) {
    ShardGrowth growth = new ShardGrowth(OrderFields.flag(body, LONG_LOOKBACKS));
    new ConfirmedAnswers(services.administration()).require();
    int shards = services.queries().start().positions().size();
    List<List<List<Double>>> told =
        IntStream.range(0, shards).mapToObj(services.queries()::loads).toList().stream()
            .map(Reply::awaitSilently)
            .toList();
    Administration.Change change =
        growth.movePlaces(
            (rule, place) ->
                told.stream()
                    .filter(rates -> rule < rates.size() && place < rates.get(rule).size())
                    .mapToDouble(rates -> rates.get(rule).get(place))
                    .sum());
    return (current, nowMs) -> {
      if (current.placement().shardCount() != shards) {
        throw ApiException.unavailable("a shard has only just been added");
      }
      return change.applyTo(current, nowMs);
    };
  }
}
