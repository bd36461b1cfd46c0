package jigsaw.agent.spool;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * What is kept of a numbered line, to know it when it is sent again.
 *
 * @param content a hash of its number and of all that it says but its times
 * @param saidMs by the robot's system clock: its own time, or when it came
 */
public record SeenLine(long number, long content, long saidMs, boolean ownTime) {
  /** About as it is written. */
  static final int BYTES = 20;

  void write(ByteWriter out) {
    out.varint(number).int64(content).signed(saidMs).bool(ownTime);
  }

  static SeenLine read(ByteReader in) {
    return new SeenLine(in.varint(), in.int64(), in.signed(), in.bool());
  }
}
