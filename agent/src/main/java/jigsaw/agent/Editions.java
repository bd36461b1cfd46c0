package jigsaw.agent;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import jigsaw.core.change.Briefing;
import jigsaw.core.rule.Rulebook;

/**
 * Turns briefings into rulebooks, on one worker and in order. Agents of a group that get the same
 * briefing share the result.
 */
final class Editions {
  private static final int KEPT = 8;

  private record Made(Rulebook base, byte[] briefing, Rulebook result) {}

  private final Deque<Made> recent = new ArrayDeque<>();

  /** Throws {@link MalformedException} if this release cannot follow the change. */
  Rulebook after(Rulebook base, int agent, byte[] briefing) {
    for (Made made : recent) {
      if (made.base.equals(base) && Arrays.equals(made.briefing, briefing)) {
        return made.result;
      }
    }
    Rulebook result = new Rulebook(Briefing.apply(base.mission(), agent, briefing));
    recent.addFirst(new Made(base, briefing, result));
    if (recent.size() > KEPT) {
      recent.removeLast();
    }
    return result;
  }
}
