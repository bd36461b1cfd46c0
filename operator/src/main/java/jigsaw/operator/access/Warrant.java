package jigsaw.operator.access;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The words of {@link People} that gave somebody their rights. What they have set in motion ends
 * with any of these.
 *
 * @param changedMs by name, when it was given. The folder's tokens have none
 */
public record Warrant(Map<String, Long> changedMs) {
  public static final Warrant NONE = new Warrant(Map.of());

  public static Warrant parse(String text) {
    return new Warrant(
        Stream.of(text.split(",", -1))
            .filter(word -> !word.isEmpty())
            .map(word -> word.split(":", -1))
            .collect(
                Collectors.toMap(
                    word -> URLDecoder.decode(word[0], StandardCharsets.UTF_8),
                    word -> Long.parseLong(word[1]))));
  }

  /** It has no space. */
  public String text() {
    return changedMs.entrySet().stream()
        .map(
            word ->
                URLEncoder.encode(word.getKey(), StandardCharsets.UTF_8) + ":" + word.getValue())
        .sorted()
        .collect(Collectors.joining(","));
  }
}
