package jigsaw.operator.explain;

import java.util.List;
import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.report.Coverage;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.StandDown;
import jigsaw.decide.settle.Warning;
import jigsaw.files.text.Json;
import jigsaw.shard.answer.Situation;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The fleet, as JSON. */
public final class FleetPicture {
  /** After its end, every reader takes a window as due within this time. */
  private static final long DUE_WITHIN_MS = 5000;

  private FleetPicture() {}

  public static ObjectNode situation(Mission mission, Situation situation, long nowMs) {
    ObjectNode document =
        Json.MAPPER.createObjectNode().put("now_ms", nowMs).put("version", mission.version());
    document
        .putArray("agents")
        .addAll(
            situation.agents().stream()
                .filter(agent -> !mission.service(agent.agent()).isOverBy(agent.sealedThroughMs()))
                .filter(agent -> !isStoodDown(mission, agent, nowMs))
                .filter(agent -> !isLongStoodDown(mission, agent, nowMs))
                .map(agent -> agent(mission, agent))
                .toList());
    ArrayNode warnings = document.putArray("warnings");
    for (Warning warning : situation.warnings()) {
      warnings.add(
          NearPlaces.toJson(mission, warning)
              .put("used", warning.used())
              .put("breaks_at", warning.breaksAt()));
    }
    return document;
  }

  /** Whether it is stood down then, and owes nothing from before. */
  public static boolean isStoodDown(Mission mission, Coverage agent, long timeMs) {
    return mission.service(agent.agent()).standDowns().holds(timeMs)
        && agent.sealedThroughMs() > timeMs;
  }

  /** Whatever it still owes is then for no window that has lately fallen due. */
  private static boolean isLongStoodDown(Mission mission, Coverage agent, long nowMs) {
    long dueFromMs = nowMs - 2 * mission.windowMs() - DUE_WITHIN_MS;
    return mission.service(agent.agent()).standDowns().all().stream()
        .anyMatch(one -> one.fromMs() <= dueFromMs && nowMs < one.untilMs());
  }

  /** An agent, how far it is sealed, and its last sealed fix. */
  public static ObjectNode agent(Mission mission, Coverage coverage) {
    AgentSpec spec = mission.agents().get(coverage.agent());
    ObjectNode json =
        Json.MAPPER.createObjectNode().put("agent", spec.name()).put("squad", spec.squad());
    RangeLimit rangeLimit =
        mission
            .rosterHistory(coverage.agent())
            .at(Math.min(coverage.sealedThroughMs(), Event.MAX_TIME_MS))
            .rangeLimit();
    if (rangeLimit != null) {
      json.putObject("range")
          .put("metres", rangeLimit.rangeM())
          .put("lat", rangeLimit.baseLatE7() / Geo.DEGREE)
          .put("lon", rangeLimit.baseLonE7() / Geo.DEGREE);
    }
    long sealedMs = coverage.sealedThroughMs();
    List<StandDown> standDowns = mission.service(coverage.agent()).standDowns().all();
    if (!standDowns.isEmpty() && standDowns.getLast().untilMs() >= coverage.markedEndMs()) {
      StandDown last = standDowns.getLast();
      long fromMs = Math.max(last.fromMs(), mission.joinsMs(coverage.agent()));
      json.put("stood_down_ms", fromMs)
          .put("resumes_ms", last.isResumed() ? Long.valueOf(last.untilMs()) : null);
      sealedMs = sealedMs == Mission.NO_END ? Math.max(fromMs, coverage.markedEndMs()) : sealedMs;
    }
    json.put("max_speed", spec.maxSpeedMps()).put("sealed_ms", sealedMs);
    Fix anchor = coverage.anchor();
    if (anchor != null) {
      json.put("lat", anchor.latE7() / Geo.DEGREE)
          .put("lon", anchor.lonE7() / Geo.DEGREE)
          .put("fix_ms", anchor.timeMs());
    }
    return json;
  }
}
