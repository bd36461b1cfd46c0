package jigsaw.agent.link;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Urgency;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.Lane;
import org.jspecify.annotations.Nullable;

/**
 * What waits for the replay lane, and the order in which it goes: urgent events, short stays, the
 * recent past that live windows look back on, the older pieces if they are few, the rest, markers.
 */
final class Backlog {
  private static final int MAX_FRAME_BYTES = 8 << 10;
  private static final int MARKER_BYTES = 105;

  /** A node reads again what goes ahead, so pieces do only if they pass several times as much. */
  private static final int EVENTS_FOR_EACH_PIECE = 4;

  /** A longer stay is no longer a few urgent events, and would hold up those of other agents. */
  private static final int MOST_EVENTS_OF_A_STAY = 1024;

  /** A backlog that began longer ago than this many windows is replay, however small it is. */
  private static final int SHORT_WINDOWS = 3;

  final EntryRanges waiting = EntryRanges.none();

  private final SpooledLog log;
  private final Consumer<RangeSet> fetch;

  private final Stretches urgent = new Stretches(8);
  private final Stretches pieces = new Stretches(64);

  private final Stretches stays = new Stretches(8);
  private long stayFirstSeq;
  private long stayLastSeq = -1;
  private long newestSentWindow;

  /** It asks {@code fetch} for events that are due and not in memory. */
  Backlog(SpooledLog log, Consumer<RangeSet> fetch) {
    this.log = log;
    this.fetch = fetch;
  }

  void flag(long seq, Urgency urgency) {
    if (urgency != Urgency.LATER) {
      (urgency == Urgency.NOW ? urgent : pieces).flag(seq);
    }
  }

  /**
   * Another agent may have entered at any instant of a stay, so all its events may prove a crowd.
   */
  void flagStay(long seq) {
    stayFirstSeq = seq == stayLastSeq + 1 ? stayFirstSeq : seq;
    stayLastSeq = seq;
    if (seq - stayFirstSeq < MOST_EVENTS_OF_A_STAY) {
      stays.flag(seq);
    } else if (seq - stayFirstSeq == MOST_EVENTS_OF_A_STAY) {
      stays.remove(RangeSet.of(stayFirstSeq, seq));
    }
  }

  void acknowledged(RangeSet events) {
    stays.remove(events);
    urgent.remove(events);
    pieces.remove(events);
  }

  /** Markers to do without, if more than so many wait. A later one seals their windows too. */
  RangeSet surplusMarkers(long most) {
    RangeSet windows = waiting.windows();
    RangeSet surplus = new RangeSet();
    for (long step = 2;
        windows.size() > most && windows.size() - surplus.size() > most / 2 + 1;
        step *= 2) {
      for (long window = windows.nextPresent(0);
          window < windows.max();
          window = windows.nextPresent(window + 1)) {
        if (window % step != 0) {
          surplus.add(window, window);
        }
      }
    }
    return surplus;
  }

  /** Whether all that waits is from the last few windows, and takes no more than so many bytes. */
  boolean isShort(long presentMs, long windowMs, int mostBytes) {
    RangeSet events = waiting.events();
    long fromMs = presentMs - SHORT_WINDOWS * windowMs;
    if (events.isEmpty()
        || events.size() > mostBytes
        || events.first(0) < log.firstSeqSince(fromMs)
        || waiting.windows().size() > SHORT_WINDOWS) {
      return false;
    }
    ByteWriter encoded = new ByteWriter();
    for (int i = 0; i < events.rangeCount() && encoded.size() <= mostBytes; i++) {
      if (!log.isHeld(events.first(i))) {
        return false;
      }
      EventBatch batch = log.read(events.first(i), events.last(i), mostBytes);
      if (batch.lastSeq() < events.last(i) || batch.first().timeMs() < fromMs) {
        return false;
      }
      batch.write(encoded);
    }
    return encoded.size() <= mostBytes;
  }

  boolean hasUrgent() {
    return !urgent.firstRunIn(waiting.events()).isEmpty();
  }

  boolean hasPieces() {
    return !pieces.firstRunIn(waiting.events()).isEmpty();
  }

