package jigsaw.wire.agent;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * How much an agent may send on one link. Each number is a running total, from the link's start, of
 * the lengths of the {@link FromAgent.Events} and {@link FromAgent.Markers} frames of that lane. An
 * agent may begin a frame while its total is below the limit, so it overshoots by at most one
 * frame. A lower number than an earlier one takes nothing back.
 */
public record Credit(long liveBytes, long replayBytes) {
  public long limit(Lane lane) {
    return lane == Lane.LIVE ? liveBytes : replayBytes;
  }

  void write(ByteWriter out) {
    out.varint(liveBytes).varint(replayBytes);
  }

  static Credit read(ByteReader in) {
    return new Credit(in.varint(), in.varint());
  }
}
