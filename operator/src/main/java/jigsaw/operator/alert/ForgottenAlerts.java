package jigsaw.operator.alert;

import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.operator.alert.route.Receiver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Ends the alerts that fired between a backup and its restore, and that the cluster has not found
 * again. Only Alertmanager still knows of them, so it is asked. One thread at a time starts it.
 */
final class ForgottenAlerts {
  private static final long RETRY_MS = 30_000;

  private static final Logger LOG = LoggerFactory.getLogger(ForgottenAlerts.class);
  private static final String SUMMARY =
      "The cluster was restored, and no longer has this incident. It alerts again if it is found again";

  private final AlertRoute route;
  private final Receiver alertmanager;
  private final Deliveries deliveries;
  private final AlertOrigin origin;

  private final ResetPause pause = new ResetPause();
  private long nextTryMs;

  /** For each scope, the restore whose alerts have been ended. */
  private final Map<ResetPause.Scope, Long> endedForMs = new ConcurrentHashMap<>();

  ForgottenAlerts(
      AlertRoute route, Receiver alertmanager, Deliveries deliveries, AlertOrigin origin) {
    this.route = route;
    this.alertmanager = alertmanager;
    this.deliveries = deliveries;
    this.origin = origin;
  }

  /** Returns the thread that it has started, if a try is due. */
  Optional<Thread> start(AlertInputs news) {
    long forgottenMs = news.history().forgottenMs();
    if (hasEnded(ResetPause.Scope.ALL, forgottenMs)) {
      pause.rest();
      return Optional.empty();
    }
    ResetPause.Scope scope = pause.passed(news).orElse(null);
    if (scope == null
        || hasEnded(scope, forgottenMs)
        || news.nowMs() < Math.max(nextTryMs, forgottenMs + route.holdMs())) {
      return Optional.empty();
    }
    nextTryMs = news.nowMs() + RETRY_MS;
    return Optional.of(Thread.startVirtualThread(() -> end(scope, forgottenMs, news.nowMs())));
  }

  private boolean hasEnded(ResetPause.Scope scope, long restoredMs) {
    return restoredMs <= endedForMs.getOrDefault(scope, 0L);
  }

  private void end(ResetPause.Scope scope, long restoredMs, long nowMs) {
    try {
      ArrayNode ends = Json.MAPPER.createArrayNode();
      for (JsonNode alert : alertmanager.get()) {
        if (isForgotten(alert, restoredMs)
            && (scope == ResetPause.Scope.ALL || isOfAFault(alert))) {
          ObjectNode end = ends.addObject().set("labels", alert.get("labels"));
          end.putObject("annotations").put("summary", SUMMARY);
          end.put("startsAt", Times.format(startsMs(alert)))
              .put("endsAt", Times.format(Alert.pastEndMs(startsMs(alert), nowMs, nowMs)));
        }
      }
      int status = ends.isEmpty() ? 200 : alertmanager.post(ends, Map.of(), nowMs);
      if (status / 100 != 2) {
        throw new IOException("it answered with status " + status);
      }
      endedForMs.put(scope, restoredMs);
    } catch (IOException | DateTimeParseException e) {
      LOG.warn(
          "Alerts at {} from before the restore cannot be ended yet: {}",
          route.name(),
          e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean isForgotten(JsonNode alert, long restoredMs) {
    JsonNode labels = alert.path("labels");
    return labels.path("alertname").asString("").startsWith("jigsaw_")
        && origin.hasSent(alert)
        && labels.has("id")
        && startsMs(alert) < restoredMs
        && !deliveries.hasFired(labels.get("id").asString());
  }

  private static boolean isOfAFault(JsonNode alert) {
    String name = alert.at("/labels/alertname").asString("");
    return MonitorFault.KINDS.stream().anyMatch(kind -> name.equals("jigsaw_" + kind));
  }

  private static long startsMs(JsonNode alert) {
    return Instant.from(OffsetDateTime.parse(alert.path("startsAt").asString(""))).toEpochMilli();
  }
}
