package jigsaw.judge;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import jigsaw.core.log.RangeSet;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Seals;

/** The spans that promise 4 does not cover, and when a Violation is due in spite of them. */
public final class Lapses {
  private record During(long lapseEndMs, int agent) {}

  private final List<Run.Lapse> spans;
  private final Map<During, RangeSet> acknowledged = new ConcurrentHashMap<>();
  private final Backlogs backlogs = new Backlogs();

  public Lapses(List<Run.Lapse> spans) {
    this.spans = spans.stream().sorted(Comparator.comparingLong(Run.Lapse::fromMs)).toList();
  }

  /** The agent was told, at this time, that these events are durable. Any thread may call this. */
  public void acknowledged(int agent, long firstSeq, long lastSeq, long atMs) {
    for (Run.Lapse lapse : spans) {
      if (catches(lapse, atMs)) {
        RangeSet events =
            acknowledged.computeIfAbsent(new During(lapse.toMs(), agent), _ -> new RangeSet());
        synchronized (events) {
          events.add(firstSeq, lastSeq);
        }
      }
    }
  }

  /** Nor does the promise cover the time for which a backlog is still on its way. */
  public Backlogs backlogs() {
    return backlogs;
  }

  /** A lapse that interrupts a Violation's wait starts the wait again. */
  long dueMs(long provableMs, long deadlineMs) {
    long fromMs = provableMs;
    for (Run.Lapse lapse : spans) {
      if (lapse.fromMs() - deadlineMs < fromMs) {
        fromMs = Math.max(fromMs, lapse.toMs());
      }
    }
    return fromMs + Math.min(deadlineMs, Long.MAX_VALUE - fromMs);
  }

  /**
   * When the monitor must have received evidence. It need take none during a lapse, so what it has
   * not acknowledged stays with an agent that is jammed when the lapse ends, until the jam ends.
   */
  Seals received(Seals latest) {
    return spans.isEmpty() ? latest : latest.given(received(latest.arrivals()));
  }

  /** When promise 4 has the monitor act on evidence. It sets no time for a backlog. */
  Arrivals heard(Arrivals latest, long liveFromMs, long deadlineMs) {
    Arrivals received = received(latest);
    return new Arrivals() {
      @Override
      public long eventMs(int agent, int seq, long eventTimeMs) {
        return heardMs(agent, received.eventMs(agent, seq, eventTimeMs));
      }

      @Override
      public long markerMs(int agent, long windowEndMs) {
        return heardMs(agent, received.markerMs(agent, windowEndMs));
      }

      private long heardMs(int agent, long atMs) {
        return atMs == NEVER || atMs < liveFromMs || latest.returnsAt(agent, atMs)
            ? NEVER
            : dueMs(atMs, deadlineMs);
      }
    };
  }

  private Arrivals received(Arrivals latest) {
    return new Arrivals() {
      @Override
      public long eventMs(int agent, int seq, long eventTimeMs) {
        return receivedMs(
            agent,
            eventTimeMs,
            readyMs -> latest.eventMs(agent, seq, readyMs),
            lapseEndMs -> {
              RangeSet events = acknowledged.get(new During(lapseEndMs, agent));
              return events != null && events.contains(seq);
            });
      }

      @Override
      public long markerMs(int agent, long windowEndMs) {
        return receivedMs(
            agent, windowEndMs, readyMs -> latest.markerMs(agent, readyMs), _ -> false);
      }

      private long receivedMs(
          int agent, long readyMs, LongUnaryOperator arrivalMs, LongPredicate takenBy) {
        long atMs = arrivalMs.applyAsLong(readyMs);
        for (Run.Lapse lapse : spans) {
          if (catches(lapse, atMs)) {
            if (takenBy.test(lapse.toMs())) {
              break;
            }
            long againMs = arrivalMs.applyAsLong(lapse.toMs());
            atMs = againMs == NEVER || latest.returnsAt(agent, againMs) ? againMs : atMs;
          }
        }
        return atMs;
      }
    };
  }

  private static boolean catches(Run.Lapse lapse, long atMs) {
    return atMs > lapse.fromMs() - LinkHistory.BATCHING_MS && atMs < lapse.toMs();
  }
}
