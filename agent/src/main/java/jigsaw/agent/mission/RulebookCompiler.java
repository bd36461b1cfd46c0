package jigsaw.agent.mission;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.scope.BriefingUpdate;
import jigsaw.core.spec.RosterHistory;

/**
 * Turns mission updates into rulebooks, on one worker and in order. Agents of a group that get the
 * same mission update share the result.
 */
public final class RulebookCompiler {
  private static final int KEPT = 8;

  private record Made(Rulebook base, byte[] missionUpdate, boolean afresh, Rulebook result) {}

  /** What an agent knows of its mission, and its own index there. */
  public record Own(Rulebook rulebook, int agent) {
    public RosterHistory rows() {
      return rulebook.mission().rosterHistory(agent);
    }
  }

  private final Deque<Made> recent = new ArrayDeque<>();

  /**
   * Throws {@code MalformedException} if this release cannot follow the change.
   *
   * @param afresh the update replaces whatever changes the base has had
   */
  public Own after(Own base, byte[] missionUpdate, boolean afresh) {
    for (Made made : recent) {
      if (made.base.equals(base.rulebook)
          && made.afresh == afresh
          && Arrays.equals(made.missionUpdate, missionUpdate)) {
        return new Own(made.result, base.agent);
      }
    }
    BriefingUpdate.Known next =
        BriefingUpdate.apply(
            new BriefingUpdate.Known(base.rulebook.mission(), base.agent), missionUpdate, afresh);
    Rulebook result = new Rulebook(next.mission());
    if (next.agent() == base.agent) {
      recent.addFirst(new Made(base.rulebook, missionUpdate, afresh, result));
    }
    if (recent.size() > KEPT) {
      recent.removeLast();
    }
    return new Own(result, next.agent());
  }
}
