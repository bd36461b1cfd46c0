package jigsaw.files.trace;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import jigsaw.files.text.Times;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The fields of one trace line. One streaming pass takes the fields that events use; only a line
 * with other fields is parsed again, as a tree. Methods throw IllegalArgumentException with the
 * cause.
 */
final class LineFields {
  /** The fields that the streaming pass takes. */
  enum Field {
    AGENT,
    T,
    TYPE,
    LAT,
    LON,
    KIND,
    SITE,
    AMOUNT,
    UNTIL,
    SEQ,
    LINK,
    SOURCE,
    SOURCE_SEQ
  }

  private static final Field[] FIELDS = Field.values();
  private static final Map<String, Field> BY_NAME =
      Stream.of(FIELDS).collect(Collectors.toMap(Json::word, field -> field));
  private static final int OTHERS = 1 << FIELDS.length;

  /** Each line has its own parser, and threads would queue for a shared pool of buffers. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build())
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .build();

  static final ObjectReader EXACT =
      MAPPER.reader().with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private final JsonToken[] tokens = new JsonToken[FIELDS.length];
  private final String[] texts = new String[FIELDS.length];
  private final long[] integers = new long[FIELDS.length];
  private final double[] decimals = new double[FIELDS.length];
  private byte[] bytes = {};
  private int start;
  private int length;
  private int present;
  private int used;

  /** Parses a line. Its bytes must stay as they are while its fields are asked for. */
  void parse(byte[] line, int lineStart, int lineLength) {
    bytes = line;
    start = lineStart;
    length = lineLength;
    present = 0;
    used = 0;
    try (JsonParser in = MAPPER.createParser(bytes, start, length)) {
      if (in.nextToken() != JsonToken.START_OBJECT) {
        throw new IllegalArgumentException("expected one JSON object on each line");
      }
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        take(BY_NAME.get(name), in.nextToken(), in);
      }
      if (in.nextToken() != null) {
        throw new IllegalArgumentException("expected one JSON object on each line, and found more");
      }
    }
  }

  /** Whether the field is there and not null. Asking counts as using it. */
  boolean has(Field field) {
    used |= 1 << field.ordinal();
    return (present & (1 << field.ordinal())) != 0
        && tokens[field.ordinal()] != JsonToken.VALUE_NULL;
  }

  /** Whether the field is there, in that form. Asking counts as using it. */
  boolean is(Field field, JsonToken form) {
    return has(field) && tokens[field.ordinal()] == form;
  }

  /** A string, or the digits of an integer, since names are often numbers. */
  String name(Field field) {
    return switch (token(field)) {
      case VALUE_STRING -> texts[field.ordinal()];
      case VALUE_NUMBER_INT -> Long.toString(integers[field.ordinal()]);
      default -> throw mustBe(field, "a string");
    };
  }

  double number(Field field) {
    if (!token(field).isNumeric()) {
      throw mustBe(field, "a number");
    }
    return decimals[field.ordinal()];
  }

  /** A non-negative integer; 12.0 is one. */
  long count(Field field) {
    JsonToken token = token(field);
    double value = decimals[field.ordinal()];
    if (token == JsonToken.VALUE_NUMBER_INT && value >= 0) {
      return integers[field.ordinal()];
    }
    if (token == JsonToken.VALUE_NUMBER_FLOAT && value >= 0 && value < 0x1p53 && value % 1 == 0) {
      return (long) value;
    }
    throw mustBe(
        field,
        field == Field.T || field == Field.UNTIL
            ? "RFC 3339 or an integer of epoch milliseconds"
            : "a non-negative integer");
  }

  long timeMs(Field field) {
    return token(field) == JsonToken.VALUE_STRING
        ? Times.parse(texts[field.ordinal()])
        : Times.ofNumber(count(field));
  }

  /** The fields that nobody has asked for, or null if there are none. */
  @Nullable ObjectNode unused() {
    if ((present & ~used) == 0) {
      return null;
    }
    ObjectNode rest = (ObjectNode) EXACT.readTree(bytes, start, length);
    for (Field field : FIELDS) {
      if ((used & (1 << field.ordinal())) != 0) {
        rest.remove(Json.word(field));
      }
    }
    return rest;
  }

  private void take(@Nullable Field field, JsonToken token, JsonParser in) {
    if (field == null) {
      present |= OTHERS;
    } else {
      int at = field.ordinal();
      if ((present & (1 << at)) != 0) {
        throw new IllegalArgumentException("'" + Json.word(field) + "' is given twice");
      }
      present |= 1 << at;
      tokens[at] = token;
      switch (token) {
        case VALUE_STRING -> texts[at] = in.getString();
        case VALUE_NUMBER_INT -> {
          integers[at] = in.getLongValue();
          decimals[at] = (double) integers[at];
        }
        case VALUE_NUMBER_FLOAT -> decimals[at] = in.getDoubleValue();
        default -> {}
      }
    }
    in.skipChildren();
  }

  private JsonToken token(Field field) {
    if (!has(field)) {
      String word = Json.word(field);
      ObjectNode rest = unused();
      String typed = rest == null ? null : Spelling.nearest(word, rest.propertyNames(), 1);
      throw new IllegalArgumentException(
          "'"
              + word
              + "' is missing"
              + (typed == null ? "" : "; is '" + typed + "' meant for it?"));
    }
    return tokens[field.ordinal()];
  }

  private static IllegalArgumentException mustBe(Field field, String what) {
    return new IllegalArgumentException("'" + Json.word(field) + "' must be " + what);
  }
}
