package jigsaw.agent.spool;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.EventType;
import org.jspecify.annotations.Nullable;

/**
 * What an agent has been told and has not logged yet: lines that wait for the cluster's time,
 * events that wait for a slower feed, and what it knows of its sources. Each change is a record of
 * the spool's log, so it is durable together with the events of the same task.
 */
public final class Staging {
  /** Roughly what a queued event takes in memory, beside its other fields. */
  private static final int EVENT_BYTES = 200;

  /** Of each feed, so many lines are remembered. */
  public static final int MOST_SEEN = 1024;

  /** And of so many feeds. */
  private static final int MOST_FEEDS_SEEN = 128;

  /** The order is part of the spool's format. */
  enum Change {
    ADD_WAITING,
    DROP_TAIL,
    ENQUEUE,
    DEQUEUE,
    OLD_PUT_FEED,
    OLD_REMOVE_FEED,
    OLD_SET_UNNUMBERED,
    PUT_SOURCE,
    REMOVE_SOURCE,
    SET_LOCATOR,
    SET_OFF,
    TAKE_UNCLEAN_STOP,
    ADD_SEEN,
    PUT_UNSEEN,
    PAGE_OUT,
    DROP_PAGE,
    SET_DATINGS,
    SET_KNOWN_ROW,
    SET_REFUSED_FROM
  }

  private final NavigableMap<Long, Deque<Event>> queue = new TreeMap<>();
  private final Map<String, LineSource> sources = new TreeMap<>();
  private final SequencedMap<String, SequencedMap<Long, SeenLine>> seen = new LinkedHashMap<>();
  private final Map<String, LineSource> unseen = new TreeMap<>();
  private final WaitingLines waiting = new WaitingLines(this::begin);
  private int queuedEvents;
  private long queuedBytes;
  private String locator = "";
  private LastOff lastOff = LastOff.NONE;
  private boolean uncleanStop;
  private long refusedFromMs = Long.MAX_VALUE;
  private @Nullable KnownRow knownRow;

  /** Begins a record. Until recovery is over, the records go nowhere. */
  private Supplier<ByteWriter> journal = ByteWriter::new;

  Staging() {}

  public WaitingLines waiting() {
    return waiting;
  }

  public int queuedEvents() {
    return queuedEvents;
  }

  /** The earliest event in the queue; of those of one time, the first to be added. */
  public @Nullable Event first() {
    return queue.isEmpty() ? null : queue.firstEntry().getValue().getFirst();
  }

  /** The time of the latest event in the queue, or 0. */
  public long lastQueuedMs() {
    return queue.isEmpty() ? 0 : queue.lastKey();
  }

  public List<Event> queued() {
    return queue.values().stream().flatMap(Deque::stream).toList();
  }

  public void enqueue(Event event) {
    EventCodec.write(event, EventCodec.ORIGIN, begin(Change.ENQUEUE));
    queue.computeIfAbsent(event.timeMs(), _ -> new ArrayDeque<>(1)).add(event);
    queuedEvents++;
    queuedBytes += bytesOf(event);
  }

  public void dequeue() {
    begin(Change.DEQUEUE);
    if (queue.isEmpty()) {
      throw new MalformedException("the spool's log takes from an empty queue");
    }
    Deque<Event> earliest = queue.firstEntry().getValue();
    queuedBytes -= bytesOf(earliest.remove());
    if (earliest.isEmpty()) {
      queue.pollFirstEntry();
    }
    queuedEvents--;
  }

  private static long bytesOf(Event event) {
    return (long) EVENT_BYTES + event.extra().length();
  }

  public Collection<LineSource> sources() {
    return Collections.unmodifiableCollection(sources.values());
  }

  public @Nullable LineSource source(String key) {
    return sources.get(key);
  }

  public void put(LineSource source) {
    if (!source.equals(sources.put(source.key(), source))) {
      source.write(begin(Change.PUT_SOURCE));
    }
  }

