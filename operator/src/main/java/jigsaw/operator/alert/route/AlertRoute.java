package jigsaw.operator.alert.route;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Durations;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentBook;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Where some alerts go.
 *
 * @param rules empty for all. A squad's alert has no rule, and goes to every route of its region
 * @param regions empty for all
 * @param addedMs when it got these terms. What was over by then is sent only if earlier terms owed
 *     it
 * @param holdMs how long an alert fires at least
 * @param nearLimit whether it also gets the places that are near their limit
 * @param serial tells this receiver's deliveries from those of an earlier one under the same name
 * @param endedMs when it was edited or removed, or 0
 * @param earlier what had this name before
 */
public record AlertRoute(
    String name,
    Format format,
    String url,
    ReceiverOptions options,
    List<String> rules,
    List<String> regions,
    GiversSight sight,
    long unknownAfterMs,
    long heartbeatMs,
    long addedMs,
    long holdMs,
    boolean nearLimit,
    String serial,
    long endedMs,
    List<AlertRoute> earlier) {
  public static final List<String> FIELDS =
      List.of(
          "name",
          "format",
          "url",
          "rules",
          "regions",
          "unknown_after",
          "heartbeat",
          "hold",
          "near_limit",
          "headers",
          "secret",
          "proxy");

  /** In a confined admin's order, their regions. No caller can send this field. */
  public static final String CONFINED_TO = "confined_to";

  /** In a removal, the address at which the route goes on for the regions of another home. */
  public static final String GOES_ON_AT = "goes_on_at";

  /** By default Alertmanager looks at a group every five minutes. */
  private static final String ALERTMANAGER_HOLD = "6m";

  private static final String USUAL_WAIT = "60s";
  public static final String SETTING = "alert-route-1/";

  /** What the receiver speaks. */
  public enum Format {
    WEBHOOK,
    ALERTMANAGER
  }

  /** The routes in force, with the names that those in their filters may have become. */
  public static List<AlertRoute> in(Configuration configuration) {
    return in(configuration.settings(), configuration.mission());
  }

  private static List<AlertRoute> in(Map<String, String> settings, Mission mission) {
    RouteHistory history = new RouteHistory(settings);
    return storedUnder(SETTING, settings)
        .map(
            route ->
                route.following(
                    mission,
                    history.named(route.name).stream()
                        .map(was -> was.following(mission, List.of()))
                        .toList()))
        .toList();
  }

  /** A webhook for those regions or else all, with the default terms and no address. */
  public static AlertRoute usual(List<String> regions, long addedMs) {
    long usualMs = Durations.parse(USUAL_WAIT);
    return new AlertRoute(
        "",
        Format.WEBHOOK,
        "",
        ReceiverOptions.NONE,
        List.of(),
        regions,
        GiversSight.ALL,
        usualMs,
        usualMs,
        addedMs,
        0,
        false,
        "",
        0,
        List.of());
  }

  /** Those, the ended ones that may still have alerts to end, and other regions' of both sorts. */
  public static List<AlertRoute> served(Configuration configuration) {
    List<AlertRoute> own = served(configuration.settings(), configuration.mission());
    return Stream.concat(own.stream(), LentRoutes.servedBy(configuration, own)).toList();
  }

  static List<AlertRoute> served(Map<String, String> settings, Mission mission) {
    List<AlertRoute> present = in(settings, mission);
    return Stream.concat(
            present.stream(), new RouteHistory(settings).leftBehindBy(present).stream())
        .toList();
  }

  public static Stream<AlertRoute> storedUnder(String prefix, Map<String, String> settings) {
    return settings.entrySet().stream()
        .filter(setting -> setting.getKey().startsWith(prefix) && !setting.getValue().isEmpty())
        .map(setting -> read(setting.getValue()));
  }

  private static Optional<AlertRoute> stored(String name, Configuration configuration) {
    return storedUnder(SETTING, configuration.settings())
        .filter(was -> was.name.equals(name))
        .findFirst();
  }

  private AlertRoute following(Mission mission, List<AlertRoute> before) {
    long sinceMs = before.stream().mapToLong(AlertRoute::addedMs).reduce(addedMs, Math::min);
    return new AlertRoute(
        name,
        format,
        url,
        options,
        Successors.ofRules(rules, mission, sinceMs),
        sight.regions().isEmpty()
            ? Successors.ofRegions(regions, mission, sinceMs)
            : Successors.withNewNames(regions, mission),
        sight.in(mission),
        unknownAfterMs,
        heartbeatMs,
        addedMs,
        holdMs,
        nearLimit,
        serial,
        endedMs,
        before);
  }

  AlertRoute ended(String newUrl, ReceiverOptions newOptions, long atMs) {
    return new AlertRoute(
        name,
        format,
        newUrl,
        newOptions,
        rules,
        regions,
        sight,
        unknownAfterMs,
        heartbeatMs,
        addedMs,
        holdMs,
        nearLimit,
        serial,
        atMs,
        List.of());
  }

  /** As another region serves it, which may have a route of the same name. */
  AlertRoute lentBy(String home, long sinceMs) {
    return new AlertRoute(
        name + " of " + home,
        format,
        url,
        options,
        rules,
        regions,
        sight,
        unknownAfterMs,
        heartbeatMs,
        Math.max(addedMs, sinceMs),
        holdMs,
        nearLimit,
        serial,
        endedMs,
        earlier.stream().map(was -> was.lentBy(home, sinceMs)).toList());
  }

  /** Whether one order made both. */
  boolean hasTermsOf(AlertRoute other) {
    return key().equals(other.key()) && addedMs == other.addedMs && regions.equals(other.regions);
  }

  public boolean hasEnded() {
    return endedMs != 0;
  }

  /** What its deliveries are kept under. */
  public String key() {
    return name + serial;
  }

  /** A route that 0.2.0 stored has no hold, serial or options. */
  private static AlertRoute read(String stored) {
    ObjectNode json = (ObjectNode) Json.MAPPER.readTree(stored);
    Format format = Json.MAPPER.treeToValue(json.get("format"), Format.class);
    json.put("holdMs", json.path("holdMs").asLong(Durations.parse(usualHold(format))));
    json.putIfAbsent("options", Json.MAPPER.valueToTree(ReceiverOptions.NONE));
    json.putIfAbsent("sight", Json.MAPPER.valueToTree(GiversSight.ALL));
    json.put("nearLimit", json.path("nearLimit").asBoolean(false));
    json.put("endedMs", json.path("endedMs").asLong(0)).putArray("earlier");
    return Json.MAPPER.treeToValue(
        json.put("serial", json.path("serial").asString("")), AlertRoute.class);
  }

  String text() {
    ObjectNode json = Json.MAPPER.valueToTree(this);
    if (sight.regions().isEmpty()) {
      json.remove("sight");
    }
    if (!nearLimit) {
      json.remove("nearLimit");
    }
    return Json.MAPPER.writeValueAsString(json);
  }

  private static String usualHold(Format format) {
    return format == Format.ALERTMANAGER ? ALERTMANAGER_HOLD : "0s";
  }

  public static Administration.Change adding(JsonNode body) {
    String name = body.path("name").asString("");
    if (name.isBlank()) {
      throw new IllegalArgumentException("a route needs a name");
    }
    String url = body.path("url").asString("").strip();
    String host = new Receiver(url).host();
    ReceiverOptions options = ReceiverOptions.of(body);
    Format format =
        Json.constant(Format.values(), body.path("format").asString("webhook"), "format");
    long unknownAfterMs = duration(body, "unknown_after", IncidentBook.LEAST_WAIT_MS);
    long heartbeatMs = duration(body, "heartbeat", 1000);
    long holdMs = Durations.parse(body.path("hold").asString(usualHold(format)));
    if (body.has("near_limit") && !body.get("near_limit").isBoolean()) {
      throw new IllegalArgumentException("near_limit must be true or false");
    }
    boolean nearLimit = body.path("near_limit").asBoolean(false);
    return (current, nowMs) -> {
      if (nearLimit && !FormatChange.WARNINGS.isInUse()) {
        throw new RefusedChangeException(
            "a route can get warnings only after 'jigsaw cluster finalize'");
      }
      Optional<AlertRoute> replaced = stored(name, current);
      String serial =
          replaced
              .filter(was -> was.url.equals(url) && was.format == format)
              .map(AlertRoute::serial)
              .orElse(Long.toString(nowMs, Character.MAX_RADIX));
      Mission mission = current.mission();
      Stream<String> rules =
          Stream.concat(mission.rules().stream().map(RuleSpec::name), Stream.of(Names.LIMITS));
      AlertRoute route =
          new AlertRoute(
              name,
              format,
              url,
              options,
              known(body, "rule", rules),
              known(body, "region", mission.agents().stream().map(AgentSpec::region)),
              new GiversSight(
                  body.path(CONFINED_TO).valueStream().map(JsonNode::asString).toList(), Set.of()),
              unknownAfterMs,
              heartbeatMs,
              nowMs,
              holdMs,
              nearLimit,
              serial,
              0,
              List.of());
      return new Outcome(
          replaced
              .map(was -> RouteHistory.ending(was, current, nowMs, false))
              .orElse(current)
              .withSetting(SETTING + name, route.text()),
          List.of("alerts go to " + name + " at " + host));
    };
  }

  public static Administration.Change removing(JsonNode body) {
    String name = body.path("name").asString("");
    return (current, nowMs) -> {
      String goesOnAt = body.path(GOES_ON_AT).asString("").strip();
      Configuration next =
          stored(name, current)
              .map(route -> route.removedFrom(current, nowMs, route.url.equals(goesOnAt)))
              .orElse(current);
      for (AlertRoute left : new RouteHistory(current.settings()).goingOnElsewhere(name)) {
        next = RouteHistory.ending(left, next, left.endedMs, left.url.equals(goesOnAt));
      }
      if (next.settings().equals(current.settings())) {
        throw new RefusedChangeException(
            Spelling.unknown("route", name, in(current).stream().map(AlertRoute::name).toList()));
      }
      return new Outcome(next, List.of("alerts no longer go to " + name));
    };
  }

  Configuration removedFrom(Configuration current, long nowMs, boolean goesOn) {
    return RouteHistory.ending(this, current, nowMs, goesOn).withSetting(SETTING + name, "");
  }

  public boolean carries(Incident incident) {
    return (incident.isUrgent() || incident.waitedMs() >= unknownAfterMs)
        && (rules.isEmpty() || incident.rule().isEmpty() || rules.contains(incident.rule()))
        && isForRegionsOf(incident);
  }

  public boolean isForRegionsOf(Incident incident) {
    return sight.holds(incident)
        && (regions.isEmpty()
            || incident.kind() == Incident.Kind.CONTRADICTION
            || incident.concerns(regions));
  }

  /** Whether it gets that place's warnings. {@code isOf} says whether the place is a region's. */
  public boolean carriesWarning(String rule, String place, Predicate<String> isOf) {
    return nearLimit
        && !hasEnded()
        && (rules.isEmpty() || rules.contains(rule))
        && sight.holds(rule, place)
        && (regions.isEmpty() || regions.stream().anyMatch(isOf));
  }

  public Receiver receiver() {
    return new Receiver(url, options);
  }

  /** Leaves out the URL's password, path and query, which often hold a secret. */
  public ObjectNode describe() {
    ObjectNode json =
        Json.MAPPER.createObjectNode().put("name", name).put("format", Json.word(format));
    json.put("host", receiver().host());
    options.describeIn(json);
    rules.forEach(json.putArray("rules")::add);
    regions.forEach(json.putArray("regions")::add);
    return json.put("unknown_after", Durations.format(unknownAfterMs))
        .put("heartbeat", Durations.format(heartbeatMs))
        .put("hold", Durations.format(holdMs))
        .put("near_limit", nearLimit);
  }

  private static long duration(JsonNode body, String field, long leastMs) {
    long lengthMs = Durations.parse(body.path(field).asString(USUAL_WAIT));
    if (lengthMs < leastMs) {
      throw new IllegalArgumentException(field + " must be at least " + Durations.format(leastMs));
    }
    return lengthMs;
  }

  private static List<String> known(JsonNode body, String what, Stream<String> existing) {
    JsonNode given = body.path(what + "s");
    if (!given.isMissingNode() && !given.isArray()) {
      throw new RefusedChangeException(what + "s must be a list of names");
    }
    List<String> all = existing.distinct().toList();
    List<String> names =
        given.valueStream().map(name -> Spelling.spelling(all, name.asString(""))).toList();
    for (String name : names) {
      if (!all.contains(name)) {
        throw new RefusedChangeException(Spelling.unknown(what, name, all));
      }
    }
    return names;
  }
}
