package jigsaw.operator.alert;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import jigsaw.files.Json;
import jigsaw.mission.control.AuditEntry;
import jigsaw.operator.incident.Incident;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Brings one route up to date with the incidents. One round runs at a time. */
final class Courier {
  private static final Logger LOG = LoggerFactory.getLogger(Courier.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final long RETRY_MS = 2000;
  private static final int ALERTMANAGER_BATCH = 200;

  /** Alertmanager forgets its alerts when it restarts. */
  private static final long REFRESH_MS = 60_000;

  private final Route route;
  private final Deliveries deliveries;
  private final HttpClient http;
  private final String mission;
  private final String console;
  private long refreshedMs;
  private long failedMs;
  private volatile String failure = "";

  Courier(Route route, Deliveries deliveries, HttpClient http, String mission, String console) {
    this.route = route;
    this.deliveries = deliveries;
    this.http = http;
    this.mission = mission;
    this.console = console;
  }

  /** Why the last attempt failed, or empty. */
  String failure() {
    return failure;
  }

  void deliver(List<Incident> newestFirst, Map<String, AuditEntry> acknowledged, long nowMs) {
    if (nowMs - failedMs < RETRY_MS) {
      return;
    }
    boolean batches = route.format() == Route.Format.ALERTMANAGER;
    boolean refresh = batches && nowMs - refreshedMs >= REFRESH_MS;
    List<Alert> due = new ArrayList<>();
    for (Incident incident : newestFirst.reversed()) {
      AuditEntry note = acknowledged.get(incident.id());
      long endedMs =
          incident.kind().resolves() || note == null ? incident.resolvedMs() : note.atMs();
      if (route.carries(incident) && (endedMs == 0 || endedMs >= route.addedMs())) {
        addDue(incident, endedMs, refresh, due);
      }
    }
    Alert heartbeat = Alert.heartbeat(route, nowMs);
    if (!deliveries.has(keyOf(heartbeat.id(), true))) {
      due.add(heartbeat);
    }
    try {
      int step = batches ? ALERTMANAGER_BATCH : 1;
      for (int from = 0; from < due.size(); from += step) {
        send(due.subList(from, Math.min(due.size(), from + step)), nowMs);
      }
      failure = "";
      refreshedMs = refresh ? nowMs : refreshedMs;
    } catch (IOException e) {
      if (failure.isEmpty()) {
        LOG.warn("Alerts to {} fail, and are tried again: {}", route.name(), e.getMessage());
      }
      failure = String.valueOf(e.getMessage());
      failedMs = System.currentTimeMillis();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void addDue(Incident incident, long endedMs, boolean refresh, List<Alert> due) {
    boolean fired = deliveries.has(keyOf(incident.id(), true));
    boolean ended = deliveries.has(keyOf(incident.id(), false));
    boolean tooYoung = incident.rule().isEmpty() && incident.waitedMs() < route.unknownAfterMs();
    if (ended || (tooYoung && !fired)) {
      return;
    }
    if (!fired || (refresh && endedMs == 0)) {
      due.add(Alert.firing(incident));
    } else if (endedMs != 0) {
      due.add(Alert.ended(incident, endedMs));
    }
  }

  private void send(List<Alert> alerts, long nowMs) throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder().timeout(TIMEOUT).header("Content-Type", "application/json");
    JsonNode body;
    if (route.format() == Route.Format.WEBHOOK) {
      Alert alert = alerts.getFirst();
      body = alert.forWebhook(mission, console);
      request.uri(route.url()).header("Idempotency-Key", alert.id() + "-" + alert.state());
    } else {
      body =
          Json.MAPPER
              .createArrayNode()
              .addAll(
                  alerts.stream()
                      .map(alert -> alert.forAlertmanager(mission, console, nowMs))
                      .toList());
      request.uri(URI.create(route.url().toString().replaceAll("/+$", "") + "/api/v2/alerts"));
    }
    request.POST(HttpRequest.BodyPublishers.ofString(body.toString()));
    // The request's own timeout ends with the headers, and would let a stalled body hold the route.
    CompletableFuture<HttpResponse<Void>> answer =
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding());
    try {
      int status = answer.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).statusCode();
      if (status / 100 != 2) {
        throw new IOException("it answered with status " + status);
      }
    } catch (ExecutionException | TimeoutException e) {
      answer.cancel(true);
      throw new IOException(
          Objects.requireNonNullElse(e.getCause(), e).getClass().getSimpleName(), e);
    }
    alerts.forEach(alert -> deliveries.add(keyOf(alert.id(), alert.firing())));
  }

  private String keyOf(String id, boolean firing) {
    return id + (firing ? "+" : "-") + route.name();
  }
}
