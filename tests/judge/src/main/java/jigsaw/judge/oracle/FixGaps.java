package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;

/** Finds where an agent that was not off gave no fix for longer than the tolerance allows. */
final class FixGaps {
  private FixGaps() {}

  static List<Loss> of(Trace trace, int agent, OracleRule rule) {
    Mission mission = trace.mission();
    List<Loss> losses = new ArrayList<>();
    if (mission.tolerance().isNone() || rule.type() != OracleRule.Type.OCCUPANCY) {
      return losses;
    }
    OracleServingPeriod.allOf(mission, agent)
        .forEach(servingPeriod -> addGapsOf(servingPeriod, trace, agent, losses));
    return losses;
  }

  private static void addGapsOf(
      OracleServingPeriod servingPeriod, Trace trace, int agent, List<Loss> losses) {
    Mission mission = trace.mission();
    long startsMs = Math.max(trace.countsFromMs(agent), servingPeriod.fromMs());
    OracleLog log = trace.log(agent);
    Fix start = servingPeriod.fromMs() == 0 ? mission.agents().get(agent).start() : null;
    Fix last = start;
    int lastSeq = 0;
    boolean off = false;
    long offUntilMs = 0;
    for (int seq = 1; seq <= log.size() && log.timeMs(seq) < servingPeriod.toMs(); seq++) {
      Event event = log.event(seq);
      if (event.timeMs() < servingPeriod.fromMs()) {
        lastSeq = seq;
        continue;
      }
      boolean counts = event.timeMs() >= mission.startsMs();
      if (counts && !off && seq == trace.nextAboutPosition(agent, lastSeq)) {
        add(
            mission,
            startsMs,
            agent,
            lastSeq,
            last,
            event.timeMs(),
            event.hasFix(),
            offUntilMs,
            losses);
      }
      if (event.type() == EventType.OFF) {
        offUntilMs = Math.max(offUntilMs, event.value());
      }
      if (event.hasFix()) {
        off = event.type() == EventType.OFF;
        lastSeq = seq;
        last =
            counts || start == null ? new Fix(event.timeMs(), event.latE7(), event.lonE7()) : start;
      }
    }
    if (!off) {
      add(mission, startsMs, agent, lastSeq, last, servingPeriod.toMs(), false, offUntilMs, losses);
    }
  }

  private static void add(
      Mission mission,
      long startsMs,
      int agent,
      int seq,
      @Nullable Fix last,
      long nextMs,
      boolean fixed,
      long offUntilMs,
      List<Loss> losses) {
    long silenceMs = mission.tolerance().silenceMs();
    long fromMs = startsMs;
    if (last != null) {
      if (nextMs - last.timeMs() <= silenceMs) {
        return;
      }
      // No window waits to see whether a silence that has begun in it will be too long.
      long tooLongMs = mission.startOf(mission.windowOf(last.timeMs() + silenceMs));
      fromMs = Math.max(fromMs, Math.max(last.timeMs(), tooLongMs));
    } else if (fixed
        && nextMs - fromMs <= silenceMs
        && mission.windowOf(nextMs) == mission.windowOf(startsMs)) {
      return;
    }
    if (fromMs < nextMs) {
      losses.add(
          new Loss(
              agent,
              seq,
              fromMs,
              nextMs,
              nextMs,
              last,
              fromMs < offUntilMs,
              "",
              Event.position(fromMs, 0, 0)));
    }
  }
}
