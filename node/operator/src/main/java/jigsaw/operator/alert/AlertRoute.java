package jigsaw.operator.alert;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Durations;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.mission.control.Administration;
import jigsaw.mission.control.Configuration;
import jigsaw.mission.control.Outcome;
import jigsaw.mission.control.RefusedChangeException;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentBook;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Where some alerts go.
 *
 * @param rules empty for all. A squad's alert has no rule, and goes to every route of its region
 * @param regions empty for all
 * @param addedMs incidents that were over before then are not sent
 * @param holdMs how long an alert fires at least
 * @param serial tells this receiver's deliveries from those of an earlier one under the same name
 */
public record AlertRoute(
    String name,
    Format format,
    String url,
    List<String> rules,
    List<String> regions,
    long unknownAfterMs,
    long heartbeatMs,
    long addedMs,
    long holdMs,
    String serial) {
  public static final List<String> FIELDS =
      List.of("name", "format", "url", "rules", "regions", "unknown_after", "heartbeat", "hold");

  /** By default Alertmanager looks at a group every five minutes. */
  private static final String ALERTMANAGER_HOLD = "6m";

  private static final String SETTING = "alert-route-1/";

  /** What the receiver speaks. */
  public enum Format {
    WEBHOOK,
    ALERTMANAGER
  }

  public static List<AlertRoute> in(Configuration configuration) {
    return configuration.settings().entrySet().stream()
        .filter(setting -> setting.getKey().startsWith(SETTING) && !setting.getValue().isEmpty())
        .map(setting -> read(setting.getValue()))
        .toList();
  }

  /** A route that 0.2.0 stored has neither a hold nor a serial. */
  private static AlertRoute read(String stored) {
    ObjectNode json = (ObjectNode) Json.MAPPER.readTree(stored);
    Format format = Json.MAPPER.treeToValue(json.get("format"), Format.class);
    json.put("holdMs", json.path("holdMs").asLong(Durations.parse(usualHold(format))));
    return Json.MAPPER.treeToValue(
        json.put("serial", json.path("serial").asString("")), AlertRoute.class);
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
    Format format =
        Json.constant(Format.values(), body.path("format").asString("webhook"), "format");
    long unknownAfterMs = duration(body, "unknown_after", IncidentBook.LEAST_WAIT_MS);
    long heartbeatMs = duration(body, "heartbeat", 1000);
    long holdMs = Durations.parse(body.path("hold").asString(usualHold(format)));
    return (current, nowMs) -> {
      String serial =
          in(current).stream()
              .filter(was -> was.name.equals(name) && was.url.equals(url) && was.format == format)
              .map(AlertRoute::serial)
              .findFirst()
              .orElse(Long.toString(nowMs, Character.MAX_RADIX));
      Mission mission = current.mission();
      Stream<String> rules =
          Stream.concat(mission.rules().stream().map(RuleSpec::name), Stream.of(Names.LIMITS));
      AlertRoute route =
          new AlertRoute(
              name,
              format,
              url,
              known(body, "rule", rules),
              known(body, "region", mission.agents().stream().map(AgentSpec::region)),
              unknownAfterMs,
              heartbeatMs,
              nowMs,
              holdMs,
              serial);
      return new Outcome(
          current.withSetting(SETTING + name, Json.MAPPER.writeValueAsString(route)),
          List.of("alerts go to " + name + " at " + host));
    };
  }

  public static Administration.Change removing(JsonNode body) {
    String name = body.path("name").asString("");
    return (current, _) -> {
      List<String> names = in(current).stream().map(AlertRoute::name).toList();
      if (!names.contains(name)) {
        throw new RefusedChangeException(Spelling.unknown("route", name, names));
      }
      return new Outcome(
          current.withSetting(SETTING + name, ""), List.of("alerts no longer go to " + name));
    };
  }

  boolean carries(Incident incident) {
    return (rules.isEmpty() || incident.rule().isEmpty() || rules.contains(incident.rule()))
        && (regions.isEmpty() || incident.concerns(regions));
  }

  Receiver receiver() {
    return new Receiver(url);
  }

  /** Leaves out the URL's password, path and query, which often hold a secret. */
  public ObjectNode describe() {
    ObjectNode json =
        Json.MAPPER.createObjectNode().put("name", name).put("format", Json.word(format));
    json.put("host", receiver().host());
    rules.forEach(json.putArray("rules")::add);
    regions.forEach(json.putArray("regions")::add);
    return json.put("unknown_after", Durations.format(unknownAfterMs))
        .put("heartbeat", Durations.format(heartbeatMs))
        .put("hold", Durations.format(holdMs));
  }

  private static long duration(JsonNode body, String field, long leastMs) {
    long lengthMs = Durations.parse(body.path(field).asString("60s"));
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
    List<String> names = given.valueStream().map(name -> name.asString("")).toList();
    for (String name : names) {
      if (!all.contains(name)) {
        throw new RefusedChangeException(Spelling.unknown(what, name, all));
      }
    }
    return names;
  }
}