  public void remove(String key) {
    begin(Change.REMOVE_SOURCE).text(key);
    sources.remove(key);
  }

  /** The key of the source that gave the latest position, or empty. */
  public String locator() {
    return locator;
  }

  public void setLocator(String key) {
    if (!key.equals(locator)) {
      begin(Change.SET_LOCATOR).text(key);
      locator = key;
    }
  }

  public LastOff lastOff() {
    return lastOff;
  }

  public void setLastOff(LastOff off) {
    if (!off.equals(lastOff)) {
      off.write(begin(Change.SET_OFF));
      lastOff = off;
    }
  }

  public @Nullable KnownRow knownRow() {
    return knownRow;
  }

  public void setKnownRow(KnownRow row) {
    row.write(begin(Change.SET_KNOWN_ROW));
    knownRow = row;
  }

  /** The earliest time of what found no room and has no blind yet, or Long.MAX_VALUE. */
  public long refusedFromMs() {
    return refusedFromMs;
  }

  public void setRefusedFrom(long timeMs) {
    if (timeMs != refusedFromMs) {
      begin(Change.SET_REFUSED_FROM).varint(timeMs);
      refusedFromMs = timeMs;
    }
  }

  /** Whether a run has ended without storing all that it was told, since this was last asked. */
  public boolean takeUncleanStop() {
    boolean was = uncleanStop;
    if (was) {
      begin(Change.TAKE_UNCLEAN_STOP);
      uncleanStop = false;
    }
    return was;
  }

  /** The feed's latest lines by their content, the oldest first. */
  public SequencedMap<Long, SeenLine> seen(String feed) {
    return Collections.unmodifiableSequencedMap(seen.getOrDefault(feed, new LinkedHashMap<>()));
  }

  public void addSeen(String feed, SeenLine line) {
    line.write(begin(Change.ADD_SEEN).text(feed));
    SequencedMap<Long, SeenLine> lines = seen.getOrDefault(feed, new LinkedHashMap<>());
    seen.putLast(feed, lines);
    lines.putLast(line.content(), line);
    if (lines.size() > MOST_SEEN) {
      lines.pollFirstEntry();
    }
    if (seen.size() > MOST_FEEDS_SEEN) {
      LineSource forgotten = sources.get(LineSource.feedKey(seen.pollFirstEntry().getKey()));
      if (forgotten != null) {
        unseen.put(forgotten.key(), forgotten);
      }
    }
  }

  /**
   * How far the feed had come with no line kept, as under 0.4.0. The feed with no name stands for
   * those that had ended, which that release forgot.
   */
  public @Nullable LineSource unseen(String feed) {
    return unseen.get(LineSource.feedKey(feed));
  }

  /** Notes how far each feed has come that has numbers and no line kept. */
  public void noteUnseen() {
    for (LineSource feed : sources.values()) {
      if (feed.number() > 0
          && !seen.containsKey(feed.feedName())
          && !unseen.containsKey(feed.key())) {
        putUnseen(feed);
      }
    }
  }

  private void putUnseen(LineSource feed) {
    feed.write(begin(Change.PUT_UNSEEN));
    unseen.put(feed.key(), feed);
  }

  public boolean isEmpty() {
    return waiting.isEmpty() && queuedEvents == 0;
  }

  /** Roughly the memory that it takes. */
  public long bytes() {
    return waiting.tailBytes() + queuedBytes;
  }

  /** What a snapshot holds beside {@link #bytes}. It takes no room from events. */
  long seenBytes() {
    return seen.values().stream().mapToLong(Map::size).sum() * SeenLine.BYTES;
  }

  /** Only for recovery, whose snapshot stores it. */
  void noteUncleanStop() {
    uncleanStop = true;
  }

