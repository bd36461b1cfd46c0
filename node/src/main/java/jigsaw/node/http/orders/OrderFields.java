package jigsaw.node.http.orders;

import jigsaw.files.text.Times;
import jigsaw.node.http.request.JsonFields;
import tools.jackson.databind.JsonNode;

/**
 * Reads an order's flags, numbers and times. An order cannot be undone, so each throws
 * IllegalArgumentException for a value that it would have to round or guess.
 */
final class OrderFields {
  /** A sender that took epoch seconds for milliseconds writes a time before 1973. */
  private static final long EARLIEST_MS = 100_000_000_000L;

  private OrderFields() {}

  static boolean flag(JsonNode body, String field) {
    if (body.has(field) && !body.path(field).isBoolean()) {
      throw new IllegalArgumentException("'" + field + "' must be true or false, without quotes");
    }
    return body.path(field).booleanValue(false);
  }

  static long whole(JsonNode body, String field, long least, long most) {
    String digits = body.path(field).asString("").replaceFirst("\\.0+$", "");
    long value = digits.matches("\\d{1,18}") ? Long.parseLong(digits) : -1;
    if (value < least || value > most) {
      throw new IllegalArgumentException(
          "'%s' must be a whole number from %s to %s".formatted(field, least, most));
    }
    return value;
  }

  /** 0 stands for the mission's start. */
  static long timeMs(JsonNode body, String field) {
    long timeMs = Times.parseRecent(JsonFields.text(body, field));
    if (timeMs != 0 && timeMs < EARLIEST_MS) {
      throw new IllegalArgumentException(
          "'%s' is %s; write RFC 3339, or epoch milliseconds and not seconds"
              .formatted(field, Times.format(timeMs)));
    }
    return timeMs;
  }
}
