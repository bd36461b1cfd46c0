package jigsaw.gateway.settings;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Degrees;
import jigsaw.files.text.FileProblems;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Values;
import jigsaw.files.text.YamlSection;
import jigsaw.files.trace.SingleEventReader;
import jigsaw.gateway.settings.Subscription.Content;
import jigsaw.gateway.vda5050.MapFrame;
import jigsaw.gateway.vda5050.Plant;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What a gateway's file says. */
public record GatewayFile(
    String name, BrokerAccess broker, Path spool, List<Subscription> subscriptions, Plant plant) {
  private static final List<String> KEYS =
      List.of(
          "name",
          "broker",
          "username",
          "password_file",
          "ca_file",
          "spool",
          "topics",
          "maps",
          "actions");
  private static final List<String> FORMATS = List.of("lines", "vda5050");

  /** The gateway fills these in from each state. */
  private static final List<String> OWN_FIELDS = List.of("agent", "t", "lat", "lon", "seq");

  /**
   * Throws InputException with all that is wrong.
   *
   * @param mission knows the kinds and types that an action may have
   */
  public static GatewayFile read(Path path, Mission mission) {
    FileProblems problems = new FileProblems(note -> {});
    YamlSection file =
        YamlSection.parse(
            path, problems, "a gateway, with the keys name, broker, spool and topics");
    file.allowOnly(KEYS, "key");
    SingleEventReader events = new SingleEventReader(mission);
    GatewayFile read =
        new GatewayFile(
            file.required("name", Values::name, ""),
            BrokerAccess.read(file, path),
            file.required("spool", path.toAbsolutePath()::resolveSibling, path),
            subscriptions(file),
            new Plant(
                byName(file, "maps", GatewayFile::map),
                byName(file, "actions", fields -> action(fields, events, mission.startsMs()))));
    boolean readsVda5050 =
        read.subscriptions.stream().anyMatch(one -> one.content() == Content.VDA5050_STATE);
    if (readsVda5050 && !file.mentions("maps")) {
      file.error("topics", "vda5050 needs 'maps', which say where on Earth each mapId lies");
    }
    problems.throwIfAny();
    return read;
  }

  private static List<Subscription> subscriptions(YamlSection file) {
    List<Subscription> all = new ArrayList<>();
    for (YamlSection entry : file.sections("topics")) {
      entry.allowOnly(List.of("format", "topic"), "key");
      String format = entry.required("format", GatewayFile::format, FORMATS.getFirst());
      List<Subscription> own = entry.required("topic", topic -> below(format, topic), List.of());
      if (own.stream().anyMatch(one -> all.stream().anyMatch(one::overlaps))) {
        entry.error("topic", "a message could belong both to this topic and to an earlier one");
      }
      all.addAll(own);
    }
    if (file.isEmptyList("topics")) {
      file.error("topics", "list at least one topic");
    }
    return List.copyOf(all);
  }

  private static String format(String word) {
    if (!FORMATS.contains(word)) {
      throw new IllegalArgumentException(Spelling.unknown("format", word, FORMATS));
    }
    return word;
  }

  private static List<Subscription> below(String format, String topic) {
    if (format.equals("lines")) {
      return List.of(Subscription.of(Content.LINES, topic));
    }
    if (topic.matches(".*/(state|visualization|connection|)")) {
      throw new IllegalArgumentException(
          "end it at the robot's own level, as in \"uagv/v2/acme/{agent}\"; the gateway adds /state");
    }
    return List.of(
        Subscription.of(Content.VDA5050_STATE, topic + "/state"),
        Subscription.of(Content.VDA5050_VISUALIZATION, topic + "/visualization"));
  }

  private static <T> Map<String, T> byName(
      YamlSection file, String key, Function<JsonNode, T> parse) {
    Map<String, T> items = new HashMap<>();
    YamlSection section = file.section(key);
    if (section == null) {
      if (file.keys().contains(key) && file.mentions(key)) {
        file.error(key, key + ": expected names, each with its own keys and values");
      }
      return Map.of();
    }
    for (String name : section.keys()) {
      section.require(name);
      section.nested(name, parse).ifPresent(item -> items.put(name, item));
    }
    return Map.copyOf(items);
  }

  private static MapFrame map(JsonNode fields) {
    List<String> keys = List.of("lat", "lon", "rotation");
    for (String key : fields.propertyNames()) {
      if (!keys.contains(key)) {
        throw new IllegalArgumentException(Spelling.unknown("key", key, keys));
      }
    }
    if (!keys.stream().allMatch(key -> fields.path(key).isString())) {
      throw new IllegalArgumentException("give its 'lat', 'lon' and 'rotation', all in degrees");
    }
    double lat = signed(fields.path("lat").asString());
    double lon = signed(fields.path("lon").asString());
    Degrees.check(lat, lon);
    return new MapFrame(
        Degrees.toE7(lat), Degrees.toE7(lon), signed(fields.path("rotation").asString()));
  }

  private static double signed(String text) {
    if (!text.matches("[-+]?\\d{1,3}(\\.\\d+)?")) {
      throw new IllegalArgumentException("'" + text + "' is not a number of degrees");
    }
    return Double.parseDouble(text);
  }

  private static Event action(JsonNode said, SingleEventReader events, long timeMs) {
    ObjectNode fields = Json.MAPPER.createObjectNode().put("t", timeMs);
    for (Map.Entry<String, JsonNode> field : said.properties()) {
      if (OWN_FIELDS.contains(field.getKey())) {
        throw new IllegalArgumentException("leave out '" + field.getKey() + "'");
      }
      // YAML's values all come as text.
      String text = field.getValue().asString("");
      boolean plain = text.matches("-?(0|[1-9]\\d{0,17})(\\.\\d+)?|true|false");
      fields.set(field.getKey(), plain ? Json.MAPPER.readTree(text) : field.getValue());
    }
    Event event = events.event(Json.MAPPER.writeValueAsBytes(fields));
    if (!event.mayBeAction()) {
      throw new IllegalArgumentException(
          "its 'type' must be collect, emit or a type that a rule names");
    }
    return event;
  }
}
