package jigsaw.agent.link;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import jigsaw.agent.spool.AgentLog;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import org.jspecify.annotations.Nullable;

/**
 * What waits for the replay lane, and the order in which it goes: urgent events, the recent past
 * that live windows look back on, the rest, markers.
 */
final class Backlog {
  /** Urgent events this close share a frame, which is cheaper than starting another. */
  private static final int JOIN_EVENTS = 8;

  /** Beyond this many stretches, the last one simply grows. */
  private static final int MAX_URGENT_RANGES = 4096;

  private static final int MAX_FRAME_BYTES = 8 << 10;
  private static final int MARKER_BYTES = 105;

  final Items waiting = new Items();

  private final AgentLog log;
  private final RangeSet urgent = new RangeSet();

  Backlog(AgentLog log) {
    this.log = log;
  }

  /** Its neighbours go with it, as only consecutive events prove that the agent stayed. */
  void flagUrgent(long seq) {
    boolean join =
        !urgent.isEmpty()
            && (seq - urgent.max() <= JOIN_EVENTS || urgent.rangeCount() >= MAX_URGENT_RANGES);
    urgent.add(join ? urgent.max() : seq - 1, seq + 1);
  }

  void acknowledged(RangeSet events) {
    Items.remove(urgent, events);
  }

  /** Sends one burst of what is due, between the two pings that time it. */
  void sendBurst(Session session, DueGate gate, long recentFromMs) {
    long sentBytes = 0;
    while (session.hasCredit(Lane.REPLAY) && sentBytes < session.pacer.burstBytes()) {
      long frameBytes = Math.min(MAX_FRAME_BYTES, session.pacer.burstBytes() - sentBytes);
      FromAgent.Events events = takeEvents(gate, recentFromMs, frameBytes);
      List<Marker> markers = events == null ? takeMarkers(gate, frameBytes) : List.of();
      if (events == null && markers.isEmpty()) {
        break;
      }
      if (sentBytes == 0) {
        session.ping();
      }
      sentBytes +=
          events != null
              ? session.send(events)
              : session.send(new FromAgent.Markers(Lane.REPLAY, markers));
    }
    if (sentBytes > 0) {
      session.pacer.sent(sentBytes);
      session.ping();
    }
  }

  private FromAgent.@Nullable Events takeEvents(DueGate gate, long recentFromMs, long frameBytes) {
    RangeSet events = waiting.events();
    if (events.isEmpty()) {
      return null;
    }
    // While the node's clock holds events back, they fall due in order.
    long first = gate.holding() ? Long.MAX_VALUE : firstUrgent();
    boolean isUrgent = first != Long.MAX_VALUE;
    if (!isUrgent && !gate.holding()) {
      first = events.nextPresent(log.firstSeqSince(recentFromMs));
    }
    first = first == Long.MAX_VALUE ? events.first(0) : first;
    long end = events.nextAbsent(first);
    end = isUrgent ? Math.min(end, urgent.nextAbsent(first)) : end;
    EventBatch batch = gate.duePart(log.read(first, end - 1, frameBytes));
    if (batch == null) {
      return null;
    }
    events.remove(first, batch.lastSeq());
    return new FromAgent.Events(Lane.REPLAY, isUrgent, batch);
  }

  private long firstUrgent() {
    long seq = 0;
    while (seq != Long.MAX_VALUE && !(urgent.contains(seq) && waiting.events().contains(seq))) {
      seq = urgent.nextPresent(waiting.events().nextPresent(seq));
    }
    return seq;
  }

  private List<Marker> takeMarkers(DueGate gate, long frameBytes) {
    List<Marker> markers = new ArrayList<>();
    RangeSet windows = waiting.windows();
    while (!windows.isEmpty()
        && gate.windowDue(windows.first(0))
        && (long) markers.size() * MARKER_BYTES < frameBytes) {
      long window = windows.first(0);
      markers.add(Objects.requireNonNull(log.markers().get(window)));
      windows.remove(window, window);
    }
    return markers;
  }
}
