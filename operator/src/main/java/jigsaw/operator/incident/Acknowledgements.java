package jigsaw.operator.incident;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.mission.control.Administration;
import jigsaw.mission.control.AuditEntry;
import jigsaw.mission.control.Configuration;
import jigsaw.mission.control.Outcome;
import tools.jackson.databind.JsonNode;

/**
 * An acknowledgement is an entry of the audit log, whose reason is the note. It changes no verdict.
 */
public final class Acknowledgements {
  private static final String PREFIX = "acknowledged incident ";

  private Acknowledgements() {}

  public static Administration.Change change(JsonNode body) {
    String id = body.path("incident").asString("");
    return (current, _) -> new Outcome(current, List.of(PREFIX + id));
  }

  /** The latest acknowledgement of each incident, by its id. */
  public static Map<String, AuditEntry> in(Configuration configuration) {
    Map<String, AuditEntry> latest = new HashMap<>();
    for (AuditEntry entry : configuration.audit()) {
      if (entry.order().action().equals("acknowledge")) {
        latest.put(entry.changes().getFirst().substring(PREFIX.length()), entry);
      }
    }
    return latest;
  }
}
