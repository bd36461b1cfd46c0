package jigsaw.operator.alert;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import jigsaw.files.text.Json;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ArrayNode;

/**
 * Brings one route up to date. One round runs at a time. An alert that fails is tried again by
 * itself and after the others, so it holds none back.
 */
final class AlertSender {
  private static final Logger LOG = LoggerFactory.getLogger(AlertSender.class);
  private static final long RETRY_MS = 2000;
  private static final int MOST_FAILURES_IN_A_ROUND = 20;
  private static final int ALERTMANAGER_BATCH = 200;

  /** These refuse a message, which another node would fare no better with. */
  private static final Set<Integer> BAD_CONTENT = Set.of(400, 409, 413, 422);

  private record Failure(long atMs, String cause, boolean ofContent) {}

  private final AlertRoute route;
  private final PendingAlerts outbox;
  private final Receiver receiver;
  private final String mission;
  private final String console;

  /** Of the alerts that are still due, by id. */
  private final Map<String, Failure> failures = new ConcurrentHashMap<>();

  private long unreachableAtMs;

  AlertSender(AlertRoute route, Deliveries deliveries, String mission, String console) {
    this.route = route;
    this.outbox = new PendingAlerts(route, deliveries);
    this.receiver = isWebhook() ? route.receiver() : route.receiver().under("/api/v2/alerts");
    this.mission = mission;
    this.console = console;
  }

  /** Why the latest of the waiting alerts failed, or empty. */
  String failure() {
    return failures.values().stream()
        .max(Comparator.comparingLong(Failure::atMs))
        .map(Failure::cause)
        .orElse("");
  }

  /** False if another node might do better. */
  boolean isAble() {
    return failures.values().stream().allMatch(Failure::ofContent);
  }

  void deliver(AlertInputs news) {
    long nowMs = news.nowMs();
    if (nowMs - unreachableAtMs < RETRY_MS) {
      return;
    }
    List<Alert> due = outbox.due(news);
    failures.keySet().retainAll(due.stream().map(Alert::id).collect(Collectors.toSet()));
    Stream<List<Alert>> fresh =
        due.stream()
            .filter(alert -> failedMs(alert) == 0)
            .gather(Gatherers.windowFixed(isWebhook() ? 1 : ALERTMANAGER_BATCH));
    Stream<List<Alert>> again =
        due.stream()
            .filter(alert -> failedMs(alert) != 0 && nowMs - failedMs(alert) >= RETRY_MS)
            .sorted(Comparator.comparingLong(this::failedMs))
            .map(List::of);
    int failed = 0;
    for (List<Alert> batch : Stream.concat(fresh, again).toList()) {
      try {
        failed += send(batch, nowMs) ? 0 : 1;
      } catch (IOException e) {
        fail(batch, new Failure(nowMs, String.valueOf(e.getMessage()), false));
        unreachableAtMs = nowMs;
        return;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
      if (failed == MOST_FAILURES_IN_A_ROUND) {
        return;
      }
    }
  }

  private boolean send(List<Alert> alerts, long nowMs) throws IOException, InterruptedException {
    int status;
    if (isWebhook()) {
      Alert alert = alerts.getFirst();
      status =
          receiver.post(
              alert.forWebhook(mission, console),
              Map.of("Idempotency-Key", alert.id() + "-" + alert.state()));
    } else {
      ArrayNode body = Json.MAPPER.createArrayNode();
      alerts.forEach(alert -> body.add(alert.forAlertmanager(mission, console, nowMs)));
      status = receiver.post(body, Map.of());
    }
    if (status / 100 != 2) {
      String cause = "it answered with status " + status;
      fail(alerts, new Failure(nowMs, cause, BAD_CONTENT.contains(status)));
      return false;
    }
    for (Alert alert : alerts) {
      outbox.delivered(alert, nowMs);
      failures.remove(alert.id());
    }
    return true;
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
