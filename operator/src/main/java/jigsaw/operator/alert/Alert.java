package jigsaw.operator.alert;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.rule.Setting;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.operator.alert.route.AlertRoute;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.NewsId;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One message to one route. A repeat has the same id and state.
 *
 * @param content the incident, or what stands for one
 * @param endsMs when it ended or, for a heartbeat, lapses; 0 while it fires
 */
record Alert(ObjectNode content, boolean firing, long startsMs, long endsMs) {
  /** Alertmanager takes silence for recovery unless told that an alert lasts. */
  private static final long INDEFINITELY_MS = Duration.ofDays(3650).toMillis();

  /** Of two ends that are both ahead of its own clock, Alertmanager keeps the later. */
  private static final long CLOCK_MARGIN_MS = Duration.ofMinutes(5).toMillis();

  static final String HEARTBEAT = "heartbeat-";

  private static final int MISSED_HEARTBEATS = 3;
  private static final long LEAST_TEST_MS = 60_000;

  /** Only for Alertmanager: an incident gains regions, but a label must not change. */
  static final String REGION_LABEL = "region";

  static final String SEVERITY = "severity";
  static final String MEMBERS = "covers";

  /** Marks the content of an alert that first fired without that label. No receiver gets it. */
  private static final String NO_CLUSTER_LABEL = "no_cluster_label";

  /** In the content, the id that receivers get in place of {@link #id}, if that is another. */
  private static final String SENT_AS = "sent_as";

  /** Receivers drop an id that they have seen, so each episode of an incident has its own. */
  static String idOf(Incident incident, int episode) {
    return new NewsId(incident.id(), episode).text();
  }

  static Alert firing(Incident incident, int episode) {
    return new Alert(contentOf(incident, episode).putNull("resolved"), true, incident.foundMs(), 0);
  }

  static Alert ended(Incident incident, int episode, long endsMs) {
    ObjectNode content = contentOf(incident, episode);
    if (incident.kind().resolves()
        || (!incident.isMerged() && incident.course().wasResolvedAt(endsMs))) {
      content.put("resolved", Times.format(endsMs));
    }
    return new Alert(content, false, incident.foundMs(), endsMs);
  }

  /** The incident's id in that of one of its episodes. */
  static String incidentOf(String id) {
    return NewsId.parse(id).incident();
  }

  static int episodeOf(String id) {
    return NewsId.parse(id).number();
  }

  private static ObjectNode contentOf(Incident incident, int episode) {
    return incident
        .toJson()
        .put("id", idOf(incident, episode))
        .put("incident", incident.id())
        .put("latest", idOf(incident, Math.max(episode, incident.course().news().latest())))
        .put(SEVERITY, incident.kind().isCritical() ? "critical" : "warning")
        .put("urgent", incident.isUrgent())
        .put(REGION_LABEL, String.join(",", incident.firstRegions()));
  }

  static Alert heartbeat(AlertRoute route, List<Integer> unheardShards, long nowMs) {
    ObjectNode content =
        Json.MAPPER.createObjectNode().put("id", HEARTBEAT + nowMs / route.heartbeatMs());
    content
        .put("kind", "heartbeat")
        .put(
            "summary",
            "The monitor is judging and can reach this route"
                + (unheardShards.isEmpty()
                    ? ""
                    : ", but these shards are unavailable: " + unheardShards));
    unheardShards.forEach(content.putArray("unavailable_shards")::add);
    return new Alert(
        content, true, route.addedMs(), nowMs + MISSED_HEARTBEATS * route.heartbeatMs());
  }

  /** Tells a webhook which of the sender's alerts from before a restore still fire. */
  static Alert reset(
      String id,
      ResetPause.Scope scope,
      long restoredMs,
      List<String> regions,
      Collection<String> firing,
      long nowMs) {
    boolean whole = scope == ResetPause.Scope.ALL;
    ObjectNode content =
        Json.MAPPER.createObjectNode().put("id", id).put("kind", whole ? "reset" : "partial_reset");
    if (!whole) {
      MonitorFault.KINDS.forEach(content.putArray("kinds")::add);
    }
    content.put("restored", Times.format(restoredMs)).put("resolved", Times.format(nowMs));
    content.put(
        "summary",
        (regions.isEmpty() ? "The cluster" : "The region of this message's sent_by")
            + " was restored. Close its alerts "
            + (whole ? "" : "of these kinds ")
            + "from before then, except those that are still firing");
    regions.forEach(region -> content.withArrayProperty("regions").add(region));
    firing.forEach(content.putArray("still_firing")::add);
    return new Alert(content, false, restoredMs, nowMs);
  }

  /** Shows that a route works. Alertmanager ends it by itself, and a webhook gets no end. */
  static Alert test(AlertRoute route, String severity, long nowMs) {
    ObjectNode content = Json.MAPPER.createObjectNode().put("id", "test-" + nowMs);
    content.put("kind", "test").put(SEVERITY, severity).putNull("resolved");
    content.put("summary", "This is a test of the route " + route.name() + ". Nothing is wrong");
    return new Alert(content, true, nowMs, nowMs + Math.max(route.holdMs(), LEAST_TEST_MS));
  }

