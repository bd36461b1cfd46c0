package jigsaw.decide.region.state;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * A point in a region's export.
 *
 * @param history names one leader's tenure. A shard that has lost entries gives their numbers out
 *     again, but never under the same history
 * @param number counts the shard's inputs, through all its histories
 */
public record ExportPosition(long history, long number) {
  public static final ExportPosition START = new ExportPosition(0, 0);

  /** Whether whoever has come this far is known to have passed the other. */
  public boolean includes(ExportPosition other) {
    return history == other.history && number >= other.number;
  }

  /** Where one is who was here, and has since had all up to the other. */
  public ExportPosition advancedTo(ExportPosition other) {
    return includes(other) ? this : other;
  }

  public void write(ByteWriter out) {
    out.int64(history).varint(number);
  }

  public static ExportPosition read(ByteReader in) {
    return new ExportPosition(in.int64(), in.varint());
  }
}
