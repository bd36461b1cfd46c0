package jigsaw.agent.spool;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.EventType;
import jigsaw.core.log.ReportedActions;
import org.jspecify.annotations.Nullable;

/**
 * What an agent has been told and has not logged yet: lines that wait for the cluster's time,
 * events that wait for a slower source, and what it knows of its sources. Each change is a record
 * of the spool's log, so it is durable together with the events of the same task.
 */
public final class Staging {
  /** Roughly what a queued event takes in memory, beside its other fields. */
  private static final int EVENT_BYTES = 200;

  /** Of each source, so many lines are remembered. */
  public static final int MOST_SEEN = 1024;

  private static final long OLD_DOUBT_AHEAD_MS = 86_400_000;

  /** And of so many sources. */
  private static final int MOST_SOURCES_SEEN = 128;

  // The flags that say which parts end a snapshot.
  private static final int HAS_REPORTED = 1;
  private static final int HAS_RELAYED = 2;

  /** The order is part of the spool's format. Only earlier versions wrote the old ones. */
  enum Change {
    ADD_WAITING,
    DROP_TAIL,
    ENQUEUE,
    DEQUEUE,
    OLD_PUT_FEED,
    OLD_REMOVE_FEED,
    OLD_SET_UNNUMBERED,
    OLD_PUT_SOURCE,
    REMOVE_SOURCE,
    OLD_SET_LOCATOR,
    SET_OFF,
    TAKE_UNCLEAN_STOP,
    ADD_SEEN,
    OLD_PUT_UNSEEN,
    PAGE_OUT,
    DROP_PAGE,
    SET_DATINGS,
    SET_KNOWN_ROW,
    SET_REFUSED_FROM,
    PUT_SOURCE,
    SET_LOCATOR,
    PUT_UNSEEN,
    ADD_DOUBT,
    REMOVE_DOUBT,
    SET_FIRST_SETTING,
    SET_REPORTED,
    RELAYED
  }

  private final NavigableMap<Long, Deque<Event>> queue = new TreeMap<>();
  private final Map<String, SourceState> sources = new TreeMap<>();

  /** The same in a list, since every line goes through them several times. */
  private @Nullable List<SourceState> listed;

  private final SequencedMap<String, SequencedMap<Long, SeenLine>> seen = new LinkedHashMap<>();
  private final Map<String, SourceState> unseen = new TreeMap<>();
  private final WaitingLines waiting = new WaitingLines(this::begin);
  private List<OpenDoubt> doubts = List.of();
  private int queuedEvents;
  private long queuedBytes;
  private @Nullable String locator;
  private LastOff lastOff = LastOff.NONE;
  private boolean uncleanStop;
  private @Nullable Long firstSetting;
  private long refusedFromMs = Long.MAX_VALUE;
  private @Nullable KnownRow knownRow;
  private @Nullable ReportedActions reported;
  private long reportedThroughMs;
  private @Nullable RelayState relayed;

  /** Begins a record. Until recovery is over, the records go nowhere. */
  private Supplier<ByteWriter> journal = ByteWriter::new;

  Staging() {}

  public WaitingLines waiting() {
    return waiting;
  }

  /** Only an agent of a gateway asks for it. */
  public RelayState relayed() {
    if (relayed == null) {
      relayed = new RelayState(() -> begin(Change.RELAYED));
    }
    return relayed;
  }

