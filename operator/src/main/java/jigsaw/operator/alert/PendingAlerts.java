package jigsaw.operator.alert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.operator.alert.route.SendingRegion;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentAcknowledgements;
import jigsaw.operator.incident.NewsId;
import org.jspecify.annotations.Nullable;

/** Works out what one route has not been told yet. It does no I/O. One thread at a time asks. */
final class PendingAlerts {
  private static final String AFTER_RESTORE = "-r";
  private static final Pattern OUTAGE = Pattern.compile("(?:" + AFTER_RESTORE + "(\\d+))?-\\d+");

  private final AlertRoute route;
  private final Deliveries deliveries;
  private final RouteDeliveries sent;
  private final RiskPages risks;

  /** The ids of what fires at the receiver, as of {@link #seenMark}. */
  private final NavigableSet<String> firing = new TreeSet<>();

  private long seenMark;

  /** The news that the other side of a split has told of, and whose alerts it ends. */
  private final Set<String> toldBeforeSplit = new HashSet<>();

  /** By id, the outages' alerts that have fallen due. An outage may end before one is delivered. */
  private final Map<String, Alert> outages = new HashMap<>();

  /** By id, the closed incidents that need no more firing, as they were then. Most are. */
  private final Map<String, Incident> done = new HashMap<>();

  private @Nullable IncidentAcknowledgements toldNotes;

  private final ResetPause resetPause = new ResetPause();

  PendingAlerts(AlertRoute route, SendingRegion sender, Deliveries deliveries) {
    this.route = route;
    this.deliveries = deliveries;
    sent = new RouteDeliveries(route, sender, deliveries);
    risks = new RiskPages(sent);
  }

  /** Oldest first. What has fired is ended even if the route no longer carries it. */
  List<Alert> due(AlertInputs news) {
    followDeliveries();
    List<Alert> due = new ArrayList<>();
    if (route.hasEnded() && firing.isEmpty()) {
      return due;
    }
    if (!news.acknowledgements().equals(toldNotes) || done.size() > 2 * news.incidents().size()) {
      toldNotes = news.acknowledgements();
      done.clear();
    }
    Map<String, List<String>> byIncident =
        firing.stream()
            .filter(id -> !risks.fires(id))
            .collect(Collectors.groupingBy(Alert::incidentOf));
    Map<String, Incident> untoldRisks = new LinkedHashMap<>();
    for (Incident incident : news.incidents().reversed()) {
      byIncident
          .getOrDefault(incident.id(), List.of())
          .forEach(id -> addFired(id, incident, news, due));
      if (!route.hasEnded() && !incident.equals(done.get(incident.id()))) {
        addUnfired(incident, news.acknowledgements(), due, untoldRisks);
      }
    }
    risks.addDue(untoldRisks, news, due);
    due.replaceAll(alert -> alert.ratedBy(news.mission()));
    new NearAlerts(sent).addDue(firing, news, due);
    addOutages(news, due);
    addReset(news, due);
    Alert heartbeat = Alert.heartbeat(route, news.unheardShards(), news.nowMs());
    if (news.judging()
        && !route.hasEnded()
        && sent.sender().isHomeOf(route)
        && !sent.hasFired(heartbeat.id())) {
      due.add(heartbeat);
    }
    due.replaceAll(sent::withFirstLabels);
    return due;
  }

  /** It was found due at the first time, and the receiver had it by the second. */
  void delivered(Alert alert, long dueMs, long takenMs) {
    sent.add(alert, dueMs, takenMs);
  }

  private void followDeliveries() {
    long mark = deliveries.mark();
    List<String> changed = new ArrayList<>();
    for (String key : deliveries.changedSince(seenMark).reversed()) {
      sent.sentIdIn(key)
          .ifPresent(
              sentId -> {
                String id = NewsId.withoutSender(sentId);
                if (sent.sentAs(id).equals(sentId)) {
                  changed.add(id);
                } else {
                  toldBeforeSplit.addAll(sent.newsIn(sentId));
                }
              });
    }
    changed.forEach(risks::follow);
    firing.addAll(changed);
    firing.removeIf(id -> !sent.isFiring(id));
    seenMark = mark;
  }

