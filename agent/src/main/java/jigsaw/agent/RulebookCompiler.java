package jigsaw.agent;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import jigsaw.core.change.MissionUpdate;
import jigsaw.core.rule.Rulebook;

/**
 * Turns mission updates into rulebooks, on one worker and in order. Agents of a group that get the
 * same mission update share the result.
 */
final class RulebookCompiler {
  private static final int KEPT = 8;

  private record Made(Rulebook base, byte[] missionUpdate, Rulebook result) {}

  private final Deque<Made> recent = new ArrayDeque<>();

  /** Throws {@link MalformedException} if this release cannot follow the change. */
  Rulebook after(Rulebook base, int agent, byte[] missionUpdate) {
    for (Made made : recent) {
      if (made.base.equals(base) && Arrays.equals(made.missionUpdate, missionUpdate)) {
        return made.result;
      }
    }
    Rulebook result = new Rulebook(MissionUpdate.apply(base.mission(), agent, missionUpdate));
    recent.addFirst(new Made(base, missionUpdate, result));
    if (recent.size() > KEPT) {
      recent.removeLast();
    }
    return result;
  }
}
