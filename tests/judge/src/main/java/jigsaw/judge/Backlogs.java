package jigsaw.judge;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import jigsaw.core.verdict.EventRange;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.OracleLog;
import jigsaw.judge.oracle.Seals;
import jigsaw.judge.oracle.Trace;

/** When the events that each jam held back had all been acknowledged. Promise 4 runs from then. */
public final class Backlogs {
  private record Return(int agent, long atMs) {}

  private final Map<Return, Long> receivedMs = new ConcurrentHashMap<>();

  /** The agent was told, at this time, that these events are durable. Any thread may call this. */
  public void acknowledged(Trace trace, Arrivals latest, EventRange events, long atMs) {
    int agent = events.agent();
    OracleLog log = trace.log(agent);
    LongStream.of(events.first(), events.last())
        .filter(seq -> seq <= log.size())
        .map(seq -> latest.eventMs(agent, (int) seq, log.timeMs((int) seq)))
        .filter(sentMs -> latest.returnsAt(agent, sentMs))
        .forEach(sentMs -> receivedMs.merge(new Return(agent, sentMs), atMs, Math::max));
  }

  /** False for a run that logged no acknowledgements. */
  boolean areKnown() {
    return !receivedMs.isEmpty();
  }

  /** Markers' acknowledgements are not logged, so they count as received with their backlog. */
  Seals received(Seals sent) {
    return areKnown() ? sent.given(received(sent.arrivals())) : sent;
  }

  private Arrivals received(Arrivals sent) {
    return new Arrivals() {
      @Override
      public long eventMs(int agent, int seq, long eventTimeMs) {
        return withItsBacklog(agent, sent.eventMs(agent, seq, eventTimeMs));
      }

      @Override
      public long markerMs(int agent, long windowEndMs) {
        return withItsBacklog(agent, sent.markerMs(agent, windowEndMs));
      }
    };
  }

  private long withItsBacklog(int agent, long sentMs) {
    return Math.max(sentMs, receivedMs.getOrDefault(new Return(agent, sentMs), sentMs));
  }
}
