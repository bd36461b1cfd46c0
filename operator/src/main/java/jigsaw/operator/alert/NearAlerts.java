package jigsaw.operator.alert;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Tells one route of the places that are near their limit. A place's alerts are numbered by those
 * that the route has seen end. So a node that takes over the sending finds the one that fires, and
 * does not send it again.
 */
record NearAlerts(RouteDeliveries sent) {
  private static final String PREFIX = "near-";

  /** {@code firing} has the ids of all that fires at the receiver. */
  void addDue(NavigableSet<String> firing, AlertInputs news, List<Alert> due) {
    Set<String> told = new HashSet<>();
    for (String id : firing.subSet(PREFIX, PREFIX + Character.MAX_VALUE)) {
      String name = id.substring(PREFIX.length(), id.indexOf('-', PREFIX.length()));
      told.add(name);
      NearWatch.Near near = news.near().places().get(name);
      boolean over =
          !sent.route().nearLimit()
              || sent.route().hasEnded()
              || news.history().superseded()
              || (near == null && news.near().whole());
      if (over && sent.mayEnd(id, news.nowMs())) {
        due.add(resolved(id, name, news));
      } else if (near != null && sent.needsRefresh(id, news)) {
        due.add(firing(id, near));
      }
    }
    if (news.history().superseded()) {
      return;
    }
    news.near()
        .places()
        .forEach(
            (name, near) -> {
              if (!told.contains(name) && carries(near)) {
                due.add(firing(nextId(name, news), near));
              }
            });
  }

  private boolean carries(NearWatch.Near near) {
    JsonNode content = near.content();
    return near.lastMs() >= sent.route().addedMs()
        && sent.route()
            .carriesWarning(
                content.path("rule").asString(), content.path("place").asString(), near.isOf());
  }

  /** A restore takes the count back, so the id also says which restore it follows. */
  private String nextId(String name, AlertInputs news) {
    long restoredMs = news.history().restoredMs();
    String series =
        PREFIX + name + "-" + sent.route().serial() + (restoredMs == 0 ? "" : "-r" + restoredMs);
    return IntStream.iterate(1, number -> number + 1)
        .mapToObj(number -> series + "-" + number)
        .filter(id -> !sent.hasEnded(id))
        .findFirst()
        .orElseThrow();
  }

  private static Alert firing(String id, NearWatch.Near near) {
    return new Alert(about(id).setAll(near.content()), true, near.sinceMs(), 0);
  }

  /** Another node may have fired it, so the names come from the mission, which keeps old places. */
  private Alert resolved(String id, String name, AlertInputs news) {
    ObjectNode content = about(id).put("summary", "The place is no longer near its limit");
    for (RuleSpec rule : news.mission().rules()) {
      for (PlaceSpec place : rule.places()) {
        if (NearWatch.nameOf(rule.name(), place.name()).equals(name)) {
          content.put("rule", rule.name()).put("place", place.name());
          content.put(
              "summary",
              "This warning for %s at %s is over. If the rule was broken, that has its own alert"
                  .formatted(rule.name(), place.name()));
        }
      }
    }
    content.put("resolved", Times.format(news.nowMs()));
    return new Alert(content, false, sent.firedMs(id), news.nowMs());
  }

  private static ObjectNode about(String id) {
    ObjectNode content = Json.MAPPER.createObjectNode().put("id", id).put("kind", "near_limit");
    return content.put(Alert.SEVERITY, "warning").putNull("resolved");
  }
}
