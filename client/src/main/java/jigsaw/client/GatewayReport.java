package jigsaw.client;

import java.util.List;
import jigsaw.files.text.Json;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a gateway tells the nodes of itself. It is for operators to see, and decides no verdict. The
 * counts of messages begin with the gateway's run.
 *
 * @param timeMs the cluster's time when it was made
 * @param brokerProblem why the gateway does not hear its broker, or null if it does
 * @param heardRobots those whose last message is under a minute old
 * @param offTimeRobots those whose latest stamps are late or ahead
 * @param refusedMessages those that could not be read, and became doubt
 * @param unservedMessages those for robots that it does not serve
 * @param unserved the names of the latest few of those
 */
public record GatewayReport(
    long timeMs,
    @Nullable String brokerProblem,
    int heardRobots,
    int offTimeRobots,
    long messages,
    long refusedMessages,
    long unservedMessages,
    List<String> unserved) {
  /** The route that takes it. The signature of one of its robots stands for a token. */
  public static final String ROUTE = "gateway-report";

  public static final long PERIOD_MS = 2000;

  /** A gateway that has not reported for so long counts as silent. */
  public static final long SILENT_AFTER_MS = 5 * PERIOD_MS;

  public ObjectNode toJson() {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("reported_ms", timeMs)
            .put("broker_problem", brokerProblem)
            .put("robots_heard", heardRobots)
            .put("robots_off_time", offTimeRobots)
            .put("messages", messages)
            .put("refused_messages", refusedMessages)
            .put("unserved_messages", unservedMessages);
    unserved.forEach(json.putArray("unserved")::add);
    return json;
  }

  public static GatewayReport of(JsonNode json) {
    return new GatewayReport(
        json.path("reported_ms").asLong(0),
        json.hasNonNull("broker_problem") ? json.path("broker_problem").asString("") : null,
        json.path("robots_heard").asInt(0),
        json.path("robots_off_time").asInt(0),
        json.path("messages").asLong(0),
        json.path("refused_messages").asLong(0),
        json.path("unserved_messages").asLong(0),
        json.path("unserved").valueStream().map(name -> name.asString("")).toList());
  }
}
