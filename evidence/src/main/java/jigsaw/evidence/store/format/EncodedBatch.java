package jigsaw.evidence.store.format;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventReader;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;

/**
 * A reusable view of consecutive events of one agent, or of one marker, as the bytes that the agent
 * sent. Only the numbers at their head are read. The journal and replication both carry batches in
 * this form, as <i>records</i>: the agent with a marker flag, a length, and the bytes.
 */
public final class EncodedBatch {
  private static final byte[] NO_BYTES = {};

  private int agent;
  private boolean isMarker;
  private long first;
  private int count;
  private byte[] bytes = NO_BYTES;
  private int offset;
  private int length;

  public static EncodedBatch of(EventBatch batch) {
    ByteWriter out = new ByteWriter(32 + 10 * batch.events().size());
    batch.write(out);
    return new EncodedBatch().wrap(batch.agent(), false, out.array(), 0, out.size());
  }

  public static EncodedBatch of(Marker marker) {
    ByteWriter out = new ByteWriter(128);
    marker.write(out);
    return new EncodedBatch().wrap(marker.agent(), true, out.array(), 0, out.size());
  }

  /** Views what {@link EventBatch#write} or {@link Marker#write} gave. */
  public EncodedBatch wrap(int ofAgent, boolean marker, byte[] source, int from, int size) {
    return wrap(ofAgent, marker, source, new ByteReader(source, from, size), size);
  }

  /**
   * Views the record at which the reader stands in {@code source}, and moves the reader past it.
   */
  public EncodedBatch readRecord(byte[] source, ByteReader in) {
    int head = in.index();
    return wrap(head >> 1, (head & 1) != 0, source, in, in.count());
  }

  private EncodedBatch wrap(int ofAgent, boolean marker, byte[] source, ByteReader in, int size) {
    agent = ofAgent;
    isMarker = marker;
    bytes = source;
    offset = in.position();
    length = size;
    first = in.varint();
    count = marker ? 1 : in.index(size);
    if (first < 0 || count == 0 || last() < first) {
      throw new MalformedException("a batch of " + count + " entries starts at " + first);
    }
    in.skip(offset + size - in.position());
    return this;
  }

  /** Reads a record into bytes of its own, and checks all of them. */
  public static EncodedBatch read(ByteReader in) {
    int head = in.index();
    byte[] own = in.blob();
    EncodedBatch view = new EncodedBatch().wrap(head >> 1, (head & 1) != 0, own, 0, own.length);
    return view.slice(view.first, view.last());
  }

  /** The entries with these numbers, which must lie within it, in bytes of their own. */
  public EncodedBatch slice(long from, long through) {
    return isMarker ? of(marker()) : of(events().slice(from, through));
  }

  /** The same for each range. */
  public List<EncodedBatch> only(RangeSet numbers) {
    return IntStream.range(0, numbers.rangeCount())
        .mapToObj(i -> slice(numbers.first(i), numbers.last(i)))
        .toList();
  }

  public boolean hasSameBytesAs(EncodedBatch other) {
    return Arrays.equals(
        bytes, offset, offset + length, other.bytes, other.offset, other.offset + other.length);
  }

  public RangeSet numbers() {
    return RangeSet.of(first, last());
  }

  public void writeRecord(ByteWriter out) {
    out.varint((long) agent << 1 | (isMarker ? 1 : 0)).varint(length).raw(bytes, offset, length);
  }

  public int agent() {
    return agent;
  }

  public boolean isMarker() {
    return isMarker;
  }

  /** The first event's number, or the marker's window. */
  public long first() {
    return first;
  }

  public long last() {
    return first + count - 1;
  }

  public int count() {
    return count;
  }

  public byte[] bytes() {
    return bytes;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  /** Stands before the first event. */
  ByteReader rows() {
    ByteReader in = new ByteReader(bytes, offset, length);
    in.varint();
    in.varint();
    return in;
  }

  /** Checks the events and copies them. They are decoded only if need be. */
  public EventBatch events() {
    EventReader reader = new EventReader().open(bytes, offset, length);
    int from = reader.position();
    while (reader.next()) {}
    byte[] rows = Arrays.copyOfRange(bytes, from, reader.position());
    return EventBatch.ofEncoded(agent, first, count, rows);
  }

  /** Decodes the marker. */
  public Marker marker() {
    return Marker.read(agent, new ByteReader(bytes, offset, length));
  }

  public LogKind log() {
    return isMarker ? LogKind.MARKERS : LogKind.EVENTS;
  }
}
