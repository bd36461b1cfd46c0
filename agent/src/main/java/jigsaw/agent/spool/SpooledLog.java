package jigsaw.agent.spool;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.log.ReportedActions;
import jigsaw.core.spec.Mission;
import jigsaw.wire.keys.ResumableSha256;
import org.jspecify.annotations.Nullable;

/**
 * One agent's durable state: its unacknowledged events and markers, and where its log stands. It
 * also keeps the open window's events, from which a restart rebuilds the digest, or for a robot's
 * long window the digest's state. Only {@link Spool} appends to it.
 */
public final class SpooledLog {
  /** Roughly what a marker takes in memory. */
  static final int MARKER_BYTES = 256;

  /** Lines that cannot be dated all go into one window, and there may be days of them. */
  private static final int LONG_WINDOW_BYTES = 64 << 10;

  private final int slot;
  private final int agent;
  private Mission mission;
  private final HeldEvents held = new HeldEvents();
  private final NavigableMap<Long, Marker> markers = new TreeMap<>();
  private final Staging staging = new Staging();
  private final UnmirroredEvents unmirrored = new UnmirroredEvents();
  private final List<Chunk> released = new ArrayList<>(0);

  /** What this run has read back from the {@link Shelf}, which needs no second copy. */
  private final RangeSet readBack = new RangeSet();

  private final RangeSet outsideMission = new RangeSet();
  private RangeSet acknowledged = new RangeSet();
  private DigestChain chain;

  /** The chain's, for a robot. */
  private @Nullable ResumableSha256 sha256;

  private @Nullable Event last;
  private @Nullable Marker lastMarker;

  /** The end of the last marker's window, kept here because every event asks. */
  private long markedThroughMs;

  private long completeMs;
  private long recoveredSeq;
  private boolean marksAfterEnd;

  /** About how much of the backlog is on the shelf, and not in memory. */
  private long shelvedBytes;

  /** The chain's last closed digest covers the events through this number. */
  private long closedSeq;

  /** Of the later events, about so many bytes have been added. */
  private long openBytes;

  SpooledLog(int slot, int agent, Mission mission, boolean ofRobot) {
    this.slot = slot;
    this.agent = agent;
    this.mission = mission;
    sha256 = ofRobot ? new ResumableSha256() : null;
    chain = chainFrom(new byte[DigestChain.BYTES]);
    completeMs = mission.countsFromMs(agent);
    held.onRelease(unmirrored::keep);
  }

  public int agent() {
    return agent;
  }

  public Staging staging() {
    return staging;
  }

  public UnmirroredEvents unmirrored() {
    return unmirrored;
  }

  /** Whether it has markers, and none for the window of that time or a later one. */
  boolean isMarkedOnlyBefore(long timeMs) {
    return lastMarker != null && markedThroughMs <= timeMs;
  }

  public boolean allMarked() {
    return markedSeq() == lastSeq();
  }

  public long lastSeq() {
    return last == null ? 0 : last.seq();
  }

  /** No new event may be stamped earlier: that would run backwards, or fall behind a marker. */
  public long floorMs() {
    return Math.max(last == null ? 0 : last.timeMs(), markedThroughMs);
  }

  /** Whether the window whose marker comes next has ended by then. */
  public boolean windowEndedBy(long timeMs) {
    if (lastMarker != null && timeMs - markedThroughMs < mission.windowMs()) {
      return false;
    }
    long window = nextWindow();
    return window <= lastWindow() && mission.endOf(window) <= timeMs;
  }

  /** The moment up to which the log is known to be complete, or to declare its own doubt. */
  public long completeMs() {
    return completeMs;
  }

  /** Says that nothing went unrecorded before this time. A crash may forget it. */
  public void markComplete(long timeMs) {
    completeMs = Math.max(completeMs, timeMs);
  }

  /** Takes back what was marked complete after this time. */
  public void retract(long timeMs) {
    completeMs = Math.min(completeMs, timeMs);
  }

  /** The last that it marks. */
  public long lastWindow() {
    return owesMarkAfterEnd() ? mission.windowOf(last().timeMs()) : mission.lastWindow();
  }

  /** A recovery lifts nothing unless it is sealed, also after the mission's end. */
  public boolean owesMarkAfterEnd() {
    return marksAfterEnd
        && recoveredSeq > markedSeq()
        && mission.windowOf(last().timeMs()) > mission.lastWindow();
  }

