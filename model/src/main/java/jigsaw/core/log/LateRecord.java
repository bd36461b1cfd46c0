package jigsaw.core.log;

import java.io.StringWriter;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.text.Typos;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * An event of the type {@code late}, whose field {@code record} holds one that came too late for
 * its place in the log. Its own stamp and fix are those of any other event, so the log stays in
 * order.
 */
public final class LateRecord {
  static final String TYPE = "late";
  static final String FIELD = "record";

  private static final String CONCERNS = "concerns";
  private static final String OTHER_FIELDS = "fields";

  /** What a record states in the places that an event has for it. */
  private static final List<String> OWN_FIELDS =
      List.of("t", "type", "lat", "lon", CONCERNS, "still");

  private static final Map<String, List<String>> FIELDS_OF_TYPE =
      Map.of(
          "collect",
          List.of("kind", "site"),
          "emit",
          List.of("amount", "site"),
          "blind",
          List.of("until"),
          "off",
          List.of("until"));

  private static final JsonFactory JSON = new JsonFactory();

  private LateRecord() {}

  /**
   * The late record of an event, at the stamp and fix of {@code at}. It leaves out the event's
   * other fields if they do not fit, and is null if the rest does not.
   */
  public static @Nullable Event holding(Event held, Event at) {
    for (String fields : List.of(held.extra(), held.height().addedTo(""))) {
      String extra = at.height().addedTo(textOf(held, fields));
      Event record =
          new Event(0, at.timeMs(), EventType.OTHER, at.latE7(), at.lonE7(), 0, TYPE, "", extra);
      if (record.defect() == null && heldBy(record) != null) {
        return record;
      }
    }
    return null;
  }

  /**
   * What a late record holds, under the record's number and with its plain fields as text: a
   * collect, an emit, a blind, a robot's own type, or else a position. An action keeps a trace of a
   * second one, for {@link Lookalike}. Null for any other event, and for one that cannot be read.
   */
  public static @Nullable Event heldBy(Event event) {
    if (!isNamedAsOne(event) || event.value() != 0 || !event.site().isEmpty()) {
      return null;
    }
    try {
      Map<String, String> others = new HashMap<>();
      Event held = eventOf(event.seq(), fieldsOf(event.extra(), others), others);
      long lastMs = held.type() == EventType.BLIND ? held.value() - 1 : 0;
      return held.defect() == null && Math.max(held.timeMs(), lastMs) <= event.timeMs()
          ? held
          : null;
    } catch (JacksonException
        | IllegalArgumentException
        | ArithmeticException
        | DateTimeException e) {
      return null;
    }
  }

  /** The event as the rules count it: what it holds if it is a late record, and else itself. */
  public static Event unwrapped(Event event) {
    Event held = heldBy(event);
    return held == null ? event : held;
  }

  /** False only if it holds no record. It needs no label, which a reused view may lack. */
  public static boolean mayBeOne(EventView event) {
    // A name could be written with escapes.
    return event.type() == EventType.OTHER
        && (event.extra().contains(FIELD) || event.extra().contains("\\u"));
  }

  static boolean isNamedAsOne(Event event) {
    return event.type() == EventType.OTHER && event.label().equals(TYPE);
  }

