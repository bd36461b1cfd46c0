package jigsaw.operator.alert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentAcknowledgements;
import org.jspecify.annotations.Nullable;

/** Works out what one route has not been told yet. It does no I/O. */
final class PendingAlerts {
  /** Alertmanager forgets its alerts when it restarts. */
  private static final long REFRESH_MS = 60_000;

  private final AlertRoute route;
  private final Deliveries deliveries;

  /** When this node last told the receiver of each alert that fires. */
  private final Map<String, Long> toldMs = new HashMap<>();

  /** By id, the closed incidents whose end the receiver has, as they were then. Most are. */
  private final Map<String, Incident> done = new HashMap<>();

  private @Nullable IncidentAcknowledgements toldNotes;

  PendingAlerts(AlertRoute route, Deliveries deliveries) {
    this.route = route;
    this.deliveries = deliveries;
  }

  /** Oldest first. */
  List<Alert> due(AlertInputs news) {
    List<Alert> due = new ArrayList<>();
    if (!news.acknowledgements().equals(toldNotes) || done.size() > 2 * news.incidents().size()) {
      toldNotes = news.acknowledgements();
      done.clear();
    }
    for (Incident incident : news.incidents().reversed()) {
      if (!incident.equals(done.get(incident.id())) && route.carries(incident)) {
        addIncident(incident, news, due);
      }
    }
    news.nodes().forEach((node, sinceMs) -> addNode(node, sinceMs, news.nowMs(), due));
    Alert heartbeat = Alert.heartbeat(route, news.nowMs());
    if (news.judging() && !has(heartbeat.id(), true)) {
      due.add(heartbeat);
    }
    due.replaceAll(alert -> firedMs(alert.id()) == Deliveries.UNDATED ? alert.unrated() : alert);
    return due;
  }

  void delivered(Alert alert, long nowMs) {
    deliveries.add(keyOf(alert.id(), alert.firing()), nowMs);
    toldMs.computeIfPresent(alert.id(), (_, _) -> alert.firing() ? nowMs : null);
  }

  private void addIncident(Incident incident, AlertInputs news, List<Alert> due) {
    int episode = news.acknowledgements().episode(incident);
    for (int earlier = 1; earlier < episode; earlier++) {
      String id = Alert.idOf(incident, earlier);
      if (isFiring(id) && mayEnd(id, news.nowMs())) {
        due.add(Alert.ended(incident, earlier, incident.course().renewedMs()));
      }
    }
    String id = Alert.idOf(incident, episode);
    long closedMs = news.acknowledgements().closedMs(incident);
    if (isFiring(id)) {
      if (mayEnd(id, news.nowMs()) && closedMs != 0) {
        due.add(Alert.ended(incident, episode, closedMs));
      } else if (needsRefresh(id, news.nowMs())) {
        due.add(Alert.firing(incident, episode));
      }
    } else if (!has(id, false) && !incident.isMerged()) {
      boolean tooYoung =
          !incident.kind().isProved() && incident.waitedMs() < route.unknownAfterMs();
      if (!tooYoung && (closedMs == 0 || closedMs >= route.addedMs())) {
        due.add(Alert.firing(incident, episode));
      }
    }
    if (closedMs != 0 && episode == 1 && has(id, false)) {
      done.put(incident.id(), incident);
    }
  }

  /** An outage is numbered by those that the route has seen end, so every sender gives one id. */
  private void addNode(String node, long downSinceMs, long nowMs, List<Alert> due) {
    String id =
        IntStream.iterate(1, outage -> outage + 1)
            .mapToObj(outage -> "node-%s-%s-%s".formatted(node, route.serial(), outage))
            .filter(candidate -> !has(candidate, false))
            .findFirst()
            .orElseThrow();
    if (downSinceMs != 0 && (!isFiring(id) || needsRefresh(id, nowMs))) {
      due.add(Alert.nodeDown(id, node, downSinceMs));
    } else if (downSinceMs == 0 && isFiring(id) && mayEnd(id, nowMs)) {
      due.add(Alert.nodeBack(id, node, Math.max(route.addedMs(), firedMs(id)), nowMs));
    }
  }

  private boolean isFiring(String id) {
    return has(id, true) && !has(id, false);
  }

  /** Alertmanager pages only for what still fires when its group is next due. */
  private boolean mayEnd(String id, long nowMs) {
    return nowMs - firedMs(id) >= route.holdMs();
  }

  private boolean needsRefresh(String id, long nowMs) {
    return route.format() == AlertRoute.Format.ALERTMANAGER
        && nowMs - toldMs.computeIfAbsent(id, this::firedMs) >= REFRESH_MS;
  }

  /** When any node first delivered it. */
  private long firedMs(String id) {
    return deliveries.atMs(keyOf(id, true));
  }

  private boolean has(String id, boolean fired) {
    return deliveries.atMs(keyOf(id, fired)) != Deliveries.NEVER;
  }

  private String keyOf(String id, boolean fired) {
    return id + (fired ? "+" : "-") + route.name() + route.serial();
  }
}
