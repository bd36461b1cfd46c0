package jigsaw.core.log;

import java.io.StringWriter;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Reads an event's other fields, which its signed encoding keeps as one JSON object. */
public final class EventFields {
  private static final JsonFactory JSON = new JsonFactory();

  private EventFields() {}

  /** The text of each field that holds one value. None if the JSON is not sound. */
  public static Map<String, String> of(String extra) {
    if (extra.isEmpty()) {
      return Map.of();
    }
    Map<String, String> fields = new HashMap<>();
    try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), extra)) {
      in.nextToken();
      addPlainFields(in, fields);
      return in.nextToken() == null ? fields : Map.of();
    } catch (JacksonException e) {
      return Map.of();
    }
  }

  /** Reads the object that the parser has just opened. */
  static void addPlainFields(JsonParser in, Map<String, String> fields) {
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      JsonToken value = in.nextToken();
      if (value != null && value.isScalarValue() && value != JsonToken.VALUE_NULL) {
        fields.put(name, in.getString());
      }
      in.skipChildren();
    }
  }

  /** Other fields from which {@link #of} gives these. */
  static String extraOf(Map<String, String> fields) {
    if (fields.isEmpty()) {
      return "";
    }
    StringWriter text = new StringWriter();
    try (JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), text)) {
      out.writeStartObject();
      new TreeMap<>(fields).forEach(out::writeStringProperty);
      out.writeEndObject();
    }
    return text.toString();
  }

  /** The number that a field's text states, or null if it is absent or anything else. */
  public static @Nullable BigDecimal numberOf(@Nullable String text) {
    try {
      return text == null || text.isEmpty() || !Character.isDigit(text.charAt(text.length() - 1))
          ? null
          : new BigDecimal(text);
    } catch (NumberFormatException e) {
      return null;
    }
  }
}
