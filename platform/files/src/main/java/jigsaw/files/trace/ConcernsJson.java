package jigsaw.files.trace;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import jigsaw.core.log.Concerns;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.Spelling;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** The field {@code concerns} of a line: a list of words. */
public final class ConcernsJson {
  /**
   * A blind's field for the one kind that its writer has heard of, who did not know the mission.
   */
  public static final String ALL_BUT = "all_actions_but";

  private ConcernsJson() {}

  static Concerns allActionsBut(String kind, Set<String> kinds, Set<String> ownActions) {
    return Stream.concat(
            kinds.stream().filter(other -> !Unicode.same(other, kind)).map(Concerns::collect),
            ownActions.stream().map(Concerns::action))
        .reduce(Concerns.EMIT, Concerns::and);
  }

  /** Throws IllegalArgumentException with the cause, such as a kind that is not among these. */
  public static Concerns read(JsonNode field, Set<String> kinds, Set<String> ownActions) {
    if (field.isNull()) {
      return Concerns.ALL;
    }
    Concerns concerns =
        Concerns.of(
            field.isArray()
                ? field
                    .valueStream()
                    .map(word -> word.isString() ? word.asString() : "")
                    .map(word -> ownActions.contains(word) ? Concerns.action(word).label() : word)
                    .toList()
                : List.of());
    for (String kind : concerns.kinds()) {
      if (kinds.stream().noneMatch(known -> Unicode.same(known, kind))) {
        throw new IllegalArgumentException(Spelling.unknown("kind", kind, kinds));
      }
    }
    return concerns;
  }

  static void write(Concerns concerns, JsonGenerator out) {
    if (!concerns.isAll()) {
      out.writeArrayPropertyStart("concerns");
      concerns.words().forEach(out::writeString);
      out.writeEndArray();
    }
  }
}