  /** Sends one burst of what is due, between the two pings that time it. */
  void sendBurst(ReplicaLink link, long recentFromMs, long nowMs) {
    DueGate gate = link.gate;
    sendNewestMarker(link, nowMs);
    boolean piecesFirst =
        EVENTS_FOR_EACH_PIECE * pieces.countIn(waiting.events()) <= waiting.events().size();
    long sentBytes = 0;
    while (link.hasCredit(Lane.REPLAY) && sentBytes < link.pacer.burstBytes()) {
      long frameBytes = Math.min(MAX_FRAME_BYTES, link.pacer.burstBytes() - sentBytes);
      FromAgent.Events events = takeEvents(gate, recentFromMs, piecesFirst, frameBytes);
      List<Marker> markers = events == null ? takeMarkers(gate, frameBytes) : List.of();
      if (events == null && markers.isEmpty()) {
        break;
      }
      if (sentBytes == 0) {
        link.ping();
      }
      sentBytes +=
          events != null
              ? link.send(events, nowMs)
              : link.send(new FromAgent.Markers(Lane.REPLAY, markers), nowMs);
    }
    if (sentBytes > 0) {
      link.pacer.sent(sentBytes);
      link.ping();
    }
  }

  /** It seals all the windows before it, so it must not wait for their markers to be checked. */
  private void sendNewestMarker(ReplicaLink link, long nowMs) {
    long window = waiting.windows().max();
    if (waiting.windows().size() > 1
        && window > newestSentWindow
        && link.gate.windowDue(window)
        && link.hasCredit(Lane.LIVE)) {
      Marker newest = Objects.requireNonNull(log.markers().get(window));
      link.send(new FromAgent.Markers(Lane.LIVE, List.of(newest)), nowMs);
      waiting.windows().remove(window, window);
      newestSentWindow = window;
    }
  }

  private FromAgent.@Nullable Events takeEvents(
      DueGate gate, long recentFromMs, boolean piecesFirst, long frameBytes) {
    RangeSet events = waiting.events();
    if (events.isEmpty()) {
      return null;
    }
    // While the node's clock holds events back, they fall due in order.
    RangeSet run = gate.holding() ? firstRunFrom(0) : urgent.firstRunIn(events);
    if (run.isEmpty()) {
      run = stays.firstRunIn(events);
    }
    boolean isUrgent = !gate.holding() && !run.isEmpty();
    if (run.isEmpty()) {
      run = firstRunFrom(log.firstSeqSince(recentFromMs));
    }
    if (run.isEmpty() && piecesFirst) {
      run = pieces.firstRunIn(events);
    }
    if (run.isEmpty()) {
      run = firstRunFrom(0);
    }
    if (!log.isHeld(run.first(0))) {
      fetch.accept(events.within(run.first(0), events.max()));
      return null;
    }
    EventBatch batch = gate.duePart(log.read(run.first(0), run.last(0), frameBytes));
    if (batch == null) {
      return null;
    }
    events.remove(batch.firstSeq(), batch.lastSeq());
    return new FromAgent.Events(Lane.REPLAY, isUrgent, batch);
  }

  private RangeSet firstRunFrom(long seq) {
    long first = waiting.events().nextPresent(seq);
    return first == Long.MAX_VALUE
        ? new RangeSet()
        : RangeSet.of(first, waiting.events().nextAbsent(first) - 1);
  }

  private List<Marker> takeMarkers(DueGate gate, long frameBytes) {
    List<Marker> markers = new ArrayList<>();
    RangeSet windows = waiting.windows();
    for (long bytes = 0;
        !windows.isEmpty() && gate.windowDue(windows.first(0)) && bytes < frameBytes; ) {
      long window = windows.first(0);
      markers.add(Objects.requireNonNull(log.markers().get(window)));
      windows.remove(window, window);
      bytes += bytesOf(markers.getLast());
    }
    return markers;
  }

  /** About what it takes in a frame. */
  static int bytesOf(Marker marker) {
    return MARKER_BYTES + (marker.reported() == null ? 0 : marker.reported().bytes());
  }
}
