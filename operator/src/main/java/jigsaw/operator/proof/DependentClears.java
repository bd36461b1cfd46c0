package jigsaw.operator.proof;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;

/**
 * Which Clears rested on one agent's signature. With a stolen key, none of the agent's positions
 * can be believed, so these are all the places that it could have reached from its roster position.
 */
public final class DependentClears {
  private final Rulebook rulebook;
  private final int agent;
  private final long sinceMs;
  private final long leavesMs;
  private final boolean replaced;

  public DependentClears(Mission mission, int agent, long sinceMs) {
    this.rulebook = new Rulebook(withoutEndOf(mission, agent));
    this.leavesMs = mission.service(agent).leavesMs();
    this.agent = agent;
    this.sinceMs = sinceMs;
    replaced = mission.service(agent).isOverBy(sinceMs) && mission.isReplaced(agent);
  }

  /** Nobody waits for an agent that has left, so what it blocks would say too little. */
  private static Mission withoutEndOf(Mission mission, int agent) {
    MissionHistory history = mission.history();
    Map<Integer, ServicePeriod> services = new HashMap<>(history.services());
    services.computeIfPresent(agent, (_, service) -> service.leaving(Mission.NO_END, false));
    return new Mission(
        mission.name(),
        mission.version(),
        mission.startsMs(),
        mission.endsMs(),
        mission.windowMs(),
        mission.positionErrorM(),
        mission.agents(),
        mission.areas(),
        mission.rules(),
        new MissionHistory(history.changesFromMs(), services, history.revocations()),
        mission.tolerance(),
        mission.homes());
  }

  /** For a log that had ended, no Clear before this time is among them. */
  private long earliestMs() {
    return replaced ? Math.min(sinceMs, rulebook.mission().trustedUntilMs(agent)) : sinceMs;
  }

  /**
   * The part of a Clear run that ends after the time and needs the agent's log, if any does. For a
   * log that had ended by then, it is a run that its revocation has marked. So it is for a run from
   * before the time, which rests on a later fix or recovery.
   */
  public Optional<Verdict> of(Verdict run) {
    Mission mission = rulebook.mission();
    if (leavesMs <= sinceMs) {
      return Optional.of(run)
          .filter(clear -> clear.answer() == Answer.CLEAR && clear.toMs() > earliestMs())
          .filter(clear -> clear.missing().stream().anyMatch(this::namesItsKey));
    }
    if (run.answer() == Answer.CLEAR
        && run.fromMs() < mission.trustedUntilMs(agent)
        && run.missing().stream().anyMatch(this::namesItsKey)) {
      return Optional.of(run);
    }
    if (run.answer() != Answer.CLEAR || run.toMs() <= sinceMs || run.rule() == Verdict.LIMITS) {
      return Optional.empty();
    }
    long fromMs = Math.max(run.fromMs(), mission.startOf(mission.windowOf(sinceMs)));
    long toMs = Math.min(run.toMs(), neededUntilMs(run));
    if (toMs <= fromMs) {
      return Optional.empty();
    }
    return Optional.of(run.over(fromMs, toMs, List.of()))
        .filter(part -> Prover.neededSeqs(rulebook, part).containsKey(agent));
  }

  /** The end of the last window in which a piece from before its end of service could show. */
  private long neededUntilMs(Verdict run) {
    if (leavesMs == Mission.NO_END) {
      return leavesMs;
    }
    Mission mission = rulebook.mission();
    return mission.endOf(
        mission.windowOf(rulebook.rules().get(run.rule()).lastCloseMs(leavesMs - 1)));
  }

  private boolean namesItsKey(Missing gap) {
    return gap.agent() == agent && gap.cause() == Missing.Cause.REVOKED_KEY;
  }
}