  /** Derives from the log what versions before 4 did not store. */
  void upgrade(SpooledLog log) {
    noteUnseen();
    if (sources.isEmpty() && log.floorMs() > 0) {
      setUnnumbered(true);
    }
    if (log.lastSeq() > 0 || queuedEvents > 0) {
      long throughMs = Math.max(log.last().timeMs(), lastQueuedMs());
      putUnseen(LineSource.of(LineSource.feedKey(""), throughMs).numbered(Long.MAX_VALUE));
    }
    Event last = log.last();
    if (last.type() == EventType.OFF && queue.isEmpty()) {
      lastOff = LastOff.begun(last.timeMs(), last);
    }
  }

  private void setUnnumbered(boolean heard) {
    if (heard) {
      put(LineSource.of(LineSource.seatKey(0), 0));
    } else {
      remove(LineSource.seatKey(0));
    }
  }

  void journalTo(Supplier<ByteWriter> records) {
    journal = records;
  }

  void replay(ByteReader in) {
    switch (in.choice(Change.values())) {
      case ADD_WAITING -> waiting.add(in.blob());
      case DROP_TAIL -> waiting.dropTail();
      case PAGE_OUT -> waiting.pageOut(in.index(), in.varint());
      case DROP_PAGE -> waiting.dropPage();
      case SET_DATINGS -> waiting.setDatings(in.blob());
      case ENQUEUE -> enqueue(EventCodec.read(0, EventCodec.ORIGIN, in));
      case DEQUEUE -> dequeue();
      case OLD_PUT_FEED -> put(LineSource.readOld(in));
      case OLD_REMOVE_FEED -> remove(LineSource.feedKey(in.text()));
      case OLD_SET_UNNUMBERED -> setUnnumbered(in.bool());
      case PUT_SOURCE -> put(LineSource.read(in));
      case REMOVE_SOURCE -> remove(in.text());
      case SET_LOCATOR -> setLocator(in.text());
      case SET_OFF -> setLastOff(LastOff.read(in));
      case TAKE_UNCLEAN_STOP -> takeUncleanStop();
      case SET_KNOWN_ROW -> setKnownRow(KnownRow.read(in));
      case SET_REFUSED_FROM -> setRefusedFrom(in.varint());
      case ADD_SEEN -> addSeen(in.text(), SeenLine.read(in));
      case PUT_UNSEEN -> putUnseen(LineSource.read(in));
    }
  }

  /** Captures the present state; any thread may then write it out. */
  Consumer<ByteWriter> snapshot() {
    byte[] lines = waiting.tail();
    List<Event> events = queued();
    ByteWriter rest = new ByteWriter().list(sources.values(), LineSource::write);
    lastOff.write(rest.text(locator).bool(uncleanStop));
    rest.list(
        seen.entrySet(),
        (feed, to) -> to.text(feed.getKey()).list(feed.getValue().values(), SeenLine::write));
    waiting.write(rest.list(unseen.values(), LineSource::write));
    rest.list(knownRow == null ? List.<KnownRow>of() : List.of(knownRow), KnownRow::write);
    rest.varint(refusedFromMs);
    return out ->
        out.blob(lines)
            .list(events, (event, to) -> EventCodec.write(event, EventCodec.ORIGIN, to))
            .raw(rest.array(), 0, rest.size());
  }

  void restore(ByteReader in, int version) {
    waiting.add(in.blob());
    in.list(from -> EventCodec.read(0, EventCodec.ORIGIN, from)).forEach(this::enqueue);
    if (version < 4) {
      in.list(LineSource::readOld).forEach(this::put);
      setUnnumbered(in.bool());
      return;
    }
    in.list(LineSource::read).forEach(this::put);
    locator = in.text();
    uncleanStop = in.bool();
    lastOff = LastOff.read(in);
    for (int left = in.count(); left > 0; left--) {
      String feed = in.text();
      in.list(SeenLine::read).forEach(line -> addSeen(feed, line));
    }
    in.list(LineSource::read).forEach(this::putUnseen);
    waiting.restore(in);
    in.list(KnownRow::read).forEach(this::setKnownRow);
    refusedFromMs = in.varint();
  }

  private ByteWriter begin(Change change) {
    return journal.get().choice(change);
  }
}
