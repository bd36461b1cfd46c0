package jigsaw.operator.alert;

import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.files.Json;
import jigsaw.files.Times;
import jigsaw.operator.incident.Incident;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One message to one route. A repeat has the same id and state.
 *
 * @param content the incident, or what stands for one in a heartbeat
 * @param endsMs when it ended or, for a heartbeat, lapses; 0 while it fires
 */
record Alert(ObjectNode content, boolean firing, long startsMs, long endsMs) {
  /** Alertmanager takes silence for recovery unless told that an alert lasts. */
  private static final long INDEFINITELY_MS = Duration.ofDays(3650).toMillis();

  private static final int MISSED_HEARTBEATS = 3;

  static Alert firing(Incident incident) {
    return new Alert(incident.toJson().putNull("resolved"), true, incident.foundMs(), 0);
  }

  static Alert ended(Incident incident, long endsMs) {
    return new Alert(
        incident.toJson(), false, incident.foundMs(), Math.max(endsMs, incident.foundMs()));
  }

  static Alert heartbeat(Route route, long nowMs) {
    ObjectNode content =
        Json.MAPPER.createObjectNode().put("id", "heartbeat-" + nowMs / route.heartbeatMs());
    content
        .put("kind", "heartbeat")
        .put("summary", "The monitor is judging and can reach this route");
    return new Alert(
        content, true, route.addedMs(), nowMs + MISSED_HEARTBEATS * route.heartbeatMs());
  }

  String id() {
    return content.path("id").asString();
  }

  boolean isHeartbeat() {
    return content.path("kind").asString().equals("heartbeat");
  }

  /** An incident that no evidence can end is acknowledged, and never resolved. */
  String state() {
    return firing ? "firing" : content.hasNonNull("resolved") ? "resolved" : "acknowledged";
  }

  ObjectNode forWebhook(String mission, String console) {
    return content
        .deepCopy()
        .put("version", 1)
        .put("state", state())
        .put("mission", mission)
        .put("link", link(console));
  }

  ObjectNode forAlertmanager(String mission, String console, long nowMs) {
    ObjectNode alert = Json.MAPPER.createObjectNode();
    ObjectNode labels =
        alert.putObject("labels").put("alertname", "jigsaw_" + content.path("kind").asString());
    labels.put("mission", mission);
    if (!isHeartbeat()) {
      Stream.of("id", "rule", "place", "squad")
          .filter(content::has)
          .forEach(label -> labels.set(label, content.get(label)));
      labels.put(
          "region",
          content
              .path("regions")
              .valueStream()
              .map(JsonNode::asString)
              .collect(Collectors.joining(",")));
    }
    alert.putObject("annotations").set("summary", content.get("summary"));
    alert
        .put("startsAt", Times.format(startsMs))
        .put("endsAt", Times.format(endsMs != 0 ? endsMs : nowMs + INDEFINITELY_MS));
    return alert.put("generatorURL", link(console));
  }

  private String link(String console) {
    return isHeartbeat() ? console : console + "#incident=" + id();
  }
}
