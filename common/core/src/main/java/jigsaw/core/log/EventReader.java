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
  private static final byte[] NO_BYTES = {};
  private static final byte[][] BUILT_IN_TYPES =
      Event.BUILT_IN_TYPES.stream()
          .map(name -> name.getBytes(StandardCharsets.UTF_8))
          .toArray(byte[][]::new);

  private byte[] bytes = NO_BYTES;
  private ByteReader in = new ByteReader(NO_BYTES);
  private long firstSeq;
  private long lastSeq;

  private long seq;
  private int head;
  private long timeMs;
  private int latE7;
  private int lonE7;
  private long value;
  private int start;
  private int valueStart;
  private int textStart;
  private boolean shortestNumbers;

  /** Opens the bytes that {@link EventBatch#write} gives. */
  public EventReader open(byte[] source, int offset, int length) {
    bytes = source;
    in = new ByteReader(source, offset, length);
    long first = in.varint();
    return begin(first, in.count());
  }

  /** Opens events without a header, the first of which is relative to {@link EventCodec#ORIGIN}. */
  public EventReader open(long first, int count, byte[] source, int offset, int length) {
    bytes = source;
    in = new ByteReader(source, offset, length);
    return begin(first, count);
  }

  private EventReader begin(long first, int count) {
    EventBatch.requireNumbers(first, count);
    firstSeq = first;
    lastSeq = first + count - 1;
    seq = first - 1;
    timeMs = 0;
    latE7 = 0;
    lonE7 = 0;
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
    ByteReader from = in;
    seq++;
    start = from.position();
    head = EventCodec.readHead(seq, from);
    long later = from.signed();
    long north = from.signed();
    long east = from.signed();
    valueStart = from.position();
    long lat = latE7 + north;
    long lon = lonE7 + east;
    timeMs += later;
    latE7 = (int) lat;
    lonE7 = (int) lon;
    int shortest = 1 + signedSize(later) + signedSize(north) + signedSize(east);
    boolean doubtful = !Event.isPossible(timeMs, latE7, lonE7);
    value = 0;
    if ((head & EventCodec.HAS_VALUE) != 0) {
      value = from.varint();
      shortest += value == 0 ? 0 : size(value);
      doubtful |= value < 0 || value > Event.MAX_TIME_MS;
    }
    textStart = from.position();
    shortestNumbers = textStart - start == shortest && lat == latE7 && lon == lonE7;
    if ((head & EventCodec.HAS_TEXT) != 0) {
      doubtful |= skipTexts(from);
    }
    if (doubtful) {
      EventCodec.requireSound(toEvent());
    }
    return true;
  }

  /** Returns whether the texts could have a defect. */
  private boolean skipTexts(ByteReader from) {
    from.skipBlob();
    int labelEnd = from.position();
    from.skipBlob();
    from.skipBlob();
    if (from.position() - textStart > Event.MAX_TEXT_CHARS || bytes[textStart] < 0) {
      return true;
    }
    for (byte[] name : BUILT_IN_TYPES) {
      if (name.length == bytes[textStart]
          && type() == EventType.OTHER
          && Arrays.equals(name, 0, name.length, bytes, textStart + 1, labelEnd)) {
        return true;
      }
    }
    return false;
  }

  private static int signedSize(long number) {
    return size((number << 1) ^ (number >> 63));
  }

  private static int size(long varint) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(varint | 1)) / 7;
  }

  public long firstSeq() {
    return firstSeq;
  }

  public long lastSeq() {
    return lastSeq;
  }

  /** Where the bytes after the present event begin. */
  public int position() {
    return in.position();
  }

  public long seq() {
    return seq;
  }

  public long timeMs() {
    return timeMs;
  }

  public EventType type() {
    return EventCodec.typeOf(head);
  }

  public int latE7() {
    return latE7;
  }

  public int lonE7() {
    return lonE7;
  }

  public long value() {
    return value;
  }

  /** As {@link EventView#isRoutine}. */
  boolean isRoutine() {
    return (latE7 | lonE7) != 0 && count(EventType.BLIND) + count(EventType.OFF) == 0;
  }

  /** 1 if it has that type, and otherwise 0. */
  int count(EventType type) {
    return (((head & EventCodec.TYPE_MASK) ^ type.ordinal()) - 1) >>> 31;
  }

  /** Its label for 0, and its site for 1. */
  String text(int index) {
    if ((head & EventCodec.HAS_TEXT) == 0) {
      return "";
    }
    ByteReader texts = new ByteReader(bytes, textStart, position() - textStart);
    for (int skipped = 0; skipped < index; skipped++) {
      texts.skipBlob();
    }
    int length = texts.count();
    return TextCache.of(bytes, texts.position(), length);
  }

  int head() {
    return head;
  }

  byte[] bytes() {
    return bytes;
  }

  /** Where the bytes begin that do not depend on the event before. */
  int valueStart() {
    return valueStart;
  }

  public Event toEvent() {
    if ((head & EventCodec.HAS_TEXT) == 0) {
      return new Event(seq, timeMs, type(), latE7, lonE7, value, "", "", "");
    }
    ByteReader texts = new ByteReader(bytes, textStart, position() - textStart);
    return new Event(
        seq, timeMs, type(), latE7, lonE7, value, texts.text(), texts.text(), texts.text());
  }

  /**
   * Whether its bytes are those that {@link EventCodec#write} gives. Others can mean the same, and
   * a digest covers the meaning.
   */
  boolean isCanonical() {
    return shortestNumbers && ((head & EventCodec.HAS_TEXT) == 0 || hasCanonicalTexts());
  }

  private boolean hasCanonicalTexts() {
    int end = position();
    int highBits = 0;
    for (int at = textStart; at < end; at++) {
      highBits |= bytes[at];
    }
    if (highBits >= 0) {
      return end - textStart > 3;
    }
    Event event = toEvent();
    ByteWriter texts = new ByteWriter().text(event.label()).text(event.site()).text(event.extra());
    return Arrays.equals(texts.array(), 0, texts.size(), bytes, textStart, end);
  }
}
