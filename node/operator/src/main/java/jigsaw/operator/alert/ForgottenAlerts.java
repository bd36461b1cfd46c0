package jigsaw.operator.alert;

import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.Optional;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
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
  /** Between tries, and before the first, so that agents can send their lost events again. */
  static final long PAUSE_MS = 30_000;

  private static final Logger LOG = LoggerFactory.getLogger(ForgottenAlerts.class);
  private static final String SUMMARY =
      "The cluster was restored, and no longer has this incident. It alerts again if it is found again";

  private final AlertRoute route;
  private final Receiver alertmanager;
  private final Deliveries deliveries;
  private final AlertOrigin origin;

  /** 0 while the cluster does not judge. */
  private long dueMs;

  /** The restore whose alerts have been ended. */
  private volatile long endedForMs;

  ForgottenAlerts(
      AlertRoute route, Receiver alertmanager, Deliveries deliveries, AlertOrigin origin) {
    this.route = route;
    this.alertmanager = alertmanager;
    this.deliveries = deliveries;
    this.origin = origin;
  }

  /** Returns the thread that it has started, if a try is due. */
  Optional<Thread> start(AlertInputs news) {
    if (news.history().forgottenMs() <= endedForMs || !news.hasJudgedTheLostTime()) {
      dueMs = 0;
    } else if (dueMs == 0) {
      dueMs = Math.max(news.nowMs() + PAUSE_MS, news.history().forgottenMs() + route.holdMs());
    } else if (news.nowMs() >= dueMs) {
      dueMs = news.nowMs() + PAUSE_MS;
      return Optional.of(
          Thread.startVirtualThread(() -> end(news.history().forgottenMs(), news.nowMs())));
    }
    return Optional.empty();
  }

  private void end(long restoredMs, long nowMs) {
    try {
      ArrayNode ends = Json.MAPPER.createArrayNode();
      for (JsonNode alert : alertmanager.get()) {
        if (isForgotten(alert, restoredMs)) {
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
      endedForMs = restoredMs;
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

  private static long startsMs(JsonNode alert) {
    return Instant.from(OffsetDateTime.parse(alert.path("startsAt").asString(""))).toEpochMilli();
  }
}