  private void addFired(String id, Incident incident, AlertInputs news, List<Alert> due) {
    long endsMs = AlertEnds.of(id, incident, sent.firedMs(id), news);
    if (endsMs != 0 && sent.mayEnd(id, news.nowMs())) {
      due.add(Alert.ended(incident, Alert.episodeOf(id), endsMs));
    } else if (sent.needsRefresh(id, news)) {
      due.add(Alert.firing(incident, Alert.episodeOf(id)));
    }
  }

  private void addUnfired(
      Incident incident,
      IncidentAcknowledgements notes,
      List<Alert> due,
      Map<String, Incident> untoldRisks) {
    int episode = notes.episode(incident);
    String id = Alert.idOf(incident, episode);
    long closedMs = notes.closedMs(incident);
    // The other side ends its copy of a risk at a place that it has given up.
    boolean handedOver = closedMs == 0 && incident.kind().resolves() && !incident.isUrgent();
    boolean untold =
        !incident.isMerged()
            && (handedOver || !toldBeforeSplit.contains(id))
            && !notes.wasAcknowledgedElsewhere(incident)
            && route.isForRegionsOf(incident)
            && !sent.hasFired(id)
            && !sent.hasEnded(id)
            && (closedMs == 0 ? route.carries(incident) : isOwed(incident, id, closedMs));
    // A close call stays Unknown when its incident ends. The other risks are then gone.
    boolean gone = incident.resolvedMs() != 0 && incident.kind() != Incident.Kind.TOO_CLOSE;
    if (untold && incident.isUrgent()) {
      due.add(Alert.firing(incident, episode));
    } else if (untold && !risks.hasTold(id) && (!gone || risks.offers(id))) {
      untoldRisks.put(id, incident);
    } else if (closedMs != 0) {
      done.put(incident.id(), incident);
    }
  }

  /** Whether it closed while some version of the route carried it, and none has told of it. */
  private boolean isOwed(Incident incident, String id, long closedMs) {
    if (closedMs <= deliveries.upgradedMs() && sent.hasFired(incident.id())) {
      return false;
    }
    long newsMs = incident.course().newsMs();
    return (route.carries(incident) && closedMs >= route.addedMs())
        || (route.earlier().stream()
                .anyMatch(
                    was ->
                        was.carries(incident)
                            && closedMs >= was.addedMs()
                            && newsMs <= was.endedMs())
            && route.earlier().stream()
                .allMatch(
                    was -> !new RouteDeliveries(was, sent.sender(), deliveries).hasFired(id)));
  }

  /**
   * A node that may be cut off says only that, and nothing new of the nodes and shards that it
   * misses.
   */
  private void addOutages(AlertInputs news, List<Alert> due) {
    boolean inTouch = news.loneNode().isEmpty();
    news.regions()
        .forEach(
            (home, sinceMs) ->
                addOutage(
                    new MonitorFault.OfRegion(home),
                    sinceMs,
                    inTouch && sent.sender().reliesOn(route, home),
                    news,
                    due));
    boolean atHome = sent.sender().isHomeOf(route);
    news.nodes()
        .forEach(
            (node, sinceMs) -> {
              if (!node.equals(news.loneNode())) {
                addOutage(new MonitorFault.OfNode(node), sinceMs, inTouch && atHome, news, due);
                if (sinceMs == 0 && sent.isAlertmanager()) {
                  addOutage(new MonitorFault.Alone(node, true), 0, false, news, due);
                }
              }
            });
    news.shards()
        .forEach(
            (shard, sinceMs) ->
                addOutage(new MonitorFault.OfShard(shard), sinceMs, inTouch && atHome, news, due));
    long aloneSinceMs = news.shards().values().stream().reduce(0L, Math::max);
    if (!inTouch && aloneSinceMs != 0) {
      addOutage(
          new MonitorFault.Alone(news.loneNode(), sent.isAlertmanager()),
          aloneSinceMs,
          atHome,
          news,
          due);
    }
    addOutage(new MonitorFault.AfterRestore(), news.doubtSinceMs(), atHome, news, due);
  }

