package jigsaw.agent.mission;

import jigsaw.agent.mission.RulebookCompiler.Own;
import jigsaw.agent.spool.KeptBriefing;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.scope.BriefingUpdate;
import org.jspecify.annotations.Nullable;

/** Applies the mission updates that one agent gets, in order, on its group's worker. */
public final class MissionUpdates {
  private final RulebookCompiler compiler;
  private final Own enrolled;
  private final @Nullable KeptBriefing briefing;
  private final @Nullable Own kept;

  /** It is null once an update could not be followed. */
  private @Nullable Own latest;

  /** Only a robot's own agent has a {@code briefing}, in which the result outlasts its run. */
  public MissionUpdates(RulebookCompiler compiler, Own enrolled, @Nullable KeptBriefing briefing) {
    this.compiler = compiler;
    this.enrolled = enrolled;
    this.briefing = briefing;
    kept =
        briefing == null
            ? null
            : briefing
                .read()
                .map(heard -> new Own(new Rulebook(heard.mission()), heard.agent()))
                .orElse(null);
    latest = atStart();
  }

  /** What an earlier run had heard, or else what the agent was enrolled with. */
  public Own atStart() {
    return kept == null ? enrolled : kept;
  }

  public boolean startsFromEarlierRun() {
    return kept != null;
  }

  /**
   * Returns what the agent knows after the update, or null if that builds on one that failed.
   *
   * @param afresh the update replaces all changes since the enrolment
   * @throws jigsaw.core.bytes.MalformedException if this release cannot follow the change
   */
  public @Nullable Own apply(byte[] update, boolean afresh) {
    Own base = afresh ? enrolled : latest;
    if (base == null) {
      return null;
    }
    latest = null;
    Own next = compiler.after(base, update, afresh);
    if (briefing != null) {
      // Before the agent acts on it, so that no later run refuses what this one has taken.
      briefing.write(new BriefingUpdate.Known(next.rulebook().mission(), next.agent()));
    }
    latest = next;
    return next;
  }
}
