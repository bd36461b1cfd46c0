package jigsaw.server.http;

import io.javalin.http.Context;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import jigsaw.core.bytes.MalformedException;

/** A request's query. A misspelt name is refused, since ignoring it would change the answer. */
final class Parameters {
  private final Context request;

  Parameters(Context request, String... known) {
    this.request = request;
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
            });
  }

  /** Empty if it is absent. */
  String text(String name) {
    return Objects.requireNonNullElse(request.queryParam(name), "");
  }

  <T> T parse(String name, Function<String, T> parser, T ifAbsent) {
    try {
      return text(name).isEmpty() ? ifAbsent : parser.apply(text(name));
    } catch (IllegalArgumentException | MalformedException e) {
      throw ApiException.badRequest(name + ": " + e.getMessage());
    }
  }
}
