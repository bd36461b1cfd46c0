package jigsaw.files.trace;

import java.util.List;
import java.util.Set;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Lookalike;
import jigsaw.files.text.Json;
import jigsaw.files.text.Spelling;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Refuses each {@link Lookalike} while whoever wrote it can still put it right. */
public final class ActionLookalikes {
  private ActionLookalikes() {}

  /**
   * Refuses such an event.
   *
   * @param kinds those that the mission knows
   * @throws IllegalArgumentException with the type that was probably meant
   */
  public static void refuse(Event event, Set<String> kinds) {
    if (event.type() == EventType.OTHER) {
      fieldsOf(event);
    }
    refuseSecondAction(event, kinds);
    Lookalike lookalike = Lookalike.of(event);
    if (lookalike == null) {
      return;
    }
    EventType meant =
        kinds.contains(Spelling.spelling(kinds, lookalike.kind()))
            ? EventType.COLLECT
            : lookalike.meant().stream().findFirst().orElse(null);
    if (meant != null) {
      throw new IllegalArgumentException(
          "the type '%s' would count only as a position; did you mean '%s'?%s"
              .formatted(
                  event.type() == EventType.OTHER ? event.label() : "position",
                  Spelling.plain(meant.name()),
                  event.type() == EventType.OTHER
                      ? ""
                      : " If not, give its 'kind', 'site' or 'amount' another name"));
    }
  }

  /** An event counts as one action, so the other one would be lost. */
  private static void refuseSecondAction(Event event, Set<String> kinds) {
    boolean both =
        switch (event.type()) {
          case COLLECT -> event.extra().contains("amount") && fieldsOf(event).hasNonNull("amount");
          case EMIT ->
              event.extra().contains("kind")
                  && kinds.contains(
                      Spelling.spelling(kinds, fieldsOf(event).path("kind").asString("")));
          default -> false;
        };
    if (both) {
      throw new IllegalArgumentException(
          "it has both a 'kind' and an 'amount', and would count only as its type; write a 'collect'"
              + " and an 'emit', or give the other field another name");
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
}