  /** Says whether the cluster takes a marker for a window after the mission's end. */
  public void allowMarksAfterEnd(boolean allowed) {
    marksAfterEnd = allowed;
  }

  public void endAt(long endsMs) {
    mission = mission.endingAt(endsMs);
  }

  /** The window whose marker comes next. Windows under a sealed {@code off} need none. */
  public long nextWindow() {
    long next =
        lastMarker == null ? mission.windowOf(mission.joinsMs(agent)) : lastMarker.window() + 1;
    if (last == null) {
      return next;
    }
    boolean off = last.type() == EventType.OFF && last.hasFix() && markedSeq() == last.seq();
    long offUntil = off ? Math.min(mission.windowOf(last.value()), mission.lastWindow()) : next;
    // A marker covers all events so far, so none may be for an earlier window, even if a change has
    // since made that the last.
    return Math.max(Math.max(next, offUntil), mission.windowOf(last.timeMs()));
  }

  /** Memory taken by events and markers, which the disk mirrors. */
  public long heldBytes() {
    return held.bytes() + (long) markers.size() * MARKER_BYTES + staging.bytes();
  }

  /** The same with the backlog that is only on disk. */
  public long backlogBytes() {
    return heldBytes() + shelvedBytes;
  }

  /** Whether {@link #read} can give that event. Otherwise it is on the {@link Shelf}. */
  public boolean isHeld(long seq) {
    return held.has(seq);
  }

  /** A new set of the events that are not acknowledged. */
  public RangeSet unacknowledgedEvents() {
    return RangeSet.of(1, lastSeq()).minus(acknowledged);
  }

  public boolean allAcknowledged() {
    return markers.isEmpty() && acknowledged.nextAbsent(1) > lastSeq();
  }

  /** Whether waiting can free any room. It cannot for markers beyond the mission's end. */
  public boolean expectsAcknowledgement() {
    return markers.keySet().stream().anyMatch(window -> !outsideMission.contains(window))
        || acknowledged.nextAbsent(1) <= lastSeq();
  }

  /** The cluster has rejected these windows' markers. They stay, since the end may be put off. */
  public void noteOutsideMission(RangeSet windows) {
    outsideMission.addAll(windows);
  }

  /** The unacknowledged markers by window. One that is not yet signed has no signature bytes. */
  public NavigableMap<Long, Marker> markers() {
    return Collections.unmodifiableNavigableMap(markers);
  }

  /** What its markers list, or null while no source has been heard. */
  public @Nullable ReportedActions reported() {
    return reportedIfOffUntil(Mission.NO_END);
  }

  /** A robot that is off does nothing until its next event, whatever its sources report. */
  private @Nullable ReportedActions reportedIfOffUntil(long timeMs) {
    ReportedActions reported = staging.reported();
    return reported == null || last().type() != EventType.OFF
        ? reported
        : reported.idle(last().timeMs(), timeMs);
  }

  /** Call it before an event of that time is added. */
  void endOff(long timeMs) {
    ReportedActions reported = last().type() == EventType.OFF ? reportedIfOffUntil(timeMs) : null;
    if (reported != null) {
      staging.setReported(reported, staging.reportedThroughMs());
    }
  }

  /**
   * Keeps a marker's list and signature in memory. They are not stored, as it can be signed again.
   */
  public void signed(Marker marker) {
    markers.replace(marker.window(), marker);
  }

  /** Unacknowledged events from {@code fromSeq} on: at least one, and about {@code maxBytes}. */
  public EventBatch read(long fromSeq, long throughSeq, long maxBytes) {
    return held.read(agent, fromSeq, throughSeq, maxBytes);
  }

  /** Where the held events from that time on begin, or up to a window sooner. */
  public long firstSeqSince(long timeMs) {
    return held.firstSeqSince(timeMs);
  }

  /** Gives every event still held, in order. */
  public void forEachHeld(Consumer<Event> reader) {
    held.chunks().forEach(chunk -> chunk.events().forEach(reader));
  }

  public void acknowledge(RangeSet events, RangeSet windows) {
    for (int i = 0; i < events.rangeCount(); i++) {
      acknowledged.add(events.first(i), events.last(i));
      release(events.first(i), events.last(i));
    }
    shelvedBytes =
        shelvedBytes > 0 && acknowledged.nextAbsent(1) > lastFreeSeq() ? 0 : shelvedBytes;
    for (int i = 0; i < windows.rangeCount(); i++) {
      markers.subMap(windows.first(i), true, windows.last(i), true).clear();
    }
  }

