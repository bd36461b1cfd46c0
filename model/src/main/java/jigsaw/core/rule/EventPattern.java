package jigsaw.core.rule;

import java.util.Map;
import java.util.Set;
import jigsaw.core.log.Event;
import jigsaw.core.text.Typos;

/**
 * The events that a rule picks by their type and fields, as its author wrote them.
 *
 * @param typeKey the rule's key that gives the type
 * @param fieldsKey the rule's key that gives the fields
 */
public record EventPattern(
    String typeKey, String type, String fieldsKey, Map<String, String> fields) {
  /** What every event has, and so is none of its fields. */
  public static final Set<String> NO_FIELDS = Set.of("agent", "t", "type", "lat", "lon", "seq");

  /** Whether a rule can make pieces of the events of that type. */
  public static boolean namesAction(String type) {
    String plain = Typos.plain(type);
    return !Event.NO_ACTIONS.contains(plain)
        && !type.contains(" ")
        && (type.equals(plain) || !plain.matches("emit|collect"));
  }
}
