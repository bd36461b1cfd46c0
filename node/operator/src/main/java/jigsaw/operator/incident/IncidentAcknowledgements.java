package jigsaw.operator.incident;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.mission.control.Administration;
import jigsaw.mission.control.AuditEntry;
import jigsaw.mission.control.Outcome;
import tools.jackson.databind.node.ObjectNode;

/**
 * What operators have said of incidents. An acknowledgement is an entry of the audit log, whose
 * reason is the note. It changes no verdict, and covers an incident only as it then was.
 */
public final class IncidentAcknowledgements {
  private static final String PREFIX = "acknowledged incident ";

  private final Map<String, List<AuditEntry>> byIncident = new HashMap<>();

  public IncidentAcknowledgements(List<AuditEntry> audit) {
    for (AuditEntry entry : audit) {
      if (entry.order().action().equals("acknowledge")) {
        String id = entry.changes().getFirst().substring(PREFIX.length());
        byIncident.computeIfAbsent(id, _ -> new ArrayList<>()).add(entry);
      }
    }
  }

  public static Administration.Change change(String id) {
    return (current, _) -> new Outcome(current, List.of(PREFIX + id));
  }

  /** When the incident was closed, or 0 while it is open. */
  public long closedMs(Incident incident) {
    return incident.kind().resolves() || incident.isMerged()
        ? incident.resolvedMs()
        : inForce(incident).map(AuditEntry::atMs).orElse(0L);
  }

  public boolean isOpen(Incident incident) {
    return closedMs(incident) == 0;
  }

  /**
   * Whether it keeps a display from reading as all-clear: it is open, or a breach that has ended
   * with nobody having acknowledged it.
   */
  public boolean isPending(Incident incident) {
    return isOpen(incident)
        || (incident.kind() == Incident.Kind.BREACH
            && !incident.isMerged()
            && inForce(incident).isEmpty());
  }

  /** The time of its first note from then on, or 0. */
  public long notedSince(Incident incident, long timeMs) {
    return notes(incident).stream()
        .mapToLong(AuditEntry::atMs)
        .filter(atMs -> atMs >= timeMs)
        .findFirst()
        .orElse(0);
  }

  /** From 1. It rises whenever there is news that no earlier page or note covers. */
  public int episode(Incident incident) {
    long lapsed =
        notes(incident).stream()
            .filter(note -> note.atMs() < incident.course().renewedMs())
            .count();
    return 1 + incident.course().recurrences() + (int) lapsed;
  }

  /** The incident with its state and all its notes. */
  public ObjectNode describe(Incident incident) {
    ObjectNode json =
        incident.toJson().put("open", isOpen(incident)).put("pending", isPending(incident));
    json.put("episode", episode(incident))
        .putArray("notes")
        .addAll(notes(incident).stream().map(IncidentAcknowledgements::toJson).toList());
    inForce(incident).ifPresent(note -> json.set("acknowledged", toJson(note)));
    return json;
  }

  private Optional<AuditEntry> inForce(Incident incident) {
    List<AuditEntry> notes = notes(incident);
    return notes.isEmpty() || notes.getLast().atMs() < incident.course().renewedMs()
        ? Optional.empty()
        : Optional.of(notes.getLast());
  }

  private List<AuditEntry> notes(Incident incident) {
    return byIncident.getOrDefault(incident.id(), List.of());
  }

  private static ObjectNode toJson(AuditEntry note) {
    return Json.MAPPER
        .createObjectNode()
        .put("who", note.order().who())
        .put("at", Times.format(note.atMs()))
        .put("note", note.order().reason());
  }
}
