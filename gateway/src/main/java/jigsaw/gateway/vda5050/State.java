package jigsaw.gateway.vda5050;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import jigsaw.core.log.Event;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import tools.jackson.databind.JsonNode;

/**
 * What the monitor needs of one message on a vehicle's {@code state} topic. Reading throws
 * IllegalArgumentException or JacksonException with the cause.
 *
 * @param fix its time and, if that is known, its position
 */
record State(long headerId, Event fix, List<Action> actions) {
  /** A headerId has 32 bits. */
  static final long HEADER_IDS = 1L << 32;

  private static final int MOST_ACTIONS = 4096;
  private static final int MOST_NAME_CHARS = 256;

  /** The order is part of the spool's format. */
  enum Status {
    WAITING,
    INITIALIZING,
    RUNNING,
    PAUSED,
    FINISHED,
    FAILED
  }

  /** One entry of {@code actionStates}. Its type is empty if it gives none. */
  record Action(String id, String type, Status status) {}

  static State read(byte[] message, Plant plant, Consumer<String> remarks) {
    JsonNode fields = object(message);
    String version = fields.path("version").asString("");
    if (!version.matches("2\\.[01](\\.\\d+)?")) {
      throw new IllegalArgumentException("its 'version' is '" + version + "', not 2.0.x or 2.1.x");
    }
    JsonNode number = fields.path("headerId");
    if (!number.isIntegralNumber()
        || !number.canConvertToLong()
        || number.asLong() < 0
        || number.asLong() >= HEADER_IDS) {
      throw new IllegalArgumentException("its 'headerId' must be a whole number of 32 bits");
    }
    JsonNode listed = fields.path("actionStates");
    if (!listed.isArray() || listed.size() > MOST_ACTIONS) {
      throw new IllegalArgumentException(
          "its 'actionStates' must be a list of up to " + MOST_ACTIONS + " actions");
    }
    List<Action> actions = new ArrayList<>(listed.size());
    listed.forEach(entry -> actions.add(action(entry)));
    return new State(number.asLong(), fix(fields, plant, remarks), actions);
  }

  /** The fix of a message on the {@code visualization} topic, in which every field is optional. */
  static Optional<Event> readFix(byte[] message, Plant plant, Consumer<String> remarks) {
    JsonNode fields = object(message);
    return fields.hasNonNull("timestamp") && fields.hasNonNull("agvPosition")
        ? Optional.of(fix(fields, plant, remarks))
        : Optional.empty();
  }

  private static JsonNode object(byte[] message) {
    JsonNode fields = Json.STRICT.readTree(message);
    if (fields == null || !fields.isObject()) {
      throw new IllegalArgumentException("expected one JSON object");
    }
    return fields;
  }

  private static Action action(JsonNode entry) {
    JsonNode status = entry.path("actionStatus");
    if (!entry.hasNonNull("actionId") || !status.isString()) {
      throw new IllegalArgumentException("each action needs an 'actionId' and an 'actionStatus'");
    }
    return new Action(
        name(entry, "actionId"),
        entry.hasNonNull("actionType") ? name(entry, "actionType") : "",
        Json.constant(Status.values(), status.asString(), "actionStatus"));
  }

  private static String name(JsonNode entry, String field) {
    JsonNode name = entry.path(field);
    if (!name.isString() || name.asString().length() > MOST_NAME_CHARS) {
      throw new IllegalArgumentException(
          "an '" + field + "' must be a string of up to " + MOST_NAME_CHARS + " characters");
    }
    return name.asString().isBlank() ? "" : name.asString();
  }

  private static Event fix(JsonNode fields, Plant plant, Consumer<String> remarks) {
    if (!fields.path("timestamp").isString()) {
      throw new IllegalArgumentException("it needs a 'timestamp', such as 2027-01-05T06:00:00.12Z");
    }
    long timeMs = Times.parse(fields.path("timestamp").asString());
    JsonNode position = fields.path("agvPosition");
    JsonNode initialized = position.path("positionInitialized");
    if (!initialized.isBoolean() || !initialized.asBoolean()) {
      return Event.position(timeMs, 0, 0);
    }
    String mapId = position.path("mapId").asString("");
    MapFrame map = plant.maps().get(mapId);
    if (map == null) {
      remarks.accept("it has no fix: " + Spelling.unknown("map", mapId, plant.maps().keySet()));
      return Event.position(timeMs, 0, 0);
    }
    if (!position.path("x").isNumber() || !position.path("y").isNumber()) {
      throw new IllegalArgumentException("its 'agvPosition' needs the numbers 'x' and 'y'");
    }
    double xM = position.path("x").asDouble();
    double yM = position.path("y").asDouble();
    Event fix = Math.hypot(xM, yM) <= MapFrame.MOST_M ? map.fix(timeMs, xM, yM) : null;
    if (fix == null || fix.defect() != null) {
      remarks.accept("it has no fix, since it is over 5 km from its map's origin. Use metres");
      return Event.position(timeMs, 0, 0);
    }
    return fix;
  }
}
