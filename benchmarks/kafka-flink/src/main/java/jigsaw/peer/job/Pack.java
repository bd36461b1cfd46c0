package jigsaw.peer.job;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;

/**
 * The value of one Kafka record: events of one squad, each written as a change from the one before.
 * Packing spares Kafka and Flink their cost for each record.
 */
public final class Pack {
  private static final int VERSION = 1;
  private static final EventType[] TYPES = EventType.values();

  /** Takes a pack's events in order. */
  interface Visitor {
    void visit(int agent, long timeMs, EventType type, int latE7, int lonE7, long value);
  }

  private final ByteWriter out = new ByteWriter();
  private long lastMs;
  private long lastLatE7;
  private long lastLonE7;

  /**
   * Adds an event, whose meaning beyond its position is all in {@code value}: see {@link Rules}.
   */
  public void add(int agent, Event event, long value) {
    if (isEmpty()) {
      out.u8(VERSION);
    }
    out.varint(agent).signed(event.timeMs() - lastMs).choice(event.type());
    out.signed(event.latE7() - lastLatE7).signed(event.lonE7() - lastLonE7);
    if (hasValue(event.type())) {
      out.varint(value);
    }
    lastMs = event.timeMs();
    lastLatE7 = event.latE7();
    lastLonE7 = event.lonE7();
  }

  public boolean isEmpty() {
    return out.size() == 0;
  }

  public int size() {
    return out.size();
  }

  /** Returns the bytes, and leaves the pack empty. */
  public byte[] take() {
    byte[] bytes = out.toBytes();
    out.clear();
    lastMs = 0;
    lastLatE7 = 0;
    lastLonE7 = 0;
    return bytes;
  }

  static void read(byte[] bytes, Visitor visitor) {
    ByteReader in = new ByteReader(bytes);
    in.version(VERSION, "pack");
    long timeMs = 0;
    long latE7 = 0;
    long lonE7 = 0;
    while (in.remaining() > 0) {
      int agent = in.index();
      timeMs += in.signed();
      EventType type = in.choice(TYPES);
      latE7 += in.signed();
      lonE7 += in.signed();
      visitor.visit(
          agent, timeMs, type, (int) latE7, (int) lonE7, hasValue(type) ? in.varint() : 0);
    }
  }

  private static boolean hasValue(EventType type) {
    return type == EventType.EMIT || type == EventType.COLLECT;
  }
}
