package jigsaw.files.text;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Reads a small file of JSON Lines whole. */
public final class JsonLines {
  private JsonLines() {}

  /**
   * Each line that is not blank, through {@code parse}.
   *
   * @throws InputException with the line at which {@code parse} threw IllegalArgumentException
   */
  public static <T> List<T> read(Path file, Function<String, T> parse) {
    List<T> values = new ArrayList<>();
    long number = 0;
    try (BufferedReader in = Files.newBufferedReader(file)) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        number++;
        if (!line.isBlank()) {
          values.add(parse.apply(line));
        }
      }
      return values;
    } catch (IllegalArgumentException e) {
      throw new InputException(file.toString(), number, String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw InputException.of(file.toString(), e);
    }
  }

  /** Parses one line, and turns any complaint of the parser into IllegalArgumentException. */
  public static <T> T parse(String line, Function<JsonNode, T> decode) {
    try {
      return decode.apply(Json.MAPPER.readTree(line));
    } catch (JacksonException e) {
      throw new IllegalArgumentException(Json.cause(e), e);
    }
  }
}