  private static String textOf(Event held, String otherFields) {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), text)) {
      out.writeStartObject().writeObjectPropertyStart(FIELD);
      out.writeNumberProperty("t", held.timeMs());
      EventType type = held.type();
      out.writeStringProperty(
          "type", type == EventType.OTHER ? held.label() : Typos.plain(type.name()));
      if (held.hasFix()) {
        out.writeName("lat").writeNumber(BigDecimal.valueOf(held.latE7(), 7).toPlainString());
        out.writeName("lon").writeNumber(BigDecimal.valueOf(held.lonE7(), 7).toPlainString());
      }
      if (type == EventType.COLLECT) {
        out.writeStringProperty("kind", held.label());
      }
      if (!held.site().isEmpty()) {
        out.writeStringProperty("site", held.site());
      }
      if (type == EventType.EMIT || held.value() != 0) {
        out.writeNumberProperty(type == EventType.EMIT ? "amount" : "until", held.value());
      }
      if (type == EventType.BLIND && !Concerns.of(held).isAll()) {
        out.writeArrayPropertyStart(CONCERNS);
        Concerns.of(held).words().forEach(out::writeString);
        out.writeEndArray();
      }
      if (!otherFields.isEmpty()) {
        out.writeName(OTHER_FIELDS).writeRawValue(otherFields);
      }
      out.writeEndObject().writeEndObject();
    }
    return text.toString();
  }

  /** The record's plain fields as text, and its concerns with spaces between them. */
  private static Map<String, String> fieldsOf(String extra, Map<String, String> others) {
    Map<String, String> fields = new HashMap<>();

    try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), extra)) {
      in.nextToken();
      for (String outer = in.nextName(); outer != null; outer = in.nextName()) {
        if (in.nextToken() != JsonToken.START_OBJECT || !outer.equals(FIELD)) {
          in.skipChildren();
          continue;
        }
        for (String name = in.nextName(); name != null; name = in.nextName()) {
          JsonToken value = in.nextToken();
          if (value == JsonToken.START_OBJECT && name.equals(OTHER_FIELDS)) {
            EventFields.addPlainFields(in, others);
            continue;
          }
          String text =
              value == JsonToken.START_ARRAY && name.equals(CONCERNS)
                  ? wordsOf(in)
                  : in.getValueAsString("");
          if (value != JsonToken.VALUE_NULL && fields.put(name, text) != null) {
            throw new IllegalArgumentException(name + " is given twice");
          }
          in.skipChildren();
        }
      }
    }
    return fields;
  }

  static String wordsOf(JsonParser in) {
    List<String> words = new ArrayList<>();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      words.add(in.getValueAsString(""));
      in.skipChildren();
    }
    return String.join(" ", words);
  }

  private static Event eventOf(long seq, Map<String, String> fields, Map<String, String> others) {
    long timeMs = timeOf(required(fields, "t"));
    boolean placed = fields.containsKey("lat") || fields.containsKey("lon");
    int lat = placed ? e7(required(fields, "lat")) : 0;
    int lon = placed ? e7(required(fields, "lon")) : 0;
    String type = required(fields, "type");
    Event event =
        switch (type) {
          case "collect" ->
              new Event(
                  0,
                  timeMs,
                  EventType.COLLECT,
                  lat,
                  lon,
                  fields.containsKey("amount") ? 1 : 0,
                  required(fields, "kind"),
                  fields.getOrDefault("site", ""),
                  "");
          case "emit" ->
              new Event(
                  0,
                  timeMs,
                  EventType.EMIT,
                  lat,
                  lon,
                  Long.parseLong(required(fields, "amount")),
                  fields.getOrDefault("kind", ""),
                  fields.getOrDefault("site", ""),
                  "");
          case "blind" ->
              Event.blind(
                  timeMs,
                  lat,
                  lon,
                  timeOf(required(fields, "until")),
                  new Concerns(fields.getOrDefault(CONCERNS, "")));
          default -> {
            Event other =
                new Event(
                    0, timeMs, EventType.OTHER, lat, lon, 0, type, "", EventFields.extraOf(fields));
            Lookalike lookalike = Lookalike.of(other);
            if (other.defect() == null
                && other.mayBeAction()
                && (lookalike == null || lookalike.meant().isEmpty())) {
              yield other;
            }
            if (Lookalike.FIELDS.stream().anyMatch(fields::containsKey) && !type.equals("off")) {
              throw new IllegalArgumentException("it has an action's fields");
            }
            yield Event.position(timeMs, lat, lon);
          }
        };
    OWN_FIELDS.forEach(fields::remove);
    FIELDS_OF_TYPE.getOrDefault(type, List.of()).forEach(fields::remove);
    others.forEach(fields::putIfAbsent);
    return new Event(
        seq,
        timeMs,
        event.type(),
        lat,
        lon,
        event.value(),
        event.label(),
        event.site(),
        EventFields.extraOf(fields));
  }

  private static String required(Map<String, String> fields, String name) {
    String text = fields.get(name);
    if (text == null) {
      throw new IllegalArgumentException(name + " is missing");
    }
    return text;
  }

  static long timeOf(String text) {
    return text.contains(":")
        ? OffsetDateTime.parse(text).toInstant().toEpochMilli()
        : Long.parseLong(text);
  }

  private static int e7(String degrees) {
    double value = Double.parseDouble(degrees);
    if (Double.isNaN(value)) {
      throw new IllegalArgumentException("it is no number");
    }
    return Math.toIntExact(Math.round(value * 1e7));
  }
}
