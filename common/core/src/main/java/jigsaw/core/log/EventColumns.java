package jigsaw.core.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.bytes.PackedNumbers;

/**
 * Turns a run of events in {@link EventCodec} form into columns of half the size, and back. An
 * event's <i>shape</i> is its first byte and its texts, which are listed once. The columns hold the
 * shapes, the changes in time, latitude and longitude, and the values.
 */
public final class EventColumns {
  /** The longest run. */
  public static final int MOST_EVENTS = 2048;

  /** Bounds the search in a run whose texts all differ. */
  private static final int SHAPES_SEARCHED = 16;

  private final long[] shapeIds = new long[MOST_EVENTS];
  private final long[][] changes = new long[3][MOST_EVENTS];
  private final long[] values = new long[MOST_EVENTS];
  private final List<Shape> shapes = new ArrayList<>();

  /** By first byte, the shape that it last had. */
  private final int[] latestShapes = new int[2 * EventCodec.HAS_TEXT];

  @SuppressWarnings("ArrayRecordComponent") // Never compared as a record.
  private record Shape(int head, byte[] texts) {
    boolean is(int otherHead, byte[] rows, int from, int to) {
      return head == otherHead && Arrays.equals(texts, 0, texts.length, rows, from, to);
    }
  }

  /** Packs sound rows. */
  public void pack(byte[] rows, int length, ByteWriter out) {
    shapes.clear();
    Arrays.fill(latestShapes, -1);
    ByteReader in = new ByteReader(rows, 0, length);
    int count = 0;
    int valueCount = 0;
    for (; in.remaining() > 0; count++) {
      int head = in.u8();
      for (long[] column : changes) {
        column[count] = in.signed();
      }
      if ((head & EventCodec.HAS_VALUE) != 0) {
        values[valueCount++] = in.varint();
      }
      int textsFrom = in.position();
      EventCodec.skipTexts(head, in);
      shapeIds[count] = shapeOf(head, rows, textsFrom, in.position());
    }
    out.varint(count).list(shapes, (shape, to) -> to.u8(shape.head).blob(shape.texts));
    PackedNumbers.write(shapeIds, 0, count, out);
    for (long[] column : changes) {
      // The first change is from nothing, and would widen its whole group.
      PackedNumbers.write(column, 1, count, out.signed(column[0]));
    }
    PackedNumbers.write(values, 0, valueCount, out);
  }

  /** Gives back the rows, or throws {@link MalformedException}. */
  public ByteReader unpack(ByteReader in) {
    int count = in.index(MOST_EVENTS + 1);
    List<Shape> listed = in.list(from -> new Shape(from.u8(), from.blob()));
    PackedNumbers.read(shapeIds, 0, count, in);
    int valueCount = 0;
    for (int i = 0; i < count; i++) {
      if (shapeIds[i] < 0 || shapeIds[i] >= listed.size()) {
        throw new MalformedException("a packed event has the unknown shape " + shapeIds[i]);
      }
      valueCount += (listed.get((int) shapeIds[i]).head & EventCodec.HAS_VALUE) != 0 ? 1 : 0;
    }
    for (long[] column : changes) {
      column[0] = in.signed();
      PackedNumbers.read(column, 1, count, in);
    }
    PackedNumbers.read(values, 0, valueCount, in);
    ByteWriter rows = new ByteWriter(10 * count);
    for (int i = 0, value = 0; i < count; i++) {
      Shape shape = listed.get((int) shapeIds[i]);
      rows.u8(shape.head).signed(changes[0][i]).signed(changes[1][i]).signed(changes[2][i]);
      if ((shape.head & EventCodec.HAS_VALUE) != 0) {
        rows.varint(values[value++]);
      }
      rows.raw(shape.texts);
    }
    return new ByteReader(rows.array(), 0, rows.size());
  }

  private int shapeOf(int head, byte[] rows, int textsFrom, int textsTo) {
    int id = latestShapes[head];
    if (id < 0 || (textsTo > textsFrom && !shapes.get(id).is(head, rows, textsFrom, textsTo))) {
      id = findOrAdd(head, rows, textsFrom, textsTo);
      latestShapes[head] = id;
    }
    return id;
  }

  private int findOrAdd(int head, byte[] rows, int textsFrom, int textsTo) {
    for (int id = shapes.size() - 1; id >= Math.max(0, shapes.size() - SHAPES_SEARCHED); id--) {
      if (shapes.get(id).is(head, rows, textsFrom, textsTo)) {
        return id;
      }
    }
    shapes.add(new Shape(head, Arrays.copyOfRange(rows, textsFrom, textsTo)));
    return shapes.size() - 1;
  }
}
