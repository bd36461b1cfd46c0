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

  private static final byte[] NO_ROWS = {};
  private static final byte[] LATE = new ByteWriter().text(LateRecord.TYPE).toBytes();

  private final RowReader row = new RowReader();
  private final long[] shapeIds = new long[MOST_EVENTS];
  private final long[][] changes = new long[3][MOST_EVENTS];
  private final long[] values = new long[MOST_EVENTS];
  private final List<Shape> shapes = new ArrayList<>();

  /** By first byte, the shape that it last had. */
  private final int[] latestShapes = new int[2 * EventCodec.HAS_TEXT];

  private int added;
  private int addedValues;
  private long minTimeMs;
  private long maxTimeMs;

  @SuppressWarnings("ArrayRecordComponent") // Never compared as a record.
  private record Shape(int head, byte[] texts) {
    boolean isOf(RowReader row) {
      return head == row.head
          && Arrays.equals(texts, 0, texts.length, row.bytes, row.textStart, row.position);
    }

    /** The texts begin with the type's name. A length of several bytes could be any. */
    boolean mayBeLateRecord() {
      return texts.length > LATE.length
          && (texts[0] < 0 || Arrays.equals(texts, 0, LATE.length, LATE, 0, LATE.length));
    }
  }

  /** Begins another run. */
  public void clear() {
    shapes.clear();
    Arrays.fill(latestShapes, -1);
    row.open(new ByteReader(NO_ROWS), EventCodec.ORIGIN);
    added = 0;
    addedValues = 0;
    minTimeMs = Long.MAX_VALUE;
    maxTimeMs = 0;
  }

  /** Adds that many sound rows, the first of which is relative to {@link EventCodec#ORIGIN}. */
  public void add(ByteReader rows, int count) {
    long[] later = changes[0];
    long[] north = changes[1];
    long[] east = changes[2];
    long lastMs = row.timeMs;
    long lastLatE7 = row.latE7;
    long lastLonE7 = row.lonE7;
    RowReader event = row.open(rows, EventCodec.ORIGIN);
    for (int i = added; i < added + count; i++) {
      event.next();
      later[i] = event.timeMs - lastMs;
      north[i] = event.latE7 - lastLatE7;
      east[i] = event.lonE7 - lastLonE7;
      lastMs = event.timeMs;
      lastLatE7 = event.latE7;
      lastLonE7 = event.lonE7;
      minTimeMs = Math.min(minTimeMs, lastMs);
      maxTimeMs = Math.max(maxTimeMs, lastMs);

      values[addedValues] = event.value;
      addedValues += (event.head & EventCodec.HAS_VALUE) / EventCodec.HAS_VALUE;
      int id = latestShapes[event.head];
      boolean known = id >= 0 && (event.head < EventCodec.HAS_TEXT || shapes.get(id).isOf(event));
      shapeIds[i] = known ? id : findOrAddShape();
    }
    added += count;
  }

  public long minTimeMs() {
    return minTimeMs;
  }

  public long maxTimeMs() {
    return maxTimeMs;
  }

  /** False only if the run holds no {@link LateRecord}. It looks at each shape once. */
  public boolean mayHaveLateRecords() {
    return shapes.stream().anyMatch(Shape::mayBeLateRecord);
  }

  public void pack(ByteWriter out) {
    out.varint(added).list(shapes, (shape, to) -> to.u8(shape.head).blob(shape.texts));
    PackedNumbers.write(shapeIds, 0, added, out);
    for (long[] column : changes) {
      // The first change is from nothing, and would widen its whole group.
      PackedNumbers.write(column, 1, added, out.signed(column[0]));
    }
    PackedNumbers.write(values, 0, addedValues, out);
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

  private int findOrAddShape() {
    int oldest = Math.max(0, shapes.size() - SHAPES_SEARCHED);
    int id = shapes.size() - 1;
    while (id >= oldest && !shapes.get(id).isOf(row)) {
      id--;
    }
    if (id < oldest) {
      id = shapes.size();
      shapes.add(new Shape(row.head, Arrays.copyOfRange(row.bytes, row.textStart, row.position)));
    }
    latestShapes[row.head] = id;
    return id;
  }
}