  /** A new set of the acknowledged events, and of the last marker if that is acknowledged. */
  public EntryRanges acknowledged() {
    RangeSet windows = new RangeSet();
    if (lastMarker != null && !markers.containsKey(lastMarker.window())) {
      windows.add(lastMarker.window(), lastMarker.window());
    }
    return new EntryRanges(acknowledged.copy(), windows);
  }

  /** Makes the last marker unacknowledged again, and says whether it had been acknowledged. */
  public boolean withdrawLastMarker() {
    return lastMarker != null && markers.putIfAbsent(lastMarker.window(), lastMarker) == null;
  }

  /** Makes those events unacknowledged again. */
  public void withdraw(RangeSet events) {
    acknowledged.removeAll(events);
  }

  /** Holds those of the events again that are in the chunks, and are still to be sent. */
  void takeBack(RangeSet events, List<Chunk> chunks) {
    RangeSet wanted = events.minus(acknowledged).minus(held.numbers());
    for (Chunk chunk : chunks) {
      RangeSet absent = wanted.within(chunk.firstSeq(), chunk.lastSeq());
      for (int i = 0; i < absent.rangeCount(); i++) {
        Chunk part = chunk.part(absent.first(i), absent.last(i));
        held.insert(part);
        shelvedBytes = Math.max(0, shelvedBytes - part.bytes().length);
      }
      wanted.removeAll(absent);
      readBack.addAll(absent);
    }
  }

  /** The same from the spare copies of a log with no shelf. Returns those that it does not have. */
  public RangeSet takeBackUnmirrored(RangeSet events) {
    takeBack(events, unmirrored.chunks());
    return events.minus(held.numbers());
  }

  RangeSet heldNumbers() {
    return held.numbers();
  }

  long eventBytes() {
    return held.bytes();
  }

  /** The oldest that no digest needs, of about that many bytes. */
  List<Chunk> oldestChunks(long bytes) {
    List<Chunk> oldest = new ArrayList<>();
    for (Chunk chunk : held.closedChunks()) {
      if (bytes > 0 && chunk.lastSeq() <= lastFreeSeq()) {
        oldest.add(chunk);
        bytes -= chunk.bytes().length;
      }
    }
    return oldest;
  }

  boolean isFiled(Chunk chunk) {
    return readBack.containsAll(chunk.firstSeq(), chunk.lastSeq());
  }

  /** They are durable on the shelf. */
  void shelve(List<Chunk> chunks) {
    chunks.forEach(chunk -> shelvedBytes += held.remove(chunk) ? chunk.bytes().length : 0);
  }

  void keepReleased() {
    held.onRelease(
        chunk -> {
          if (!isFiled(chunk)) {
            released.add(chunk);
          }
        });
  }

  List<Chunk> takeReleased() {
    List<Chunk> taken = List.copyOf(released);
    released.clear();
    return taken;
  }

  int slot() {
    return slot;
  }

  /** The last event, or {@link EventCodec#ORIGIN}. */
  public Event last() {
    return last == null ? EventCodec.ORIGIN : last;
  }

  /** Also encodes the event into the record, relative to the last. */
  void add(Event event, ByteWriter record) {
    int start = record.size();
    EventCodec.write(event, last(), record);
    if (!chain.continues(event)) {
      // After the mission's end no marker closes a window, but the end may yet be put off.
      closeSegment();
    }
    held.add(event, record.array(), start, record.size() - start);
    chain.add(event, record.array(), start, record.size() - start);
    openBytes += record.size() - start;
    last = event;
    recoveredSeq = RecoveredSpan.of(event) == null ? recoveredSeq : event.seq();
    boolean hasUntil =
        event.type() == EventType.OFF
            || (event.type() == EventType.BLIND && Concerns.of(event).isAll());
    completeMs = Math.max(event.timeMs(), hasUntil ? event.value() : 0);
  }

  /** Closes the window that is, or was when it was first marked, the next. */
  Marker mark(long window, boolean withinLimits) {
    Marker marker = new Marker(agent, window, lastSeq(), chain.close(), withinLimits, new byte[0]);
    markers.put(marker.window(), marker);
    setLastMarker(marker);
    markComplete(markedThroughMs);
    closeSegment();
    return marker;
  }

