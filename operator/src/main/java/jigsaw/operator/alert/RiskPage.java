package jigsaw.operator.alert;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.NewsId;
import jigsaw.operator.incident.ToDo;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One page about incidents of one region that prove no fault. A page about a single incident is
 * that incident's own alert.
 *
 * @param members the news that it tells of, oldest first. They never change
 */
record RiskPage(String id, String region, List<String> members) {
  private static final int MOST_DESCRIBED = 20;
  private static final int ID_DIGITS = 8;

  /** Any sender gives the same news the same id, and other news another, which is no repeat. */
  static RiskPage about(String region, List<String> members, List<Incident> incidents) {
    if (members.size() == 1 && incidents.getFirst().regions().equals(List.of(region))) {
      return new RiskPage(members.getFirst(), region, members);
    }
    Incident.Kind kind = Collections.min(incidents.stream().map(Incident::kind).toList());
    byte[] news = String.join(" ", members).getBytes(StandardCharsets.UTF_8);
    String digits = UUID.nameUUIDFromBytes(news).toString().substring(0, ID_DIGITS);
    return new RiskPage(Json.word(kind) + "." + digits, region, members);
  }

  /**
   * It fires while any of its parts does.
   *
   * @param parts each member's own alert, but for those that have been forgotten
   */
  Alert of(List<Alert> parts, List<ToDo> toDo, long firedMs, long nowMs) {
    List<Alert> open = parts.stream().filter(Alert::firing).toList();
    Set<String> ids =
        open.stream().map(one -> Alert.incidentOf(one.id())).collect(Collectors.toSet());
    List<ToDo> own = toDo.stream().filter(one -> ids.contains(one.incident().id())).toList();
    Alert alert = isOfOne() ? parts.getFirst() : joined(parts, open, own, firedMs, nowMs);
    members.forEach(alert.content().putArray(Alert.MEMBERS)::add);
    ToDo.addTo(alert.content(), own.stream());
    return alert.inRegion(region);
  }

  boolean isOfOne() {
    return members.contains(id);
  }

  private Alert joined(
      List<Alert> parts, List<Alert> open, List<ToDo> toDo, long firedMs, long nowMs) {
    List<ObjectNode> shown = (open.isEmpty() ? parts : open).stream().map(Alert::content).toList();
    List<String> latest =
        shown.isEmpty()
            ? members
            : shown.stream().map(one -> one.path("latest").asString()).toList();
    ObjectNode content =
        shown.isEmpty()
            ? Json.MAPPER.createObjectNode().put("incident", Alert.incidentOf(members.getFirst()))
            : shown.getFirst().deepCopy().retain("incident", "explain", "from", "to", "found");
    content
        .put("id", id)
        .put("latest", String.join(NewsId.SEPARATOR, latest))
        .put("kind", id.substring(0, id.indexOf('.')))
        .put(Alert.SEVERITY, "warning")
        .put("urgent", false);
    content.putArray("regions").add(region);
    for (String list : List.of("agents", "missing")) {
      content
          .putArray(list)
          .addAll(
              shown.stream()
                  .flatMap(one -> one.path(list).valueStream())
                  .distinct()
                  .limit(10 * MOST_DESCRIBED)
                  .toList());
    }
    content
        .putArray("incidents")
        .addAll(
            shown.stream()
                .limit(MOST_DESCRIBED)
                .<JsonNode>map(
                    one ->
                        one.deepCopy()
                            .retain("latest", "kind", "rule", "place", "squad", "summary"))
                .toList());
    content.put(
        "summary",
        "Verdicts are at risk in %s, in %d %s. %s"
            .formatted(
                region,
                shown.size(),
                shown.size() == 1 ? "incident" : "incidents",
                toDo.isEmpty()
                    ? content.at("/incidents/0/summary").asString("")
                    : toDo.getFirst().summary())
            .strip());
    boolean resolved =
        open.isEmpty() && parts.stream().allMatch(one -> one.content().hasNonNull("resolved"));
    content.put("resolved", resolved ? Times.format(nowMs) : null);
    long startsMs = parts.stream().mapToLong(Alert::startsMs).min().orElse(firedMs);
    return new Alert(content, !open.isEmpty(), startsMs, open.isEmpty() ? nowMs : 0);
  }
}
