package jigsaw.agent.spool;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;

/**
 * The robot's latest {@code off}, which may not be in the log yet.
 *
 * @param coversMs the agent can tell that the robot did nothing from {@code atMs} until then
 * @param lasts whether no event is known to have followed it
 */
public record LastOff(long atMs, long untilMs, long coversMs, boolean lasts, int latE7, int lonE7) {
  public static final LastOff NONE = new LastOff(0, 0, 0, false, 0, 0);

  public static LastOff begun(long atMs, Event off) {
    return new LastOff(atMs, off.value(), Long.MAX_VALUE, true, off.latE7(), off.lonE7());
  }

  public LastOff covering(long throughMs, boolean stillLasts) {
    return new LastOff(atMs, untilMs, throughMs, stillLasts, latE7, lonE7);
  }

  void write(ByteWriter out) {
    out.varint(atMs).varint(untilMs).int64(coversMs).bool(lasts).signed(latE7).signed(lonE7);
  }

  static LastOff read(ByteReader in) {
    return new LastOff(
        in.varint(), in.varint(), in.int64(), in.bool(), (int) in.signed(), (int) in.signed());
  }
}
