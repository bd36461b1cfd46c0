package jigsaw.operator.explain;

import tools.jackson.databind.node.ObjectNode;

/** Reads the lines of late records as the rules count them. */
final class LateLines {
  private LateLines() {}

  /** The event that a late record holds, with the record's number and as {@code late} its stamp. */
  static ObjectNode unwrapped(ObjectNode line) {
    if (!line.path("type").asString("").equals("late")
        || !(line.path("record") instanceof ObjectNode held)
        || !held.path("t").isIntegralNumber()) {
      return line;
    }
    ObjectNode event = held.deepCopy();
    event.set("agent", line.path("agent")).set("seq", line.path("seq"));
    return event.set("late", line.path("t"));
  }
}
