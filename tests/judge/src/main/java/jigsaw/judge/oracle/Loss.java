package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Lookalike;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Unicode;
import org.jspecify.annotations.Nullable;

/**
 * A span in which an agent's pieces for one rule may have gone unrecorded.
 *
 * @param seq the event that began it
 * @param toMs the end of the span, exclusive, in which a piece could lie; it may be empty
 * @param unsureUntilMs when the agent's position is known again
 * @param anchor the agent's last fix, or null if it has none
 */
public record Loss(
    int agent, long seq, long fromMs, long toMs, long unsureUntilMs, @Nullable Fix anchor) {

  static List<Loss> of(Trace trace, int agent, OracleRule rule) {
    OracleLog log = trace.log(agent);
    List<Loss> losses = new ArrayList<>();
    long startsMs = trace.mission().startsMs();
    AgentSpec spec = trace.mission().agents().get(agent);
    Fix anchor = spec.start();
    int nextFixSeq = 0;
    for (int seq = 1; seq <= log.size(); seq++) {
      Event event = Lookalike.asBlind(log.event(seq));
      boolean blind = event.type() == EventType.BLIND;
      if (event.hasFix()) {
        Fix fix = Markers.lastFixOf(event);
        anchor = event.timeMs() >= startsMs ? fix : earlyAnchor(fix, spec, trace.mission());
      }
      Lookalike lookalike = Lookalike.of(event);
      Concerns actions = lookalike == null ? null : lookalike.actions();
      boolean unknownAction =
          actions != null
              && rule.type() != OracleRule.Type.OCCUPANCY
              && hidesActions(Event.blind(0, 0, 0, 0, actions), rule, spec);
      if (event.hasFix() && !blind) {
        if (unknownAction) {
          long t = event.timeMs();
          losses.add(new Loss(agent, seq, t, t + 1, t + 1, anchor));
        }
        continue;
      }
      boolean continuesRun =
          nextFixSeq > seq
              && (!log.event(seq - 1).hasFix()
                  || names(Lookalike.asBlind(log.event(seq - 1)), "position"));
      while (nextFixSeq <= seq || (nextFixSeq <= log.size() && !log.event(nextFixSeq).hasFix())) {
        nextFixSeq++;
      }
      long t = event.timeMs();
      long nextFixMs = nextFixSeq > log.size() ? Mission.NO_END : log.timeMs(nextFixSeq);
      long unsureUntilMs =
          Math.max(event.hasFix() ? t : t + 1, Math.max(blind ? event.value() : 0, nextFixMs));
      if (rule.type() == OracleRule.Type.OCCUPANCY) {
        if (names(event, "position")) {
          losses.add(new Loss(agent, seq, t, unsureUntilMs, unsureUntilMs, anchor));
        } else if (!event.hasFix()
            && (!continuesRun || t < log.timeMs(seq - 1) || t == nextFixMs)) {
          long untilMs = Math.max(t + 1, nextFixMs);
          losses.add(new Loss(agent, seq, t, untilMs, untilMs, anchor));
        }
        continue;
      }
      if (hidesActions(event, rule, spec)) {
        losses.add(new Loss(agent, seq, t, event.value(), unsureUntilMs, anchor));
      } else if (unknownAction || isUnplacedPiece(event, rule)) {
        losses.add(new Loss(agent, seq, t, t + 1, unsureUntilMs, anchor));
      }
    }
    return losses.stream()
        .filter(loss -> loss.fromMs >= startsMs || loss.toMs > startsMs)
        .map(loss -> loss.from(startsMs))
        .toList();
  }

  private Loss from(long startsMs) {
    return new Loss(agent, seq, Math.max(fromMs, startsMs), toMs, unsureUntilMs, anchor);
  }

  /** The roster says where an agent is at the start, unless an earlier fix rules that out. */
  private static @Nullable Fix earlyAnchor(Fix early, AgentSpec agent, Mission mission) {
    Fix start = agent.start();
    if (start == null) {
      return early;
    }
    double apartM =
        Spot.at(early.latE7(), early.lonE7()).metresTo(Spot.at(start.latE7(), start.lonE7()));
    double seconds = (double) Math.max(0, start.timeMs() - early.timeMs()) / 1000;
    return apartM <= agent.maxSpeedMps() * seconds + mission.positionErrorM() ? start : null;
  }

  /** Whether the event is a blind that concerns this. */
  static boolean names(Event event, String concern) {
    return event.type() == EventType.BLIND
        && (event.label().isEmpty()
            || Unicode.contains(List.of(event.label().split(" ", -1)), concern));
  }

  private static boolean hidesActions(Event event, OracleRule rule, AgentSpec agent) {
    return rule.type() == OracleRule.Type.BUDGET
        ? names(event, "emit")
        : names(event, "collect")
            || rule.spec().kinds().stream()
                .anyMatch(
                    kind ->
                        (rule.spec().scope() == RuleSpec.Scope.FLEET
                                || Unicode.contains(agent.kinds(), kind))
                            && names(event, "collect:" + kind));
  }

  private static boolean isUnplacedPiece(Event event, OracleRule rule) {
    return rule.type() == OracleRule.Type.BUDGET
        ? event.type() == EventType.EMIT && event.value() > 0
        : event.type() == EventType.COLLECT
            && Unicode.contains(rule.spec().kinds(), event.label())
            && rule.placeNamed(event.site()) < 0;
  }
}
