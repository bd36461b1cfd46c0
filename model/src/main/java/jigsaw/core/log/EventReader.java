package jigsaw.core.log;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;

/**
 * Walks through encoded events in place, and checks each. It can be opened again and again, and
 * builds an {@link Event} only when asked to.
 */
public final class EventReader {
  private static final byte[][] BUILT_IN_TYPES =
      Event.BUILT_IN_TYPES.stream()
          .map(name -> name.getBytes(StandardCharsets.UTF_8))
          .toArray(byte[][]::new);

  /** A bit for the length of each of those names. */
  private static final long BUILT_IN_LENGTHS =
      Arrays.stream(BUILT_IN_TYPES).mapToLong(name -> 1L << name.length).reduce(0, (a, b) -> a | b);

  private final RowReader row = new RowReader();
  private long firstSeq;
  private long lastSeq;
  private long seq;

  /** Opens the bytes that {@link EventBatch#write} gives. */
  public EventReader open(byte[] source, int offset, int length) {
    ByteReader in = new ByteReader(source, offset, length);
    long first = in.varint();
    return begin(first, in.count(), in);
  }

  /** Opens events without a header, the first of which is relative to {@link EventCodec#ORIGIN}. */
  public EventReader open(long first, int count, byte[] source, int offset, int length) {
    return begin(first, count, new ByteReader(source, offset, length));
  }

  private EventReader begin(long first, int count, ByteReader in) {
    EventBatch.requireNumbers(first, count);
    firstSeq = first;
    lastSeq = first + count - 1;
    seq = first - 1;
    row.open(in, EventCodec.ORIGIN);
    return this;
  }

  /**
   * Moves to the next event, if there is one.
   *
   * @throws MalformedException where {@link EventCodec#read} does
   */
  public boolean next() {
    if (seq == lastSeq) {
      return false;
    }
    seq++;
    RowReader event = row;
    EventCodec.requireKnown(seq, event.nextHead());
    event.next();
    if (!Event.isPossible(event.timeMs, event.latE7, event.lonE7)
        || event.value < 0
        || event.value > Event.MAX_TIME_MS
        || ((event.head & EventCodec.HAS_TEXT) != 0 && hasDoubtfulTexts())) {
      EventCodec.requireSound(toEvent());
    }
    return true;
  }

  private boolean hasDoubtfulTexts() {
    int labelBytes = row.bytes[row.textStart];
    return row.position - row.textStart > Event.MAX_TEXT_CHARS
        || labelBytes < 0
        || ((BUILT_IN_LENGTHS >>> labelBytes & 1) != 0 && isOtherWithBuiltInName());
  }

  private boolean isOtherWithBuiltInName() {
    int from = row.textStart + 1;
    int to = from + row.bytes[row.textStart];
    for (byte[] name : BUILT_IN_TYPES) {
      if (type() == EventType.OTHER && Arrays.equals(name, 0, name.length, row.bytes, from, to)) {
        return true;
      }
    }
    return false;
  }

  public long firstSeq() {
    return firstSeq;
  }

  public long lastSeq() {
    return lastSeq;
  }

  /** Where the bytes after the present event begin. */
  public int position() {
    return row.position;
  }

  public long seq() {
    return seq;
  }

  public long timeMs() {
    return row.timeMs;
  }

  public EventType type() {
    return EventCodec.typeOf(row.head);
  }

  public int latE7() {
    return row.latE7;
  }

  public int lonE7() {
    return row.lonE7;
  }

  public long value() {
    return row.value;
  }

  /** As {@link EventView#isRoutine}. */
  boolean isRoutine() {
    return (row.latE7 | row.lonE7) != 0 && count(EventType.BLIND) + count(EventType.OFF) == 0;
  }

  /** Its other fields come last. With none, its last byte is their length, and no JSON ends so. */
  boolean mayHaveExtra() {
    return (row.head & EventCodec.HAS_TEXT) * row.bytes[row.position - 1] != 0;
  }

  /** 1 if it has that type, and otherwise 0. */
  int count(EventType type) {
    return (((row.head & EventCodec.TYPE_MASK) ^ type.ordinal()) - 1) >>> 31;
  }

  /** Its label for 0, its site for 1 and its other fields for 2. */
  String text(int index) {
    if ((row.head & EventCodec.HAS_TEXT) == 0) {
      return "";
    }
    ByteReader texts = new ByteReader(row.bytes, row.textStart, position() - row.textStart);
    for (int skipped = 0; skipped < index; skipped++) {
      texts.skipBlob();
    }
    int length = texts.count();
    // Other fields seldom repeat, and would drive the names out of the cache.
    return index == 2
        ? new String(row.bytes, texts.position(), length, StandardCharsets.UTF_8)
        : TextCache.of(row.bytes, texts.position(), length);
  }

  int head() {
    return row.head;
  }

  byte[] bytes() {
    return row.bytes;
  }

  /** Where the bytes begin that do not depend on the event before. */
  int valueStart() {
    return row.valueStart;
  }

  public Event toEvent() {
    if ((row.head & EventCodec.HAS_TEXT) == 0) {
      return new Event(seq, row.timeMs, type(), row.latE7, row.lonE7, row.value, "", "", "");
    }
    ByteReader texts = new ByteReader(row.bytes, row.textStart, position() - row.textStart);
    return new Event(
        seq,
        row.timeMs,
        type(),
        row.latE7,
        row.lonE7,
        row.value,
        texts.text(),
        texts.text(),
        texts.text());
  }

  /**
   * Whether its bytes are those that {@link EventCodec#write} gives. Others can mean the same, and
   * a digest covers the meaning.
   */
  boolean isCanonical() {
    return row.shortestNumbers && ((row.head & EventCodec.HAS_TEXT) == 0 || hasCanonicalTexts());
  }

  private boolean hasCanonicalTexts() {
    int end = position();
    int highBits = 0;
    for (int at = row.textStart; at < end; at++) {
      highBits |= row.bytes[at];
    }
    if (highBits >= 0) {
      return end - row.textStart > 3;
    }
    Event event = toEvent();
    ByteWriter texts = new ByteWriter().text(event.label()).text(event.site()).text(event.extra());
    return Arrays.equals(texts.array(), 0, texts.size(), row.bytes, row.textStart, end);
  }
}
