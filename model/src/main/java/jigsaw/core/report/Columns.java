package jigsaw.core.report;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/** The numbers that are alike from one item of a report to the next. One object serves one pass. */
public final class Columns {
  /** A column holds no negative number. */
  private static final long OFFSET_E7 = 1L << 31;

  public final Column timeMs = new Column();
  public final Column second = new Column();

  /** An agent or a squad. */
  public final Column source = new Column();

  public final Column seq = new Column();
  final Column lat = new Column();
  final Column lon = new Column();

  public void writePosition(int latE7, int lonE7, ByteWriter out) {
    lat.write(latE7 + OFFSET_E7, out);
    lon.write(lonE7 + OFFSET_E7, out);
  }

  public int readLat(ByteReader in) {
    return (int) (lat.read(in) - OFFSET_E7);
  }

  public int readLon(ByteReader in) {
    return (int) (lon.read(in) - OFFSET_E7);
  }
}
