package jigsaw.summary.late;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * How far one agent's late emissions are stored from their own times, since a store goes by stamps.
 */
public final class LateEmissions {
  private long mostLateMs;
  private long latestMs = -1;

  void add(long ownMs, long stampMs) {
    mostLateMs = Math.max(mostLateMs, stampMs - ownMs);
    latestMs = Math.max(latestMs, ownMs);
  }

  public void addAll(LateEmissions other) {
    mostLateMs = Math.max(mostLateMs, other.mostLateMs);
    latestMs = Math.max(latestMs, other.latestMs);
  }

  /** Every emission of {@code [fromMs, toMs)} is stamped before this. */
  long stampedBeforeMs(long fromMs, long toMs) {
    return fromMs > latestMs ? toMs : Math.max(toMs, Math.min(toMs, latestMs + 1) + mostLateMs);
  }

  public void write(ByteWriter out) {
    out.varint(mostLateMs).signed(latestMs);
  }

  public void restore(ByteReader in) {
    mostLateMs = in.varint();
    latestMs = in.signed();
  }
}
