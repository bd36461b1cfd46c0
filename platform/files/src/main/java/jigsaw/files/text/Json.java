package jigsaw.files.text;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** The shared JSON mapper. */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder().enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER).build();

  /** For what people write: of two values under one name, one would be ignored. */
  public static final ObjectReader STRICT =
      MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

  private Json() {}

  /** One value in UTF-8, written without a tree. */
  public static byte[] bytesOf(Consumer<JsonGenerator> value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(256);
    try (JsonGenerator out = MAPPER.createGenerator(bytes)) {
      value.accept(out);
    }
    return bytes.toByteArray();
  }

  /** How an enum constant is spelt in files. */
  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /**
   * The constant that {@link #word} spells so.
   *
   * @throws IllegalArgumentException if there is none
   */
  public static <E extends Enum<E>> E constant(E[] constants, String word, String what) {
    for (E constant : constants) {
      if (constant.name().equalsIgnoreCase(word)) {
        return constant;
      }
    }
    List<String> words = Stream.of(constants).map(Json::word).toList();
    throw new IllegalArgumentException(Spelling.unknown(what, word, words));
  }

  /** The parser's complaint, without the location that it embeds. */
  public static String cause(JacksonException failure) {
    return failure
        .getOriginalMessage()
        .replaceAll("(?s)\\s*\\((start marker|for \\w+ starting).*", "");
  }
}
