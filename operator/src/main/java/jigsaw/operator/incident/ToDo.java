package jigsaw.operator.incident;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.files.text.Json;
import tools.jackson.databind.node.ObjectNode;

/**
 * One thing that an operator can do about an open incident.
 *
 * @param verdicts how many at risk wait for it, as places times windows. Some may wait for more
 */
public record ToDo(Remedy remedy, Incident incident, List<String> agents, long verdicts) {
  static final Comparator<ToDo> BEST_FIRST =
      Comparator.comparingLong(ToDo::verdicts)
          .reversed()
          .thenComparing(one -> one.agents.getFirst())
          .thenComparing(ToDo::remedy);

  private static final int MOST_LISTED = 20;

  /** Adds the first few to a document. */
  public static void addTo(ObjectNode document, Stream<ToDo> bestFirst) {
    document.putArray("to_do").addAll(bestFirst.limit(MOST_LISTED).map(ToDo::toJson).toList());
  }

  public String summary() {
    return summary(remedy.words(Incident.someOf(agents)), verdicts);
  }

  private static String summary(String what, long verdicts) {
    return "%s: %d %s"
        .formatted(
            what, verdicts, verdicts == 1 ? "verdict at risk waits" : "verdicts at risk wait");
  }

  /** One row for two regions' rows that have the same remedy and agents. */
  public static ObjectNode sum(ObjectNode row, ObjectNode more) {
    long verdicts = row.path("verdicts").asLong() + more.path("verdicts").asLong();
    String text = row.path("summary").asString();
    return row.deepCopy()
        .put("verdicts", verdicts)
        .put("summary", summary(text.substring(0, text.lastIndexOf(": ")), verdicts));
  }

  private ObjectNode toJson() {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("action", Json.word(remedy))
            .put("verdicts", verdicts)
            .put("summary", summary())
            .put("incident", incident.id())
            .put("squad", incident.place());
    incident.regions().forEach(json.putArray("regions")::add);
    agents.forEach(json.putArray("agents")::add);
    agents.stream().map(remedy::command).forEach(json.putArray("commands")::add);
    return json;
  }
}