  /**
   * A breach, proved or parked, has the severity that its rule had when it was found. A label must
   * not change while its alert fires.
   */
  Alert ratedBy(Mission mission) {
    if (!List.of("breach", "parked").contains(content.path("kind").asString())) {
      return this;
    }
    String severity =
        mission.rules().stream()
            .filter(rule -> rule.name().equals(content.path("rule").asString("")))
            .filter(rule -> rule.places().stream().anyMatch(at -> at.span().fromMs() <= startsMs))
            .map(Setting.SEVERITY::in)
            .reduce(content.path(SEVERITY).asString(), (_, later) -> later);
    return new Alert(content.deepCopy().put(SEVERITY, severity), firing, startsMs, endsMs);
  }

  /** For one that 0.3.0 fired. With a new label it would be another alert, and never end. */
  Alert unrated() {
    return new Alert(content.deepCopy().without(SEVERITY), firing, startsMs, endsMs);
  }

  /** The same for one that 0.5.0 or an earlier release fired. */
  Alert withoutClusterLabel() {
    return new Alert(content.deepCopy().put(NO_CLUSTER_LABEL, true), firing, startsMs, endsMs);
  }

  /** The one label that can differ between nodes, or empty. */
  String region() {
    return content.path(REGION_LABEL).asString("");
  }

  Alert inRegion(String region) {
    return new Alert(content.deepCopy().put(REGION_LABEL, region), firing, startsMs, endsMs);
  }

  Alert sentAs(String sentId) {
    return sentId.equals(id())
        ? this
        : new Alert(content.deepCopy().put(SENT_AS, sentId), firing, startsMs, endsMs);
  }

  String sentId() {
    return content.path(SENT_AS).asString(id());
  }

  List<String> members() {
    return content.path(MEMBERS).valueStream().map(JsonNode::asString).toList();
  }

  boolean isPage() {
    return firing && content.path(SEVERITY).asString("").equals("critical");
  }

  String id() {
    return content.path("id").asString();
  }

  /** An incident that no evidence has ended is acknowledged, and never resolved. */
  String state() {
    return firing ? "firing" : content.hasNonNull("resolved") ? "resolved" : "acknowledged";
  }

  ObjectNode forWebhook(AlertOrigin origin) {
    ObjectNode message =
        content.deepCopy().without(List.of(REGION_LABEL, NO_CLUSTER_LABEL, SENT_AS));
    return origin
        .signed(message)
        .put("id", sentId())
        .put("version", 1)
        .put("state", state())
        .put("mission", origin.mission())
        .put("link", link(origin.console()));
  }

  /** The labels are the alert's identity, so they hold nothing that changes while it fires. */
  ObjectNode forAlertmanager(AlertOrigin origin, long nowMs) {
    ObjectNode alert = Json.MAPPER.createObjectNode();
    String kind = content.path("kind").asString();
    ObjectNode labels = alert.putObject("labels").put("alertname", "jigsaw_" + kind);
    labels.put("mission", origin.mission());
    if (!content.has(NO_CLUSTER_LABEL)) {
      labels.put("cluster", origin.cluster());
    }
    ObjectNode annotations = alert.putObject("annotations").set("summary", content.get("summary"));
    origin.signed(annotations).put(AlertOrigin.CLUSTER_ANNOTATION, origin.cluster());
    if (content.has(SENT_AS)) {
      origin.signed(labels);
    }
    if (!kind.equals("heartbeat")) {
      labels.put("id", sentId());
      Stream.of("rule", "place", "squad", "node", "shard", SEVERITY, REGION_LABEL)
          .filter(content::has)
          .forEach(label -> labels.put(label, content.get(label).asString()));
    }
    if (content.has("incident")) {

      annotations.put("agents", joined("agents"));
    }
    if (!content.path("to_do").isEmpty()) {
      annotations.put(
          "to_do",
          content
              .path("to_do")
              .valueStream()
              .map(
                  one -> one.path("summary").asString() + "\n  " + one.at("/commands/0").asString())
              .collect(Collectors.joining("\n")));
    }
    long toldEndMs =
        firing
            ? (endsMs != 0 ? endsMs : nowMs + INDEFINITELY_MS)
            : pastEndMs(startsMs, endsMs, nowMs);
    alert.put("startsAt", Times.format(startsMs)).put("endsAt", Times.format(toldEndMs));
    return alert.put("generatorURL", link(origin.console()));
  }

  /** An end that Alertmanager takes at once, whatever its clock says. */
  static long pastEndMs(long startsMs, long endsMs, long nowMs) {
    return Math.max(startsMs, Math.min(endsMs, nowMs - CLOCK_MARGIN_MS));
  }

  private String joined(String list) {
    return content
        .path(list)
        .valueStream()
        .map(JsonNode::asString)
        .collect(Collectors.joining(","));
  }

  private String link(String console) {
    return content.has("incident")
        ? console + "#incident=" + content.get("incident").asString()
        : console;
  }
}
