package jigsaw.files.trace;

import java.util.List;
import jigsaw.core.log.Event;

/** One line of a trace. Agents are indexes into the mission's roster. */
public sealed interface TraceLine {
  long timeMs();

  /** An event, numbered from 1 along its agent's log. */
  record Recorded(int agent, Event event) implements TraceLine {
    @Override
    public long timeMs() {
      return event.timeMs();
    }
  }

  /**
   * Sets the state of these agents' links in the fault proxy.
   *
   * @param delayMs one way
   * @param kbitS the link's capacity, or 0 for no cap
   * @param loss the share of packets lost, from 0 to 1
   */
  record LinkChange(
      long timeMs,
      Effect effect,
      List<Integer> agents,
      int delayMs,
      int jitterMs,
      int kbitS,
      double loss)
      implements TraceLine {
    public static LinkChange of(long timeMs, Effect effect, List<Integer> agents) {
      return new LinkChange(timeMs, effect, agents, 0, 0, 0, 0);
    }

    public LinkChange withAgents(List<Integer> newAgents) {
      return new LinkChange(timeMs, effect, newAgents, delayMs, jitterMs, kbitS, loss);
    }
  }

  /** What a link line does. */
  enum Effect {
    UP,
    JAM,
    DEAF,
    RESET,
    /** The agent's feed holds its events until the next line that is no reset. */
    PAUSE,
    /** A pause, a jam and a reset at once, as when the agent's computer loses power. */
    DOWN
  }
}
