package jigsaw.agent;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The span of all {@link Waiting.Inherited} lines, by the system clock, and the start of the run
 * that found them. They are judged together, though they may fill many pages.
 */
record Inheritance(long firstMs, long lastMs, Waiting.Started heir) {
  /** Null if that run has no such lines before it, or is not the first to find them. */
  static @Nullable Inheritance of(ByteReader waiting, Waiting.Started run) {
    long firstMs = Long.MAX_VALUE;
    long lastMs = Long.MIN_VALUE;
    while (waiting.remaining() > 0) {
      Waiting next = Waiting.read(waiting);
      if (next instanceof Waiting.Inherited(Line line)) {
        firstMs = Math.min(firstMs, line.timeMs());
        lastMs = Math.max(lastMs, line.timeMs());
      } else if (next instanceof Waiting.Started) {
        return null;
      }
    }
    return firstMs > lastMs ? null : new Inheritance(firstMs, lastMs, run);
  }

  void write(ByteWriter out) {
    out.signed(firstMs).signed(lastMs).raw(heir.encode());
  }

  static Inheritance read(ByteReader in) {
    return new Inheritance(in.signed(), in.signed(), (Waiting.Started) Waiting.read(in));
  }
}