  /**
   * An outage is numbered by those that the route has seen end, so every sender gives one id. A
   * restore takes that count back, so the id also says which restore it follows.
   */
  private void addOutage(
      MonitorFault fault, long downSinceMs, boolean mayBegin, AlertInputs news, List<Alert> due) {
    long nowMs = news.nowMs();
    String stem = fault.name() + "-" + route.serial();
    String series =
        news.history().restoredMs() == 0
            ? stem
            : stem + AFTER_RESTORE + news.history().restoredMs();
    String id =
        IntStream.iterate(1, outage -> outage + 1)
            .mapToObj(outage -> series + "-" + outage)
            .filter(candidate -> !sent.hasEnded(candidate) || sent.isFiring(candidate))
            .findFirst()
            .orElseThrow();
    if (downSinceMs != 0
        && (sent.isFiring(id) ? sent.needsRefresh(id, news) : mayBegin && !route.hasEnded())) {
      outages.put(id, fault.firing(id, downSinceMs));
      due.add(outages.get(id));
    } else if (!sent.hasFired(id) && outages.containsKey(id)) {
      due.add(outages.get(id));
    }
    for (String fired : downSinceMs == 0 ? firing.tailSet(stem) : Set.<String>of()) {
      if (!fired.startsWith(stem)) {
        break;
      }
      if (restoreBefore(stem, fired) <= news.history().restoredMs() && sent.mayEnd(fired, nowMs)) {
        long sinceMs =
            sent.firedMs(fired) == Deliveries.UNDATED ? route.addedMs() : sent.firedMs(fired);
        due.add(fault.resolved(fired, sinceMs, nowMs));
      }
    }
  }

  /**
   * A webhook cannot be asked which alerts the cluster has forgotten, so it is told which it has
   * not. First the agents get time to send their lost events again.
   */
  private void addReset(AlertInputs news, List<Alert> due) {
    long forgottenMs = news.history().forgottenMs();
    String whole = "reset-" + route.serial() + AFTER_RESTORE + forgottenMs;
    if (forgottenMs == 0 || sent.isAlertmanager() || sent.hasEnded(whole)) {
      resetPause.rest();
      return;
    }
    ResetPause.Scope scope = resetPause.passed(news).orElse(null);
    String id = scope == ResetPause.Scope.FAULTS ? "partial-" + whole : whole;
    if (scope != null && !sent.hasEnded(id)) {
      List<String> regions = sent.sender().rosterRegions();
      due.add(Alert.reset(id, scope, forgottenMs, regions, standing(news, due), news.nowMs()));
    }
  }

  private Set<String> standing(AlertInputs news, List<Alert> due) {
    Set<String> standing = new TreeSet<>();
    firing.forEach(one -> standing.add(sent.sentAs(one)));
    due.stream().filter(Alert::firing).forEach(one -> standing.add(sent.sentAs(one.id())));
    // The receiver cannot tell by which route an alert came.
    news.routes().stream()
        .filter(other -> other.url().equals(route.url()))
        .flatMap(other -> new RouteDeliveries(other, sent.sender(), deliveries).firingAsSent())
        .forEach(standing::add);
    return standing;
  }

  /** The restore that one of a fault's ids follows. For any other id, one that is yet to come. */
  private static long restoreBefore(String stem, String id) {
    Matcher rest = OUTAGE.matcher(id.substring(stem.length()));
    if (!rest.matches()) {
      return Long.MAX_VALUE;
    }
    return rest.group(1) == null ? 0 : Long.parseLong(rest.group(1));
  }
}
