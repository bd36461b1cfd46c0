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

/**
 * What waits for the replay lane, and the order in which it goes: urgent events, the rest, markers.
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

  /** Sends one burst, of what is due, and returns its size. */
  long sendBurst(Session session, DueGate gate) {
    long sentBytes = 0;
    while (session.hasCredit(Lane.REPLAY) && sentBytes < session.pacer.burstBytes()) {
      long frameBytes = Math.min(MAX_FRAME_BYTES, session.pacer.burstBytes() - sentBytes);
      int length = sendEvents(session, gate, frameBytes);
      if (length == 0) {
        length = sendMarkers(session, gate, frameBytes);
      }
      if (length == 0) {
        break;
      }
      sentBytes += length;
    }
    return sentBytes;
  }

  private int sendEvents(Session session, DueGate gate, long frameBytes) {
    RangeSet events = waiting.events();
    if (events.isEmpty()) {
      return 0;
    }
    // While the node's clock holds events back, they fall due in order.
    long first = gate.holding() ? Long.MAX_VALUE : firstUrgent();
    boolean isUrgent = first != Long.MAX_VALUE;
    first = isUrgent ? first : events.first(0);
    long end = events.nextAbsent(first);
    end = isUrgent ? Math.min(end, urgent.nextAbsent(first)) : end;
    EventBatch batch = gate.duePart(log.read(first, end - 1, frameBytes));
    if (batch == null) {
      return 0;
    }
    events.remove(first, batch.lastSeq());
    return session.send(new FromAgent.Events(Lane.REPLAY, isUrgent, batch));
  }

  private long firstUrgent() {
    long seq = 0;
    while (seq != Long.MAX_VALUE && !(urgent.contains(seq) && waiting.events().contains(seq))) {
      seq = urgent.nextPresent(waiting.events().nextPresent(seq));
    }
    return seq;
  }

  private int sendMarkers(Session session, DueGate gate, long frameBytes) {
    List<Marker> markers = new ArrayList<>();
    RangeSet windows = waiting.windows();
    while (!windows.isEmpty()
        && gate.windowDue(windows.first(0))
        && (long) markers.size() * MARKER_BYTES < frameBytes) {
      long window = windows.first(0);
      markers.add(Objects.requireNonNull(log.markers().get(window)));
      windows.remove(window, window);
    }
    return markers.isEmpty() ? 0 : session.send(new FromAgent.Markers(Lane.REPLAY, markers));
  }
}
