package jigsaw.node.http.request;

import io.javalin.http.Context;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.bytes.MalformedException;
import jigsaw.files.text.Json;
import jigsaw.operator.access.Person;

/** A request's query. A misspelt name is refused, since ignoring it would change the answer. */
public final class Parameters {
  private final Map<String, String> given = new HashMap<>();
  private final Person caller;

  /** Those that a node has checked already. */
  public Parameters(Map<String, String> checked) {
    this(checked, Person.READ);
  }

  private Parameters(Map<String, String> checked, Person caller) {
    this.caller = caller;
    given.putAll(checked);
  }

  /** For the one route that takes no operator's token. */
  public static Parameters ofAnybody(Context request, String... known) {
    return new Parameters(request, Person.READ, known);
  }

  public Parameters(Context request, String... known) {
    this(request, Tokens.callerOf(request), known);
  }

  private Parameters(Context request, Person caller, String... known) {
    this.caller = caller;

    requireReadableNames(Objects.requireNonNullElse(request.queryString(), ""));
    request
        .queryParamMap()
        .forEach(
            (name, values) -> {
              if (!List.of(known).contains(name)) {
                throw ApiException.badRequest(
                    "'" + name + "' is not one of the parameters " + List.of(known));
              }
              if (values.size() != 1) {
                throw ApiException.badRequest("'" + name + "' must have one readable value");
              }
              given.put(name, values.getFirst());
            });
  }

  /** Javalin leaves the others out of its map. */
  private static void requireReadableNames(String query) {
    for (String pair : query.split("&", -1)) {
      String name = pair.split("=", -1)[0];
      try {
        String _ = URLDecoder.decode(name, StandardCharsets.UTF_8);
      } catch (IllegalArgumentException e) {
        throw ApiException.badRequest("'" + name + "' is not a readable name of a parameter");
      }
    }
  }

  /** The endpoint, for a route that takes no parameters. */
  public static Reply.Endpoint none(Reply.Endpoint endpoint) {
    return (request, reply) -> {
      Parameters _ = new Parameters(request);
      endpoint.answer(request, reply);
    };
  }

  /** Empty if it is absent. */
  public String text(String name) {
    return given.getOrDefault(name, "");
  }

  public Person caller() {
    return caller;
  }

  public Map<String, String> toMap() {
    return Collections.unmodifiableMap(given);
  }

  public Parameters with(String name, Object value) {
    Parameters changed = new Parameters(given, caller);
    changed.given.put(name, value.toString());
    return changed;
  }

  public Optional<Boolean> flag(String name) {
    return switch (text(name)) {
      case "" -> Optional.empty();
      case "true" -> Optional.of(true);
      case "false" -> Optional.of(false);
      default -> throw ApiException.badRequest(name + " must be true or false");
    };
  }

  /** Words with commas between them; all if it is absent. */
  public <E extends Enum<E>> Set<E> choices(String name, Class<E> type) {
    return parse(
        name,
        words ->
            Stream.of(words.split(",", -1))
                .map(word -> Json.constant(type.getEnumConstants(), word, name))
                .collect(Collectors.toSet()),
        EnumSet.allOf(type));
  }

  public <T> T parse(String name, Function<String, T> parser, T ifAbsent) {
    try {
      return text(name).isEmpty() ? ifAbsent : parser.apply(text(name));
    } catch (IllegalArgumentException | MalformedException e) {
      throw ApiException.badRequest(name + ": " + e.getMessage());
    }
  }
}
