package jigsaw.core.change;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;

/** Another has had an agent's keys since some time. */
public record KeyTheft(int agent, long stolenMs) {
  /** The agent's log, and those that bore its name before and were still in service then. */
  public List<Integer> logsIn(Mission mission) {
    List<Integer> logs = new ArrayList<>(List.of(agent));
    for (int log = mission.service(agent).earlierLog();
        log != ServicePeriod.FIRST_LOG && !mission.service(log).isOverBy(stolenMs);
        log = mission.service(log).earlierLog()) {
      logs.add(log);
    }
    return logs;
  }

  /** The mission's next version, in which those logs count as sealed only up to the theft. */
  public Amendment amend(Mission current) {
    MissionDraft draft = new MissionDraft(current);
    logsIn(current).forEach(log -> draft.revoke(log, stolenMs));
    return draft.finish(Mission.NO_END);
  }
}
