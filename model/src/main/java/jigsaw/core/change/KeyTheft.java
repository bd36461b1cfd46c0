package jigsaw.core.change;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;

/**
 * Another has had the keys of some logs.
 *
 * @param fromMs by log, from when its seals may be the thief's
 */
public record KeyTheft(Map<Integer, Long> fromMs) {
  public KeyTheft(int log, long fromMs) {
    this(Map.of(log, fromMs));
  }

  /** The agent's log, and then all that bore its name before. */
  public static List<Integer> logsOf(Mission mission, int agent) {
    return Stream.iterate(
            agent, log -> log != ServicePeriod.FIRST_LOG, log -> mission.service(log).earlierLog())
        .toList();
  }

  /** The mission's next version, in which each log counts as sealed only up to its time. */
  public Amendment amend(Mission current) {
    MissionDraft draft = new MissionDraft(current);
    fromMs.forEach(draft::revoke);
    return draft.finish(Mission.NO_END);
  }
}
