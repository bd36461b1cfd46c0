package jigsaw.judge;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.judge.oracle.Arrivals;

/** The states of the agents' links over time, and the arrival times that follow from them. */
public final class LinkHistory {
  /** An agent may hold an event or a marker this long, so a jam that begins sooner can catch it. */
  static final long BATCHING_MS = 1500;

  /** What a link lets through. */
  public enum State {
    UP,
    JAM,
    DEAF
  }

  private record Change(long atMs, State state, long delayMs) {}

  /** A time for which one agent could deliver nothing. */
  public record Jam(int agent, long fromMs, long toMs) {}

  private final List<List<Change>> changes;

  public LinkHistory(int agents) {
    changes =
        Stream.<List<Change>>generate(() -> new ArrayList<>(List.of(new Change(0, State.UP, 0))))
            .limit(agents)
            .toList();
  }

  /** Changes one agent's link. Calls come in time order. */
  public void set(int agent, long atMs, State state, long delayMs) {
    changes.get(agent).add(new Change(atMs, state, delayMs));
  }

  /** The jams that ended. */
  public List<Jam> jams() {
    List<Jam> jams = new ArrayList<>();
    for (int agent = 0; agent < changes.size(); agent++) {
      long fromMs = Arrivals.NEVER;
      for (Change change : changes.get(agent)) {
        if (change.state == State.JAM) {
          fromMs = Math.min(fromMs, change.atMs);
        } else if (fromMs != Arrivals.NEVER) {
          jams.add(new Jam(agent, fromMs, change.atMs));
          fromMs = Arrivals.NEVER;
        }
      }
    }
    return jams;
  }

  /**
   * The first moment at which evidence could arrive: its time, or the jam's end, plus the delay.
   */
  public Arrivals earliest() {
    return new View(false);
  }

  /** The same, but only over a link that is up both ways and stays so for the agent's batching. */
  public Arrivals latest() {
    return new View(true);
  }

  private final class View implements Arrivals {
    private final boolean cautious;

    View(boolean cautious) {
      this.cautious = cautious;
    }

    @Override
    public long eventMs(int agent, int seq, long eventTimeMs) {
      return arrivalMs(agent, eventTimeMs);
    }

    @Override
    public long markerMs(int agent, long windowEndMs) {
      return arrivalMs(agent, windowEndMs);
    }

    @Override
    public boolean returnsAt(int agent, long atMs) {
      List<Change> history = changes.get(agent);
      for (int i = 1; i < history.size(); i++) {
        Change change = history.get(i);
        if (change.atMs + change.delayMs == atMs && !carries(history.get(i - 1))) {
          return true;
        }
      }
      return false;
    }

    private long arrivalMs(int agent, long readyMs) {
      List<Change> history = changes.get(agent);
      for (int i = 0; i < history.size(); i++) {
        Change change = history.get(i);
        Change next = i + 1 < history.size() ? history.get(i + 1) : null;
        long sentMs = Math.max(readyMs, change.atMs);
        long neededMs = cautious && next != null && !carries(next) ? BATCHING_MS : 0;
        if (carries(change) && (next == null || sentMs + neededMs <= next.atMs)) {
          return sentMs + change.delayMs;
        }
      }
      return NEVER;
    }

    private boolean carries(Change change) {
      return change.state == State.UP || (change.state == State.DEAF && !cautious);
    }
  }
}
