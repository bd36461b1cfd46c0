package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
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

  static List<Loss> of(Trace trace, int agent, Rule rule) {
    AgentLog log = trace.log(agent);
    List<Loss> losses = new ArrayList<>();
    Fix anchor = trace.mission().agents().get(agent).start();
    int nextFixSeq = 0;
    for (int seq = 1; seq <= log.size(); seq++) {
      Event event = log.event(seq);
      boolean blind = event.type() == EventType.BLIND;
      anchor = event.hasFix() ? Markers.lastFixOf(event) : anchor;
      if (event.hasFix() && !blind) {
        continue;
      }
      boolean continuesRun = nextFixSeq > seq;
      while (nextFixSeq <= seq || (nextFixSeq <= log.size() && !log.event(nextFixSeq).hasFix())) {
        nextFixSeq++;
      }
      long t = event.timeMs();
      long nextFixMs = nextFixSeq > log.size() ? Mission.NO_END : log.timeMs(nextFixSeq);
      long unsureUntilMs =
          Math.max(event.hasFix() ? t : t + 1, Math.max(blind ? event.value() : 0, nextFixMs));
      if (rule.type() == Rule.Type.OCCUPANCY) {
        if (blind || !continuesRun || t < log.timeMs(seq - 1) || t == nextFixMs) {
          losses.add(new Loss(agent, seq, t, unsureUntilMs, unsureUntilMs, anchor));
        }
        continue;
      }
      if (blind) {
        losses.add(new Loss(agent, seq, t, event.value(), unsureUntilMs, anchor));
      } else if (isUnplacedPiece(event, rule)) {
        losses.add(new Loss(agent, seq, t, t + 1, unsureUntilMs, anchor));
      }
    }
    return losses;
  }

  private static boolean isUnplacedPiece(Event event, Rule rule) {
    return rule.type() == Rule.Type.BUDGET
        ? event.type() == EventType.EMIT && event.value() > 0
        : event.type() == EventType.COLLECT
            && rule.spec().kinds().contains(event.label())
            && rule.placeNamed(event.site()) < 0;
  }
}
