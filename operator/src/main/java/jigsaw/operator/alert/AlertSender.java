package jigsaw.operator.alert;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import jigsaw.files.text.Json;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.operator.alert.route.Receiver;
import jigsaw.operator.alert.route.SendingRegion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ArrayNode;

/**
 * Brings one route up to date. Rounds may overlap. An alert that fails is tried again by itself and
 * in another lane, so it holds none back.
 */
final class AlertSender {
  private static final Logger LOG = LoggerFactory.getLogger(AlertSender.class);
  private static final long RETRY_MS = 2000;
  private static final int MOST_RETRIES_IN_A_ROUND = 20;
  private static final int ALERTMANAGER_BATCH = 200;

  /** These refuse a message, which another node would fare no better with. */
  private static final Set<Integer> BAD_CONTENT = Set.of(400, 409, 413, 422);

  private record Failure(long atMs, String cause, boolean ofContent) {}

  private final AlertRoute route;
  private final PendingAlerts outbox;
  private final Receiver receiver;
  private final ForgottenAlerts forgotten;
  private final AlertOrigin origin;

  /** Of the alerts that are still due, by id. */
  private final Map<String, Failure> failures = new ConcurrentHashMap<>();

  private final Lanes lanes = new Lanes(this::send);

  /** The cluster's time at the latest round, and the steady clock's. */
  private record Round(long nowMs, long nanos) {}

  private volatile Round round = new Round(0, 0);

  AlertSender(AlertRoute route, Deliveries deliveries, AlertOrigin origin) {
    this.route = route;
    this.outbox = new PendingAlerts(route, origin.region(), deliveries);
    this.receiver = isWebhook() ? route.receiver() : route.receiver().under("/api/v2/alerts");
    this.forgotten = new ForgottenAlerts(route, receiver, deliveries, origin);
    this.origin = origin;
  }

  /** Why the latest of the waiting alerts failed, or empty. */
  String failure() {
    return failures.values().stream()
        .max(Comparator.comparingLong(Failure::atMs))
        .map(Failure::cause)
        .orElse("");
  }

  SendingRegion region() {
    return origin.region();
  }

  /** False if another node might do better. */
  boolean isAble() {
    return failures.values().stream().allMatch(Failure::ofContent);
  }

  /** Starts to send what is due, and returns the threads that it has started for that. */
  List<Thread> deliver(AlertInputs news) {
    round = new Round(news.nowMs(), System.nanoTime());
    List<Thread> started = new ArrayList<>(lanes.replan(underWay -> plan(news, underWay)));
    if (!isWebhook() && !route.hasEnded()) {
      forgotten.start(news).ifPresent(started::add);
    }
    return started;
  }

  /** Starts nothing more. */
  void stop() {
    lanes.replan(_ -> Map.of());
  }

  private Map<Lanes.Lane, List<List<Alert>>> plan(AlertInputs news, Set<String> underWay) {
    List<Alert> due = new ArrayList<>(outbox.due(news));
    failures.keySet().retainAll(due.stream().map(Alert::id).collect(Collectors.toSet()));
    due.removeIf(alert -> underWay.contains(alert.id()));
    List<Alert> fresh = due.stream().filter(alert -> failedMs(alert) == 0).toList();
    // An episode's end goes ahead of the next one's page, or it could read as that one's.
    Collection<List<Alert>> batches =
        isWebhook()
            ? fresh.stream()
                .collect(
                    Collectors.groupingBy(
                        alert -> Alert.incidentOf(alert.id()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values()
            : fresh.stream().gather(Gatherers.windowFixed(ALERTMANAGER_BATCH)).toList();
    Map<Lanes.Lane, List<List<Alert>>> plan =
        batches.stream()
            .collect(
                Collectors.groupingBy(
                    batch -> new Lanes.Lane(batch.stream().anyMatch(Alert::isPage), false),
                    HashMap::new,
                    Collectors.toList()));
    for (boolean pages : List.of(true, false)) {
      plan.put(
          new Lanes.Lane(pages, true),
          due.stream()
              .filter(alert -> alert.isPage() == pages && failedMs(alert) != 0)
              .filter(alert -> news.nowMs() - failedMs(alert) >= RETRY_MS)
              .sorted(Comparator.comparingLong(this::failedMs))
              .limit(MOST_RETRIES_IN_A_ROUND)
              .map(List::of)
              .toList());
    }
    return plan;
  }

  private void send(List<Alert> batch) {
    for (List<Alert> message :
        isWebhook() ? batch.stream().map(List::of).toList() : List.of(batch)) {
      try {
        post(message, round.nowMs());
      } catch (IOException e) {
        fail(message, new Failure(round.nowMs(), String.valueOf(e.getMessage()), false));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  /** Sends a test alert once, and returns why that failed, or empty. */
  String test(String severity, long nowMs) throws InterruptedException {
    try {
      int status = statusOfPost(List.of(Alert.test(route, severity, nowMs)), nowMs);
      return status / 100 == 2 ? "" : "it answered with status " + status;
    } catch (IOException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private int statusOfPost(List<Alert> alerts, long nowMs)
      throws IOException, InterruptedException {
    if (isWebhook()) {
      Alert alert = alerts.getFirst();
      return receiver.post(
          alert.forWebhook(origin),
          Map.of("Idempotency-Key", alert.sentId() + "-" + alert.state()),
          nowMs);
    }
    ArrayNode body = Json.MAPPER.createArrayNode();
    alerts.forEach(alert -> body.add(alert.forAlertmanager(origin, nowMs)));
    return receiver.post(body, Map.of(), nowMs);
  }

  private void post(List<Alert> alerts, long nowMs) throws IOException, InterruptedException {
    int status = statusOfPost(alerts, nowMs);
    if (status / 100 != 2) {
      String cause = "it answered with status " + status;
      fail(alerts, new Failure(nowMs, cause, BAD_CONTENT.contains(status)));
      return;
    }
    Round latest = round;
    long takenMs = latest.nowMs() + (System.nanoTime() - latest.nanos()) / 1_000_000;
    for (Alert alert : alerts) {
      outbox.delivered(alert, nowMs, takenMs);
      failures.remove(alert.id());
    }
  }

  private void fail(List<Alert> alerts, Failure failure) {
    if (failures.isEmpty()) {
      LOG.warn("Alerts to {} fail, and are tried again: {}", route.name(), failure.cause());
    }
    alerts.forEach(alert -> failures.put(alert.id(), failure));
  }

  private long failedMs(Alert alert) {
    Failure failure = failures.get(alert.id());
    return failure == null ? 0 : failure.atMs();
  }

  private boolean isWebhook() {
    return route.format() == AlertRoute.Format.WEBHOOK;
  }
}
