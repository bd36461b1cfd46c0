package jigsaw.operator.alert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.admin.Administration;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.operator.ScriptedShift;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.operator.alert.route.SendingRegion;
import jigsaw.operator.incident.Incident;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One route's receivers, and the orders and rounds that feed them, with no network. */
final class ScriptedPager {
  final ScriptedShift shift = new ScriptedShift();

  /** As a webhook would get them. */
  final List<JsonNode> messages = new ArrayList<>();

  /** What fires at Alertmanager: a URL with an alert's labels. */
  final Map<List<Object>, Alert> active = new HashMap<>();

  Deliveries deliveries = new Deliveries();
  SendingRegion sender = SendingRegion.NONE;
  Map<String, Long> regionsAway = Map.of();
  Map<Integer, Long> shards = Map.of();
  List<Integer> unheardShards = List.of();
  NearWatch near = new NearWatch();
  boolean judging;
  long restoredMs;
  long handedOverMs;
  boolean superseded;
  private final Map<List<Object>, PendingAlerts> senders = new HashMap<>();
  Configuration configuration =
      new Configuration(
          ScriptedShift.MISSION,
          new Placement(1, List.of(), 1, List.of(), List.of(), List.of(), List.of()));

  void add(Consumer<ObjectNode> options) {
    ObjectNode order = Json.MAPPER.createObjectNode().put("name", "pager").put("url", "http://p/");
    options.accept(order.put("hold", "0s"));
    order(AlertRoute.adding(order));
  }

  void remove() {
    order(AlertRoute.removing(Json.MAPPER.createObjectNode().put("name", "pager")));
  }

  void change(Mission mission) {
    configuration = configuration.withMission(mission);
    shift.mission = mission;
  }

  void order(Administration.Change change) {
    configuration = change.applyTo(configuration, ++shift.nowMs).next();
  }

  void round() {
    round(shift.book().incidents(shift.nowMs));
  }

  void round(List<Incident> incidents) {
    long nowMs = ++shift.nowMs;
    for (AlertRoute route : AlertRoute.served(configuration)) {
      PendingAlerts pending =
          senders.computeIfAbsent(
              List.of(route, sender, deliveries),
              _ -> new PendingAlerts(route, sender, deliveries));
      for (Alert alert :
          pending.due(
              new AlertInputs(
                  incidents,
                  shift::toDo,
                  shift.notes(),
                  Map.of(),
                  shards,
                  regionsAway,
                  "",
                  unheardShards,
                  judging,
                  0,
                  new SendersHistory(restoredMs, Math.max(restoredMs, handedOverMs), superseded),
                  AlertRoute.served(configuration),
                  configuration.mission(),
                  near.seen(),
                  nowMs))) {
        AlertOrigin origin = new AlertOrigin("m", "ours", sender, "", List.of());
        messages.add(alert.forWebhook(origin));
        List<Object> identity =
            List.of(route.url(), alert.forAlertmanager(origin, nowMs).path("labels"));
        active.compute(identity, (_, _) -> alert.firing() ? alert : null);
        pending.delivered(alert, nowMs, nowMs);
      }
    }
  }

  /** What another node knows once it has copied this one's deliveries. */
  Deliveries copyInto(Deliveries other) {
    ObjectNode page = Json.MAPPER.createObjectNode();
    deliveries.describeAfter(0, page);
    other.addAll(page);
    return other;
  }

  List<String> states() {
    return messages.stream().map(message -> message.path("state").asString()).toList();
  }

  long pages() {
    return states().stream().filter("firing"::equals).count();
  }
}
