package jigsaw.node.http.request;

import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Reads the fields of a request's body. */
public final class JsonFields {
  private static final int MAX_TEXT_CHARS = 500;

  private JsonFields() {}

  /** A field that must hold some text. */
  public static String text(JsonNode body, String field) {
    String text = body.path(field).asString("").strip();
    if (text.isEmpty() || text.length() > MAX_TEXT_CHARS) {
      throw new IllegalArgumentException(
          "'%s' is needed, with at most %d characters".formatted(field, MAX_TEXT_CHARS));
    }
    return text;
  }

  public static List<String> namesIn(JsonNode field) {
    return field.isObject()
        ? List.copyOf(field.propertyNames())
        : (field.isArray() ? field.valueStream() : Stream.of(field))
            .map(name -> name.asString("").strip())
            .toList();
  }
}
