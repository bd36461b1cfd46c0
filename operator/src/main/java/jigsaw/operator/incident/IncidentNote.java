package jigsaw.operator.incident;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import tools.jackson.databind.node.ObjectNode;

/**
 * An acknowledgement. It is an entry of the audit log, whose reason is the note.
 *
 * @param seen the number of the latest news that its writer had seen; 0 if that was a part's
 * @param latest the number of the incident's latest news at the time
 */
record IncidentNote(AuditEntry entry, String incident, int seen, int latest) {
  /** Releases up to 0.5.0 named no news. Their notes cover all that came before them. */
  private static final int UNNUMBERED = Integer.MAX_VALUE;

  private static final String SUBJECT = "acknowledged incident ";
  private static final String ORIGIN = "as given in region ";
  private static final Pattern SCOPE =
      Pattern.compile("covers (\\d+) of its (\\d+) pieces of news");

  /** What the audit log says of it. */
  static List<String> changes(String incident, int seen, int latest) {
    List<String> changes = new ArrayList<>(List.of(SUBJECT + incident));
    changes.add("covers " + seen + " of its " + latest + " pieces of news");
    if (seen < latest) {
      changes.add(
          "it still needs attention: look at it again, and then acknowledge "
              + new NewsId(incident, latest).text());
    }
    return changes;
  }

  static IncidentNote of(AuditEntry entry) {
    String incident = entry.changes().getFirst().substring(SUBJECT.length());
    Matcher scope = SCOPE.matcher(entry.changes().size() > 1 ? entry.changes().get(1) : "");
    return scope.matches()
        ? new IncidentNote(
            entry, incident, Integer.parseInt(scope.group(1)), Integer.parseInt(scope.group(2)))
        : new IncidentNote(entry, incident, UNNUMBERED, UNNUMBERED);
  }

  /** What the audit log adds for the copy of another region's note. */
  static String origin(String region, String time) {
    return ORIGIN + region + " at " + time;
  }

  boolean isCopy() {
    return entry.changes().getLast().startsWith(ORIGIN);
  }

  long atMs() {
    return entry.atMs();
  }

  boolean isNumbered() {
    return latest != UNNUMBERED;
  }

  boolean sawAll() {
    return seen >= latest;
  }

  /** The time counts too, since news that a shard loses and finds again takes the numbers anew. */
  boolean covers(Course course) {
    return sawAll() && course.news().latest() <= latest && course.renewedMs() <= atMs();
  }

  ObjectNode toJson() {
    return Json.MAPPER
        .createObjectNode()
        .put("who", entry.order().who())
        .put("at", Times.format(atMs()))
        .put("note", entry.order().reason());
  }
}
