package jigsaw.agent.spool;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import org.jspecify.annotations.Nullable;

/**
 * What an agent has been told and has not logged yet: lines that wait for the cluster's time,
 * events that wait for a slower feed, and how far each feed has got. Each change is a record of the
 * spool's log, so it is durable together with the events of the same task.
 */
public final class Staging {
  /** Roughly what a queued event takes in memory. */
  private static final int EVENT_BYTES = 200;

  /**
   * A feed that numbers its events.
   *
   * @param throughMs it has reported, or is in doubt for, everything up to then
   */
  public record Feed(String name, long number, long throughMs, Concerns concerns) {
    private void write(ByteWriter out) {
      out.text(name).varint(number).varint(throughMs).text(concerns.label());
    }

    private static Feed read(ByteReader in) {
      return new Feed(in.text(), in.varint(), in.varint(), new Concerns(in.text()));
    }
  }

  /** The order is part of the spool's format. */
  private enum Change {
    ADD_UNDATED,
    CLEAR_UNDATED,
    ENQUEUE,
    DEQUEUE,
    PUT_FEED,
    REMOVE_FEED,
    SET_UNNUMBERED
  }

  private final NavigableMap<Long, Deque<Event>> queue = new TreeMap<>();
  private final Map<String, Feed> feeds = new TreeMap<>();
  private ByteWriter undated = new ByteWriter(0);
  private int queuedEvents;
  private boolean unnumbered;

  /** Begins a record. Until recovery is over, the records go nowhere. */
  private Supplier<ByteWriter> journal = ByteWriter::new;

  Staging() {}

  public byte[] undated() {
    return undated.toBytes();
  }

  public int undatedBytes() {
    return undated.size();
  }

  public void addUndated(byte[] line) {
    begin(Change.ADD_UNDATED).blob(line);
    undated.raw(line);
  }

  public void clearUndated() {
    begin(Change.CLEAR_UNDATED);
    undated = new ByteWriter(0);
  }

  public int queuedEvents() {
    return queuedEvents;
  }

  /** The earliest event in the queue; of those of one time, the first to be added. */
  public @Nullable Event first() {
    return queue.isEmpty() ? null : queue.firstEntry().getValue().getFirst();
  }

  public void enqueue(Event event) {
    EventCodec.write(event, EventCodec.ORIGIN, begin(Change.ENQUEUE));
    queue.computeIfAbsent(event.timeMs(), _ -> new ArrayDeque<>(1)).add(event);
    queuedEvents++;
  }

  public void dequeue() {
    begin(Change.DEQUEUE);
    if (queue.isEmpty()) {
      throw new MalformedException("the spool's log takes from an empty queue");
    }
    Deque<Event> earliest = queue.firstEntry().getValue();
    earliest.remove();
    if (earliest.isEmpty()) {
      queue.pollFirstEntry();
    }
    queuedEvents--;
  }

  public Collection<Feed> feeds() {
    return Collections.unmodifiableCollection(feeds.values());
  }

  public @Nullable Feed feed(String name) {
    return feeds.get(name);
  }

  public void put(Feed feed) {
    feed.write(begin(Change.PUT_FEED));
    feeds.put(feed.name(), feed);
  }

  public void remove(String feed) {
    begin(Change.REMOVE_FEED).text(feed);
    feeds.remove(feed);
  }

  /** Whether the latest run that heard anything heard a line with no number. */
  public boolean unnumbered() {
    return unnumbered;
  }

  public void setUnnumbered(boolean heard) {
    if (heard != unnumbered) {
      begin(Change.SET_UNNUMBERED).bool(heard);
      unnumbered = heard;
    }
  }

  public boolean isEmpty() {
    return undated.size() == 0 && queuedEvents == 0;
  }

  long bytes() {
    return undated.size() + (long) queuedEvents * EVENT_BYTES;
  }

  void journalTo(Supplier<ByteWriter> records) {
    journal = records;
  }

  void replay(ByteReader in) {
    switch (in.choice(Change.values())) {
      case ADD_UNDATED -> addUndated(in.blob());
      case CLEAR_UNDATED -> clearUndated();
      case ENQUEUE -> enqueue(EventCodec.read(0, EventCodec.ORIGIN, in));
      case DEQUEUE -> dequeue();
      case PUT_FEED -> put(Feed.read(in));
      case REMOVE_FEED -> remove(in.text());
      case SET_UNNUMBERED -> setUnnumbered(in.bool());
    }
  }

  /** Captures the present state; any thread may then write it out. */
  Consumer<ByteWriter> snapshot() {
    byte[] lines = undated();
    List<Event> events = queue.values().stream().flatMap(Deque::stream).toList();
    List<Feed> known = List.copyOf(feeds.values());
    boolean heard = unnumbered;
    return out ->
        out.blob(lines)
            .list(events, (event, to) -> EventCodec.write(event, EventCodec.ORIGIN, to))
            .list(known, Feed::write)
            .bool(heard);
  }

  void restore(ByteReader in) {
    addUndated(in.blob());
    in.list(from -> EventCodec.read(0, EventCodec.ORIGIN, from)).forEach(this::enqueue);
    in.list(Feed::read).forEach(this::put);
    unnumbered = in.bool();
  }

  private ByteWriter begin(Change change) {
    return journal.get().choice(change);
  }
}