  public boolean isRelayed() {
    return relayed != null;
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

  /** Later changes do not affect it. */
  public List<SourceState> sources() {
    if (listed == null) {
      listed = List.copyOf(sources.values());
    }
    return listed;
  }

  public @Nullable SourceState source(String name) {
    return sources.get(name);
  }

  public void put(SourceState source) {
    if (!source.equals(sources.put(source.name(), source))) {
      source.write(begin(Change.PUT_SOURCE));
      listed = null;
    }
  }

  public void remove(String name) {
    begin(Change.REMOVE_SOURCE).text(name);
    sources.remove(name);
    listed = null;
  }

  /** The source that gave the latest position. */
  public @Nullable String locator() {
    return locator;
  }

  public void setLocator(@Nullable String name) {
    if (!Objects.equals(name, locator)) {
      locator = name;
      writeLocator(begin(Change.SET_LOCATOR));
    }
  }

  /** Later changes do not affect it. */
  public List<OpenDoubt> doubts() {
    return doubts;
  }

  public void addDoubt(OpenDoubt doubt) {
    doubt.write(begin(Change.ADD_DOUBT));
    doubts =
        Stream.concat(doubts.stream().filter(other -> !other.equals(doubt)), Stream.of(doubt))
            .toList();
  }

  public void removeDoubt(OpenDoubt doubt) {
    doubt.write(begin(Change.REMOVE_DOUBT));
    doubts = doubts.stream().filter(other -> !other.equals(doubt)).toList();
  }

  /** How the system clock was set when this was first asked of the spool. */
  public long firstSetting(long present) {
    if (firstSetting == null) {
      begin(Change.SET_FIRST_SETTING).signed(present);
      firstSetting = present;
    }
    return firstSetting;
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

  /** What its sources have reported and when, or null if none has been heard. */
  public @Nullable ReportedActions reported() {
    return reported;
  }

  /** Whatever a source says later, it has reported nothing more before that time. */
  public long reportedThroughMs() {
    return reportedThroughMs;
  }

  public void setReported(ReportedActions actions, long throughMs) {
    if (!actions.equals(reported) || throughMs != reportedThroughMs) {
      actions.write(begin(Change.SET_REPORTED).varint(throughMs));
      reported = actions;
      reportedThroughMs = throughMs;
    }
  }

  private void readReported(ByteReader in) {
    reportedThroughMs = in.varint();
    reported = ReportedActions.read(in);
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

  /** The source's latest lines by their content, the oldest first. */
  public SequencedMap<Long, SeenLine> seen(String source) {
    return Collections.unmodifiableSequencedMap(seen.getOrDefault(source, new LinkedHashMap<>()));
  }

  public void addSeen(String source, SeenLine line) {
    line.write(begin(Change.ADD_SEEN).text(source));
    SequencedMap<Long, SeenLine> lines = seen.getOrDefault(source, new LinkedHashMap<>());
    seen.putLast(source, lines);
    lines.putLast(line.content(), line);
    if (lines.size() > MOST_SEEN) {
      lines.pollFirstEntry();
    }
    if (seen.size() > MOST_SOURCES_SEEN) {
      SourceState forgotten = sources.get(seen.pollFirstEntry().getKey());
      if (forgotten != null) {
        unseen.put(forgotten.name(), forgotten);
      }
    }
  }

  /**
   * How far the source had come with no line kept, as under 0.4.0. The source with no name stands
   * for those that had ended, which that release forgot.
   */
  public @Nullable SourceState unseen(String source) {
    return unseen.get(source);
  }

  /** Notes how far each source has come that has numbers and no line kept. */
  public void noteUnseen() {
    for (SourceState source : sources.values()) {
      if (source.number() > 0
          && !seen.containsKey(source.name())
          && !unseen.containsKey(source.name())) {
        putUnseen(source);
      }
    }
  }

  private void putUnseen(SourceState source) {
    source.write(begin(Change.PUT_UNSEEN));
    unseen.put(source.name(), source);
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
    return seen.values().stream().mapToLong(Map::size).sum() * SeenLine.BYTES
        + (relayed == null ? 0 : relayed.bytes());
  }

  /** Only for recovery, whose snapshot stores it. */
  void noteUncleanStop() {
    uncleanStop = true;
  }

  /** Derives what earlier versions did not store. */
  void upgrade(SpooledLog log, int version) {
    if (version < 4) {
      noteUnseen();
      if (sources.isEmpty() && log.floorMs() > 0) {
        setUnnumbered(true);
      }
      if (log.lastSeq() > 0 || queuedEvents > 0) {
        long throughMs = Math.max(log.last().timeMs(), lastQueuedMs());
        putUnseen(SourceState.of("", Long.MAX_VALUE, throughMs, Concerns.ALL));
      }
      Event last = log.last();
      if (last.type() == EventType.OFF && queue.isEmpty()) {
        lastOff = LastOff.begun(last.timeMs(), last);
      }
    } else {
      List<SourceState> keyed = List.copyOf(sources.values());
      sources.clear();
      listed = null;
      keyed.stream()
          .filter(old -> old.hasNamedKey() || !old.ended())
          .map(SourceState::underItsName)
          .forEach(source -> sources.merge(source.name(), source, Staging::asOne));
      locator = locator == null || locator.isEmpty() ? null : locator.replaceFirst("^=|^#.*", "");
    }
    // Who could end the doubt of those versions is not known, nor how far ahead it reaches.
    long untilMs = Math.max(log.floorMs(), lastQueuedMs()) + OLD_DOUBT_AHEAD_MS;
    addDoubt(new OpenDoubt(OpenDoubt.Cause.LASTING, "", 0, untilMs, Concerns.ALL, 0, 0));
  }

  private static SourceState asOne(SourceState one, SourceState other) {
    return SourceState.of("", Math.max(one.number(), other.number()), 0, Concerns.ALL);
  }

  private void setUnnumbered(boolean heard) {
    if (heard) {
      put(SourceState.of("", 0, 0, Concerns.ALL));
    } else {
      remove("");
    }
  }

  void journalTo(Supplier<ByteWriter> records) {
    journal = records;
  }

  void replay(ByteReader in) {
    switch (in.choice(Change.values())) {
      case ADD_WAITING -> waiting.addBlob(in);
      case DROP_TAIL -> waiting.dropTail();
      case PAGE_OUT -> waiting.pageOut(in.index(), in.varint());
      case DROP_PAGE -> waiting.dropPage();
      case SET_DATINGS -> waiting.setDatings(in.blob());
      case ENQUEUE -> enqueue(EventCodec.read(0, EventCodec.ORIGIN, in));
      case DEQUEUE -> dequeue();
      case OLD_PUT_FEED -> put(SourceState.readVersion3(in));

      case OLD_SET_UNNUMBERED -> setUnnumbered(in.bool());
      case PUT_SOURCE -> put(SourceState.read(in));
      case OLD_PUT_SOURCE -> put(SourceState.readVersion4(in));
      case REMOVE_SOURCE, OLD_REMOVE_FEED -> remove(in.text());
      case OLD_SET_LOCATOR -> setLocator(in.text());
      case SET_LOCATOR -> setLocator(readLocator(in));
      case ADD_DOUBT -> addDoubt(OpenDoubt.read(in));
      case REMOVE_DOUBT -> removeDoubt(OpenDoubt.read(in));
      case OLD_PUT_UNSEEN -> putUnseen(SourceState.readVersion4(in).underItsName());
      case SET_FIRST_SETTING -> firstSetting = in.signed();
      case SET_REPORTED -> readReported(in);
      case RELAYED -> relayed().replay(in);
      case SET_OFF -> setLastOff(LastOff.read(in));
      case TAKE_UNCLEAN_STOP -> takeUncleanStop();
      case SET_KNOWN_ROW -> setKnownRow(KnownRow.read(in));
      case SET_REFUSED_FROM -> setRefusedFrom(in.varint());
      case ADD_SEEN -> addSeen(in.text(), SeenLine.read(in));
      case PUT_UNSEEN -> putUnseen(SourceState.read(in));
    }
  }

  /** Captures the present state; any thread may then write it out. */
  Consumer<ByteWriter> snapshot() {
    byte[] lines = waiting.tail();
    List<Event> events = queued();
    ByteWriter rest = new ByteWriter().list(sources.values(), SourceState::write);
    lastOff.write(writeLocator(rest).bool(uncleanStop));
    rest.list(
        seen.entrySet(),
        (source, to) -> to.text(source.getKey()).list(source.getValue().values(), SeenLine::write));
    waiting.write(rest.list(unseen.values(), SourceState::write));
    rest.list(knownRow == null ? List.<KnownRow>of() : List.of(knownRow), KnownRow::write);
    rest.varint(refusedFromMs).list(doubts, OpenDoubt::write);
    rest.list(Stream.ofNullable(firstSetting).toList(), (setting, to) -> to.signed(setting));
    rest.u8((reported == null ? 0 : HAS_REPORTED) | (relayed == null ? 0 : HAS_RELAYED));
    if (reported != null) {
      reported.write(rest.varint(reportedThroughMs));
    }
    Consumer<ByteWriter> own =
        out ->
            out.blob(lines)
                .list(events, (event, to) -> EventCodec.write(event, EventCodec.ORIGIN, to))
                .raw(rest.array(), 0, rest.size());
    return relayed == null ? own : own.andThen(relayed.snapshot());
  }

  void restore(ByteReader in, int version) {
    waiting.addBlob(in);
    in.list(from -> EventCodec.read(0, EventCodec.ORIGIN, from)).forEach(this::enqueue);
    if (version < 4) {
      in.list(SourceState::readVersion3).forEach(this::put);
      setUnnumbered(in.bool());
      return;
    }
    in.list(version == 4 ? SourceState::readVersion4 : SourceState::read).forEach(this::put);
    locator = version == 4 ? in.text() : readLocator(in);
    uncleanStop = in.bool();
    lastOff = LastOff.read(in);
    for (int left = in.count(); left > 0; left--) {
      String source = in.text();
      in.list(SeenLine::read).forEach(line -> addSeen(source, line));
    }
    in.list(
            from ->
                version == 4
                    ? SourceState.readVersion4(from).underItsName()
                    : SourceState.read(from))
        .forEach(this::putUnseen);
    waiting.restore(in);
    in.list(KnownRow::read).forEach(this::setKnownRow);
    refusedFromMs = in.varint();
    if (version > 4) {
      doubts = in.list(OpenDoubt::read);
      in.list(ByteReader::signed).forEach(setting -> firstSetting = setting);
    }
    int parts = version > 5 ? in.u8() : 0;
    if ((parts & HAS_REPORTED) != 0) {
      readReported(in);
    }
    if ((parts & HAS_RELAYED) != 0) {
      relayed().restore(in);
    }
  }

  private ByteWriter writeLocator(ByteWriter out) {
    return locator == null ? out.bool(false) : out.bool(true).text(locator);
  }

  private static @Nullable String readLocator(ByteReader in) {
    return in.bool() ? in.text() : null;
  }

  private ByteWriter begin(Change change) {
    return journal.get().choice(change);
  }
}
