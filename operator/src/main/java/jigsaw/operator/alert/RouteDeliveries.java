package jigsaw.operator.alert;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.operator.alert.route.SendingRegion;
import jigsaw.operator.incident.NewsId;

/**
 * What one region has told one route, read from the deliveries of all. Ids here name no sender, but
 * for that of {@link #sentAs}.
 */
record RouteDeliveries(AlertRoute route, SendingRegion sender, Deliveries all) {
  /** Alertmanager forgets its alerts when it restarts. */
  private static final long REFRESH_MS = 60_000;

  private static final String FIRED = "+";
  private static final String ENDED = "-";
  private static final String MEMBERS = "=";

  /** It was found due at the first time, and the receiver had it by the second. */
  void add(Alert alert, long dueMs, long takenMs) {
    if (!alert.firing()) {
      all.add(key(alert.id(), ENDED), dueMs, Math.max(dueMs, lastFiredMs(alert.id())), "");
      return;
    }
    if (!alert.members().isEmpty() && members(alert.id()).isEmpty()) {
      all.add(key(alert.id(), MEMBERS), dueMs, dueMs, String.join(" ", alert.members()));
    }
    all.add(key(alert.id(), FIRED), dueMs, takenMs, alert.region());
  }

  /** The id that the receiver got, if the entry is this route's and no heartbeat. */
  Optional<String> sentIdIn(String key) {
    int length = key.length() - route.key().length() - 1;
    return length > 0
            && key.endsWith(route.key())
            && (FIRED + ENDED + MEMBERS).indexOf(key.charAt(length)) >= 0
            && !key.startsWith(Alert.HEARTBEAT)
        ? Optional.of(key.substring(0, length))
        : Optional.empty();
  }

  /** The news that a {@link RiskPage} told of. Empty for any other alert. */
  List<String> members(String id) {
    return split(all.label(key(id, MEMBERS)));
  }

  /** The news in an alert of any region. */
  List<String> newsIn(String sentId) {
    List<String> members = split(all.label(sentId + MEMBERS + route.key()));
    return members.isEmpty() ? List.of(NewsId.withoutSender(sentId)) : members;
  }

  /** The news that a page told of, whichever route it went to. */
  static List<String> members(Deliveries all, String id) {
    return split(all.labelOfAny(id + MEMBERS));
  }

  private static List<String> split(String ids) {
    return ids.isEmpty() ? List.of() : List.of(ids.split(" "));
  }

  boolean hasFired(String id) {
    return firedMs(id) != Deliveries.NEVER;
  }

  boolean hasEnded(String id) {
    return all.atMs(key(id, ENDED)) != Deliveries.NEVER;
  }

  /** Alertmanager goes by the last that it was told, also by a node that was cut off. */
  boolean isFiring(String id) {
    return hasFired(id)
        && (!hasEnded(id) || (isAlertmanager() && lastFiredMs(id) > all.lastMs(key(id, ENDED))));
  }

  /** It reads every key. */
  Stream<String> firingAsSent() {
    return all.changedSince(0).stream()
        .flatMap(key -> sentIdIn(key).stream())
        .map(NewsId::withoutSender)
        .filter(this::isFiring)
        .map(this::sentAs);
  }

  /** Alertmanager pages only for what still fires when its group is next due. */
  boolean mayEnd(String id, long nowMs) {
    return nowMs - firedMs(id) >= route.holdMs();
  }

  boolean needsRefresh(String id, AlertInputs news) {
    return isAlertmanager()
        && !route.hasEnded()
        && !news.history().superseded()
        && news.nowMs() - lastFiredMs(id) >= REFRESH_MS;
  }

  boolean isAlertmanager() {
    return route.format() == AlertRoute.Format.ALERTMANAGER;
  }

  /** When any node first delivered it. */
  long firedMs(String id) {
    return all.atMs(key(id, FIRED));
  }

  long lastFiredMs(String id) {
    return all.lastMs(key(id, FIRED));
  }

  /** The label with which it first fired, or empty. */
  String region(String id) {
    return all.label(key(id, FIRED));
  }

  /** With any other labels it would be another alert, and the first would never end. */
  Alert withFirstLabels(Alert alert) {
    String region = region(alert.id());
    Alert placed = (region.isEmpty() ? alert : alert.inRegion(region)).sentAs(sentAs(alert.id()));
    long firedMs = firedMs(alert.id());
    Alert rated = firedMs == Deliveries.UNDATED ? placed.unrated() : placed;
    return firedMs <= all.upgradedMs() ? rated.withoutClusterLabel() : rated;
  }

  /**
   * The id under which the receiver knows this region's alert. One that began unsigned stays so,
   * with the nodes that sent it: a region that has left those has only a copy of their deliveries.
   */
  String sentAs(String id) {
    if (!sender.signsIds()) {
      return id;
    }
    long unsignedMs = all.atMs(id + FIRED + route.key());
    return unsignedMs != Deliveries.NEVER && unsignedMs >= sender.foundedMs()
        ? id
        : sender.signed(id);
  }

  private String key(String id, String matter) {
    return sentAs(id) + matter + route.key();
  }
}
