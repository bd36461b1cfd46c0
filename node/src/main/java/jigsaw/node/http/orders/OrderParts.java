package jigsaw.node.http.orders;

import java.util.Arrays;
import java.util.List;
import jigsaw.node.http.request.JsonFields;
import jigsaw.operator.incident.NewsId;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes one order of each incident that an acknowledgement names, since each has its own note in
 * the audit log, and may be kept by another region.
 */
final class OrderParts {
  private OrderParts() {}

  static List<ObjectNode> of(String action, ObjectNode body) {
    String named = body.path("incident").asString("");
    if (!action.equals("acknowledge") || !named.contains(NewsId.SEPARATOR)) {
      return List.of(body);
    }
    return Arrays.stream(named.split(NewsId.SEPARATOR, -1))
        .distinct()
        .map(news -> about(news, body))
        .toList();
  }

  /** Its id follows from the whole's, so a repeat still counts once. */
  private static ObjectNode about(String news, ObjectNode whole) {
    ObjectNode part = whole.deepCopy().put("incident", news);
    return whole.has("id") ? part.put("id", JsonFields.text(whole, "id") + "." + news) : part;
  }

  /** The last outcome, with the changes of all. */
  static ObjectNode joined(List<ObjectNode> outcomes) {
    ObjectNode last = outcomes.getLast();
    if (outcomes.size() > 1) {
      List<JsonNode> changes =
          outcomes.stream().flatMap(one -> one.path("changes").valueStream()).toList();
      last.putArray("changes").addAll(changes);
    }
    return last;
  }
}
