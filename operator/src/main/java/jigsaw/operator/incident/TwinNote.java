package jigsaw.operator.incident;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import jigsaw.api.configuration.Order;
import jigsaw.files.text.Times;
import tools.jackson.databind.JsonNode;

/** The copy of a note that was given on another region's incident about the same matter. */
public record TwinNote(Order order, List<String> changes) {
  /**
   * Empty unless the twin has a note in force that this incident lacks. The copy covers the
   * incident only if its writer could have seen all of it: every agent, and the window of its
   * latest news.
   *
   * @param twin as the API describes it
   */
  public static Optional<TwinNote> of(Incident own, IncidentAcknowledgements notes, JsonNode twin) {
    JsonNode note = twin.path("acknowledged");
    if (!note.isObject() || notes.isAcknowledged(own)) {
      return Optional.empty();
    }
    long given = countOf(note, twin);
    if (countOf(note, notes.describe(own)) >= given) {
      return Optional.empty();
    }
    boolean sawAll =
        twin.path("agents")
                .valueStream()
                .map(JsonNode::asString)
                .toList()
                .containsAll(own.grounds().agents())
            && Times.parse(twin.path("from").asString()) <= own.grounds().atMs()
            && own.grounds().atMs() < Times.parse(twin.path("to").asString());
    int latest = notes.latest(own).number();
    List<String> changes =
        new ArrayList<>(IncidentNote.changes(own.id(), sawAll ? latest : 0, latest));
    changes.add(IncidentNote.origin(twin.path("kept_by").asString(), note.path("at").asString()));
    String id =
        UUID.nameUUIDFromBytes((own.id() + note).getBytes(StandardCharsets.UTF_8)).toString();
    return Optional.of(
        new TwinNote(
            new Order(id, note.path("who").asString(), "acknowledge", note.path("note").asString()),
            changes));
  }

  /** A copy has another time, and must not be copied back. */
  private static long countOf(JsonNode note, JsonNode incident) {
    return incident
        .path("notes")
        .valueStream()
        .filter(
            one ->
                one.path("who").equals(note.path("who"))
                    && one.path("note").equals(note.path("note")))
        .count();
  }
}
