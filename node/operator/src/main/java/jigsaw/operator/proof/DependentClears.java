package jigsaw.operator.proof;

import java.util.List;
import java.util.Optional;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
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
  private final boolean replaced;

  public DependentClears(Mission mission, int agent, long sinceMs) {
    this.rulebook = new Rulebook(mission);
    this.agent = agent;
    this.sinceMs = sinceMs;
    replaced = mission.service(agent).isOverBy(sinceMs) && mission.isReplaced(agent);
  }

  /** No Clear before this time is among them. */
  public long earliestMs() {
    return replaced ? Math.min(sinceMs, rulebook.mission().trustedUntilMs(agent)) : sinceMs;
  }

  /**
   * The part of a Clear run that ends after the time and needs the agent's log, if any does. For a
   * log that had been replaced by then, it is a run that its revocation has marked.
   */
  public Optional<Verdict> of(Verdict run) {
    Mission mission = rulebook.mission();
    if (replaced) {
      return Optional.of(run)
          .filter(clear -> clear.answer() == Answer.CLEAR)
          .filter(clear -> clear.missing().stream().anyMatch(this::namesItsKey));
    }
    if (run.answer() != Answer.CLEAR || run.toMs() <= sinceMs || run.rule() == Verdict.LIMITS) {
      return Optional.empty();
    }
    long fromMs = Math.max(run.fromMs(), mission.startOf(mission.windowOf(sinceMs)));
    Verdict part = run.over(fromMs, run.toMs(), List.of());
    // Nobody waits for a lost agent, so what it blocks would say too little.
    boolean needed =
        mission.service(agent).leaves() || Prover.neededSeqs(rulebook, part).containsKey(agent);
    return needed ? Optional.of(part) : Optional.empty();
  }

  private boolean namesItsKey(Missing gap) {
    return gap.agent() == agent && gap.cause() == Missing.Cause.REVOKED_KEY;
  }
}
