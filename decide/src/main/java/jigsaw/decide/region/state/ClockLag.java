package jigsaw.decide.region.state;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * How far another region's time is behind this one's, or if negative ahead.
 *
 * @param nowMs 0 unless the two times provably differ, and then the most that they can
 * @param leastMs the least since the two were last compared, or 0
 * @param mostMs the most since then, or 0
 */
public record ClockLag(long nowMs, long leastMs, long mostMs) {
  public static final ClockLag NONE = new ClockLag(0, 0, 0);

  public ClockLag {
    leastMs = Math.min(0, Math.min(leastMs, nowMs));
    mostMs = Math.max(0, Math.max(mostMs, nowMs));
  }

  /** One that covers this and a later one. */
  public ClockLag then(ClockLag later) {
    return new ClockLag(
        later.nowMs, Math.min(leastMs, later.leastMs), Math.max(mostMs, later.mostMs));
  }

  public ClockLag fromNow() {
    return new ClockLag(nowMs, 0, 0);
  }

  void write(ByteWriter out) {
    out.signed(nowMs).signed(leastMs).signed(mostMs);
  }

  static ClockLag read(ByteReader in) {
    return new ClockLag(in.signed(), in.signed(), in.signed());
  }
}
