package jigsaw.core.decide;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * Which routine work to do now.
 *
 * @param settlesLatest if not, a place that has only the latest ended window to settle waits
 * @param announces if not, the Unknowns that are due are put off by a second, unless the mission is
 *     over
 */
public record TaskScope(boolean settlesLatest, boolean announces) {
  public static final TaskScope ALL = new TaskScope(true, true);

  public void write(ByteWriter out) {
    out.bool(settlesLatest).bool(announces);
  }

  public static TaskScope read(ByteReader in) {
    return new TaskScope(in.bool(), in.bool());
  }
}
