package jigsaw.operator.incident;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.api.configuration.AuditEntry;
import tools.jackson.databind.node.ObjectNode;

/**
 * What operators have said of incidents. An acknowledgement changes no verdict, and covers only the
 * news that it names.
 */
public final class IncidentAcknowledgements {
  private final Map<String, List<IncidentNote>> byIncident = new HashMap<>();

  public IncidentAcknowledgements(List<AuditEntry> audit) {
    audit.stream()
        .filter(entry -> entry.order().action().equals("acknowledge"))
        .map(IncidentNote::of)
        .forEach(
            note -> byIncident.computeIfAbsent(note.incident(), _ -> new ArrayList<>()).add(note));
  }

  /**
   * What the audit log records of a note by somebody who has seen that news. The news of a part
   * says nothing of the whole that it has joined since.
   *
   * @throws IllegalArgumentException if the incident has had no such news
   */
  public List<String> changesFor(NewsId seen, Incident incident) {
    NewsId latest = latest(incident);
    boolean own = seen.incident().equals(incident.id());
    if (own && seen.number() > latest.number()) {
      throw new IllegalArgumentException(
          "there is no %s: the incident's latest news is %s".formatted(seen.text(), latest.text()));
    }
    return IncidentNote.changes(incident.id(), own ? seen.number() : 0, latest.number());
  }

  /** What a note must name to cover all of the incident. */
  public NewsId latest(Incident incident) {
    return new NewsId(
        incident.id(), Math.max(incident.course().news().latest(), episode(incident)));
  }

  /** When the incident was closed, or 0 while it is open. */
  public long closedMs(Incident incident) {
    return incident.kind().resolves() || incident.isMerged()
        ? incident.resolvedMs()
        : inForce(incident).map(IncidentNote::atMs).orElse(incident.resolvedMs());
  }

  /** Whether a note covers all its news. */
  public boolean isAcknowledged(Incident incident) {
    return inForce(incident).isPresent();
  }

  /** Whether that note was given in another region, which has therefore told somebody of it all. */
  public boolean wasAcknowledgedElsewhere(Incident incident) {
    return inForce(incident).filter(IncidentNote::isCopy).isPresent();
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
        .mapToLong(IncidentNote::atMs)
        .filter(atMs -> atMs >= timeMs)
        .findFirst()
        .orElse(0);
  }

  /** The number of the latest news that no earlier page or note covered. It only rises. */
  public int episode(Incident incident) {
    Course course = incident.course();
    int episode = course.pagedNews();
    int unnumberedLapsed = 0;
    int seenByAnybody = 0;
    for (IncidentNote note : notesOnAllOf(incident).toList()) {
      if (!note.isNumbered()) {
        unnumberedLapsed += note.covers(course) ? 0 : 1;
      } else if (note.sawAll()) {
        seenByAnybody = note.latest();
        episode =
            Math.max(episode, note.covers(course) ? 0 : course.news().firstAfter(note.latest()));
      } else if (note.latest() > seenByAnybody) {
        episode = Math.max(episode, note.latest());
      }
    }
    return Math.max(episode, 1 + course.recurrences() + unnumberedLapsed);
  }

  /** The incident with its state and all its notes. */
  public ObjectNode describe(Incident incident) {
    ObjectNode json =
        incident.toJson().put("open", isOpen(incident)).put("pending", isPending(incident));
    json.put("episode", episode(incident))
        .put("latest", latest(incident).text())
        .putArray("notes")
        .addAll(notes(incident).stream().map(IncidentNote::toJson).toList());
    inForce(incident).ifPresent(note -> json.set("acknowledged", note.toJson()));
    return json;
  }

  private Optional<IncidentNote> inForce(Incident incident) {
    return notesOnAllOf(incident)
        .filter(note -> note.covers(incident.course()))
        .reduce((_, later) -> later);
  }

  /** Oldest first. */
  private List<IncidentNote> notes(Incident incident) {
    return notes(incident, _ -> true).toList();
  }

  /** Without those that were written of a part alone. */
  private Stream<IncidentNote> notesOnAllOf(Incident incident) {
    return notes(incident, Course.Kin::wasWhole);
  }

  private Stream<IncidentNote> notes(Incident incident, Predicate<Course.Kin> counts) {
    Stream<IncidentNote> own = notesOn(incident.id());
    if (incident.course().kin().isEmpty()) {
      return own;
    }
    Stream<IncidentNote> inherited =
        incident.course().kin().stream()
            .filter(counts)
            .filter(kin -> !kin.id().equals(incident.id()))
            .flatMap(kin -> notesOn(kin.id()).filter(note -> note.atMs() < kin.untilMs()));
    return Stream.concat(own, inherited)
        .sorted(Comparator.comparingLong(note -> note.entry().revision()));
  }

  private Stream<IncidentNote> notesOn(String id) {
    return byIncident.getOrDefault(id, List.of()).stream();
  }
}
