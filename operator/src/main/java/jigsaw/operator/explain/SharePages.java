package jigsaw.operator.explain;

import java.util.function.Predicate;
import java.util.stream.IntStream;
import jigsaw.client.ClusterClient;
import jigsaw.core.rule.Explanation;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.trace.ExpiredLine;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists the pieces behind a region's totals at a zone that it sums up, some agents at a time. */
public final class SharePages {
  private SharePages() {}

  /**
   * A page counts the slice's agents. It has the pieces that were made in the period, however late
   * they were recorded.
   */
  public static ObjectNode of(
      Rulebook rulebook, ClusterClient cluster, Verdict.Subject period, int offset, int limit) {
    Mission mission = rulebook.mission();
    Explanation rule = new Explanation(rulebook.rules().get(period.rule()));
    ObjectNode document = Json.MAPPER.createObjectNode();
    ArrayNode events = document.putArray("events");
    int end = (int) Math.min(mission.agents().size(), (long) offset + limit);
    for (int agent : IntStream.range(offset, end).filter(one -> !mission.isGuest(one)).toArray()) {
      String squad = mission.rosterHistory(agent).at(period.fromMs()).squad();
      cluster.evidence(
          agent,
          1,
          Long.MAX_VALUE,
          new ClusterClient.Period(period.fromMs(), period.toMs()),
          line -> {
            ObjectNode event = EvidenceLines.unwrapped((ObjectNode) Json.MAPPER.readTree(line));
            if (ExpiredLine.matches(event)) {
              document.withArray("expired").add(event);
            } else if (event.path("t").asLong() >= period.fromMs()
                && rule.tells(agent, EvidenceLines.eventOf(event), period.place())) {
              events.addObject().put("squad", squad).set("event", event);
            }
          });
    }
    return document
        .put("total", mission.agents().size())
        .put("next_offset", end < mission.agents().size() ? Integer.valueOf(end) : null);
  }

  /** Leaves only those agents' events. One region's nodes may serve several of the roster. */
  public static void narrow(ObjectNode page, Predicate<String> agents) {
    if (page.path("events") instanceof ArrayNode rows) {
      rows.removeIf(row -> !agents.test(row.at("/event/agent").asString("")));
    }
    if (page.path("expired") instanceof ArrayNode rows) {
      rows.removeIf(row -> !agents.test(row.path("agent").asString("")));
    }
  }
}
