package jigsaw.agent;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import jigsaw.core.change.MissionUpdate;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;

/**
 * Turns mission updates into rulebooks, on one worker and in order. Agents of a group that get the
 * same mission update share the result.
 */
final class RulebookCompiler {
  private static final int KEPT = 8;

  private record Made(Rulebook base, byte[] missionUpdate, boolean afresh, Rulebook result) {}

  private final Deque<Made> recent = new ArrayDeque<>();

  /**
   * Throws {@link MalformedException} if this release cannot follow the change.
   *
   * @param afresh the update replaces whatever changes the base has had
   */
  Rulebook after(Rulebook base, int agent, byte[] missionUpdate, boolean afresh) {
    for (Made made : recent) {
      if (made.base.equals(base)
          && made.afresh == afresh
          && Arrays.equals(made.missionUpdate, missionUpdate)) {
        return made.result;
      }
    }
    Mission known = afresh ? MissionUpdate.unchanged(base.mission()) : base.mission();
    Rulebook result = new Rulebook(MissionUpdate.apply(known, agent, missionUpdate));
    recent.addFirst(new Made(base, missionUpdate, afresh, result));
    if (recent.size() > KEPT) {
      recent.removeLast();
    }
    return result;
  }
}
