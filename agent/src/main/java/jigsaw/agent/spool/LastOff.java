package jigsaw.agent.spool;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * The robot's latest {@code off}, which may not be in the log yet.
 *
 * @param coversMs the agent can tell that the robot did nothing from {@code atMs} until then
 * @param lasts whether no event is known to have followed it
 */
public record LastOff(long atMs, long untilMs, long coversMs, boolean lasts) {
  public static final LastOff NONE = new LastOff(0, 0, 0, false);

  public static LastOff begun(long atMs, long untilMs) {
    return new LastOff(atMs, untilMs, Long.MAX_VALUE, true);
  }

  void write(ByteWriter out) {
    out.varint(atMs).varint(untilMs).int64(coversMs).bool(lasts);
  }

  static LastOff read(ByteReader in) {
    return new LastOff(in.varint(), in.varint(), in.int64(), in.bool());
  }
}
