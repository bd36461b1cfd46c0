package jigsaw.core.spec;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * When a place is in force: the whole windows in {@code [fromMs, toMs)}.
 *
 * @param changeNumber the {@link Mission#changeNumber} that added it
 */
public record Span(int changeNumber, long fromMs, long toMs) {
  public static final Span ALWAYS = new Span(0, 0, Mission.NO_END);

  public boolean holds(long timeMs) {
    return fromMs <= timeMs && timeMs < toMs;
  }

  /** Whether no change has ended it. */
  public boolean open() {
    return toMs == Mission.NO_END;
  }

  void write(ByteWriter out) {
    out.bool(!equals(ALWAYS));
    if (!equals(ALWAYS)) {
      out.varint(changeNumber).varint(fromMs).varint(toMs);
    }
  }

  /** Reads what follows its first byte. */
  static Span read(int first, ByteReader in) {
    return first != 0 ? new Span(in.index(), in.varint(), in.varint()) : ALWAYS;
  }
}
