package jigsaw.cli;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.function.Consumer;
import jigsaw.files.Times;
import jigsaw.files.TraceLine;

/** Tells a waiting user how far through a trace a command is. A short run prints nothing. */
final class Progress implements Consumer<TraceLine> {
  private static final long INTERVAL_NANOS = 5_000_000_000L;
  private static final int LINES_PER_LOOK = 1 << 16;

  private final PrintWriter err;
  private long lines;
  private long lastNanos = System.nanoTime();

  Progress(PrintWriter err) {
    this.err = err;
  }

  @Override
  public void accept(TraceLine line) {
    if (++lines % LINES_PER_LOOK == 0 && System.nanoTime() - lastNanos >= INTERVAL_NANOS) {
      lastNanos = System.nanoTime();
      err.printf(Locale.ROOT, "%,d lines, through %s%n", lines, Times.format(line.timeMs()));
    }
  }
}
