package jigsaw.files;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Finds lines of another type that tell of an action, which would count only as a position. */
public final class ActionLookalikes {
  /** A built-in type, the field that it needs, and the stems of words that people use for it. */
  private record Action(String type, String field, Pattern words) {}

  private static final List<Action> ACTIONS =
      List.of(
          new Action(
              "collect", "kind", Pattern.compile("collect|captur|photo|pictur|imag|scan|record")),
          new Action(
              "emit", "amount", Pattern.compile("emit|emis|transmi|broadcast|radio|send|^tx$")),
          new Action("blind", "until", Pattern.compile("blind")),
          new Action("off", "until", Pattern.compile("^off|off$")));

  private ActionLookalikes() {}

  /** Refuses such an event that came from no file, as {@link #refuse(String, JsonNode, Set)}. */
  public static void refuse(Event event, Set<String> kinds) {
    if (event.type() == EventType.OTHER) {
      refuse(event.label(), fieldsOf(event), kinds);
    }
  }

  static JsonNode fieldsOf(Event event) {
    try {
      return event.extra().isEmpty()
          ? MissingNode.getInstance()
          : Json.MAPPER.readTree(event.extra());
    } catch (JacksonException e) {
      throw new IllegalArgumentException("its other fields are not JSON: " + Json.cause(e), e);
    }
  }

  /** All of the fields that can tell of an action: the kind, and the type of an amount or until. */
  static List<Object> telltales(JsonNode fields) {
    return List.of(
        fields.path("kind"),
        fields.path("amount").getNodeType(),
        fields.path("until").getNodeType());
  }

  /**
   * Refuses such an event.
   *
   * @param kinds those that the mission knows
   * @throws IllegalArgumentException with the type that was probably meant
   */
  static void refuse(String type, JsonNode fields, Set<String> kinds) {
    String plain = Spelling.plain(type);
    boolean knownKind = kinds.contains(Names.spelling(kinds, fields.path("kind").asString("")));
    for (Action action : ACTIONS) {
      boolean alike =
          plain.isEmpty()
              || action.words.matcher(plain).find()
              || Spelling.suggestion(type, List.of(action.type)) != null
              || (action.field.equals("kind") && knownKind);
      if (plain.equals(action.type) || (alike && fields.hasNonNull(action.field))) {
        throw new IllegalArgumentException(
            "the type '%s' would count only as a position; did you mean '%s'?"
                .formatted(type, action.type));
      }
    }
  }
}
