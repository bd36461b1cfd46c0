package jigsaw.operator.alert;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.files.text.Json;
import jigsaw.host.Disk;
import jigsaw.mission.control.Configuration;
import jigsaw.operator.SavedState;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentTracker;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends alerts at least once. Every member of the control group knows the same incidents and copies
 * the others' deliveries; for each route, the first that is able sends. Two senders at once cause
 * only repeats, so this needs no election.
 */
public final class Dispatcher {
  private static final long ROUND_MS = 250;
  private static final long COMPARE_EVERY_MS = 1000;
  private static final long CHECK_NODES_EVERY_MS = 2000;
  private static final long SAVE_EVERY_MS = 10_000;

  private final int self;
  private final IncidentTracker tracker;
  private final Supplier<Configuration> configuration;
  private final Supplier<ClusterClient> cluster;
  private final SavedState saved;
  private final Deliveries deliveries = new Deliveries();
  private final Map<AlertRoute, AlertSender> alertSenders = new ConcurrentHashMap<>();
  private final Map<AlertSender, Thread> rounds = new HashMap<>();
  private final Map<Integer, Long> copiedThrough = new ConcurrentHashMap<>();
  private final NodeWatch nodes = new NodeWatch();
  private final LongSupplier clockMs;

  /** The routes that no earlier member was serving when the others were last asked. */
  private volatile List<AlertRoute> own = List.of();

  public Dispatcher(
      int self,
      IncidentTracker tracker,
      Supplier<Configuration> configuration,
      Supplier<ClusterClient> cluster,
      LongSupplier clockMs,
      Disk disk) {
    this.clockMs = clockMs;
    this.self = self;
    this.tracker = tracker;
    this.configuration = configuration;
    this.cluster = cluster;
    this.saved = new SavedState(disk, "deliveries");
  }

  /** The routes, how this node fares with each, and its deliveries after a number. */
  public ObjectNode describe(long after) {
    ObjectNode document = Json.MAPPER.createObjectNode();
    ArrayNode routes = document.putArray("routes");
    for (AlertRoute route : AlertRoute.in(configuration.get())) {
      AlertSender alertSender = alertSenders.get(route);
      String failure = alertSender == null ? "" : alertSender.failure();
      boolean able = (alertSender == null || alertSender.isAble()) && tracker.isCurrent();
      routes.add(route.describe().put("failure", failure).put("able", able));
    }
    deliveries.describeAfter(after, document);
    return document;
  }

  /** Sends until the thread is interrupted. */
  public void send() throws InterruptedException {
    while (true) {
      Thread.sleep(ROUND_MS);
      Configuration now = configuration.get();
      List<AlertRoute> routes = routesOf(now).stream().filter(own::contains).toList();
      alertSenders.keySet().retainAll(routes);
      rounds.values().removeIf(round -> !round.isAlive());
      if (!routes.isEmpty()) {
        startRounds(routes, now);
      }
    }
  }

  /** Compares deliveries with the other members until the thread is interrupted. */
  public void compare() throws InterruptedException {
    saved.load(deliveries::restore);
    long savedMark = deliveries.mark();
    long savedAtMs = 0;
    while (true) {
      Configuration now = configuration.get();
      List<AlertRoute> routes = routesOf(now);
      Set<String> served =
          routes.isEmpty() ? Set.of() : askOthers(now.placement().controlMembers());
      own = routes.stream().filter(route -> !served.contains(route.name())).toList();
      if (deliveries.mark() != savedMark
          && System.currentTimeMillis() - savedAtMs > SAVE_EVERY_MS) {
        savedMark = deliveries.mark();
        savedAtMs = System.currentTimeMillis();
        saved.save(deliveries.snapshot());
      }
      Thread.sleep(COMPARE_EVERY_MS);
    }
  }

  /** Checks the nodes, while there is a route to tell, until the thread is interrupted. */
  public void watchNodes() throws InterruptedException {
    while (true) {
      if (routesOf(configuration.get()).isEmpty()) {
        nodes.forget();
      } else {
        nodes.check(cluster.get(), clockMs.getAsLong());
      }
      Thread.sleep(CHECK_NODES_EVERY_MS);
    }
  }

  private List<AlertRoute> routesOf(Configuration now) {
    return now.placement().controlMembers().contains(self) ? AlertRoute.in(now) : List.of();
  }

  private void startRounds(List<AlertRoute> routes, Configuration now) {
    long nowMs = clockMs.getAsLong();
    // A shard that is away must not silence the others' breaches, nor the news of dead nodes.
    List<Incident> incidents = tracker.isCaughtUp() ? tracker.incidents() : List.of();
    AlertInputs news =
        new AlertInputs(
            incidents, tracker.acknowledgements(), nodes.nodes(nowMs), tracker.isCurrent(), nowMs);
    for (AlertRoute route : routes) {
      AlertSender alertSender =
          alertSenders.computeIfAbsent(route, _ -> newAlertSender(route, now));
      rounds.computeIfAbsent(
          alertSender, _ -> Thread.startVirtualThread(() -> alertSender.deliver(news)));
    }
  }

  private AlertSender newAlertSender(AlertRoute route, Configuration now) {

    return new AlertSender(
        route,
        deliveries,
        now.mission().name(),
        now.placement().nodes().get(self).consoleAddress());
  }

  private Set<String> askOthers(List<Integer> members) {
    Set<String> served = new HashSet<>();
    for (int member : members) {
      for (JsonNode route : member == self ? Json.MAPPER.missingNode() : copyFrom(member)) {
        if (member < self && route.path("able").asBoolean()) {
          served.add(route.path("name").asString());
        }
      }
    }
    return served;
  }

  /** Takes over a member's deliveries and returns its routes; none if it does not answer. */
  private JsonNode copyFrom(int member) {
    try {
      ObjectNode answer;
      do {
        answer =
            cluster
                .get()
                .documentOf(
                    member, "alerts", "after", copiedThrough.getOrDefault(member, 0L).toString());
        deliveries.addAll(answer);
        copiedThrough.put(member, answer.path("through").asLong());
      } while (answer.path("more").asBoolean());
      return answer.path("routes");
    } catch (IOException | RefusedException away) {
      return Json.MAPPER.missingNode();
    }
  }
}