  private void closeSegment() {
    long before = closedSeq;
    closedSeq = lastSeq();
    openBytes = 0;
    held.closeTail();
    release(before + 1, closedSeq);
  }

  /** Captures the present state cheaply; any thread may then write it out. */
  Consumer<ByteWriter> snapshot() {
    ByteWriter head = new ByteWriter().varint(completeMs);
    acknowledged.write(head);
    head.list(
        last == null ? List.<Event>of() : List.of(last),
        (event, out) -> EventCodec.write(event, EventCodec.ORIGIN, out.varint(event.seq())));
    head.list(
        lastMarker == null ? List.<Marker>of() : List.of(lastMarker), SpooledLog::writeAccount);
    chain.flush();
    head.varint(shelvedBytes).varint(closedSeq).raw(chain.lastClosed());
    head.blob(sha256 != null && isWindowLong() ? sha256.state() : new byte[0]);
    List<Marker> accounts = List.copyOf(markers.values());
    List<Chunk> chunks = held.chunks();
    return out ->
        out.raw(head.array(), 0, head.size())
            .list(accounts, SpooledLog::writeAccount)
            .list(chunks, Chunk::write);
  }

  void restore(ByteReader in, int version) {
    completeMs = in.varint();
    acknowledged = RangeSet.read(in);
    in.list(from -> EventCodec.read(from.varint(), EventCodec.ORIGIN, from)).forEach(e -> last = e);
    // Which of its events were recoveries is not stored, and one marker too many does no harm.
    recoveredSeq = lastSeq();
    for (Marker marker : in.list(this::readAccount)) {
      setLastMarker(marker);
      chain = chainFrom(marker.digest());
    }
    closedSeq = markedSeq();
    shelvedBytes = version >= 5 ? in.varint() : 0;
    if (version >= 4) {
      closedSeq = in.varint();
      restoreChain(in.raw(DigestChain.BYTES), in.blob());
    }
    in.list(this::readAccount).forEach(marker -> markers.put(marker.window(), marker));
    for (Chunk chunk : in.list(Chunk::read)) {
      held.add(chunk);
    }
    long hashedSeq = lastFreeSeq();
    for (Chunk chunk : held.chunks()) {
      if (chunk.lastSeq() > hashedSeq) {
        chunk.events().stream().filter(event -> event.seq() > hashedSeq).forEach(this::rehash);
      }
    }
  }

  private void restoreChain(byte[] closed, byte[] state) {
    sha256 = state.length == 0 ? sha256 : ResumableSha256.resuming(state);
    chain = chainFrom(closed);
    if (state.length > 0) {
      chain.resumeAfter(last());
      openBytes = LONG_WINDOW_BYTES;
    }
  }

  private DigestChain chainFrom(byte[] closed) {
    return sha256 == null
        ? new DigestChain(mission.windowMs(), closed)
        : new DigestChain(mission.windowMs(), closed, sha256);
  }

  private boolean isWindowLong() {
    return sha256 != null && openBytes >= LONG_WINDOW_BYTES;
  }

  /** Earlier releases kept every event since the last marker, which may be many windows. */
  private void rehash(Event event) {
    closedSeq = chain.continues(event) ? closedSeq : event.seq() - 1;
    chain.add(event);
  }

  private void setLastMarker(Marker marker) {
    lastMarker = marker;
    markedThroughMs = mission.endOf(marker.window());
  }

  private long markedSeq() {
    return lastMarker == null ? 0 : lastMarker.lastSeq();
  }

  /** A restart needs the later events for the digest. */
  private long lastFreeSeq() {
    return isWindowLong() ? lastSeq() : closedSeq;
  }

  private void release(long first, long last) {
    long through = Math.min(last, lastFreeSeq());
    if (first <= through) {
      held.release(first, through, acknowledged);
    }
  }

  private static void writeAccount(Marker marker, ByteWriter out) {
    out.varint(marker.window()).varint(marker.lastSeq()).raw(marker.digest());
    out.bool(marker.withinLimits());
  }

  private Marker readAccount(ByteReader in) {
    return new Marker(
        agent, in.varint(), in.varint(), in.raw(DigestChain.BYTES), in.bool(), new byte[0]);
  }
}
