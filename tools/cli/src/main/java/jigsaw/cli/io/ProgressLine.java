package jigsaw.cli.io;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import jigsaw.files.text.Times;
import jigsaw.files.trace.TraceLine;

/** Tells a waiting user how far through a trace a command is. A short run prints nothing. */
public final class ProgressLine implements Consumer<TraceLine>, LongConsumer {
  private static final long INTERVAL_NANOS = 5_000_000_000L;
  private static final int LINES_PER_LOOK = 1 << 16;

  private final PrintWriter err;
  private final String what;
  private long lines;
  private long lastNanos = System.nanoTime();

  public ProgressLine(PrintWriter err) {
    this(err, "lines");
  }

  public ProgressLine(PrintWriter err, String what) {
    this.what = what;
    this.err = err;
  }

  @Override
  public void accept(TraceLine line) {
    accept(line.timeMs());
  }

  @Override
  public void accept(long timeMs) {
    if (++lines % LINES_PER_LOOK == 0 && System.nanoTime() - lastNanos >= INTERVAL_NANOS) {
      lastNanos = System.nanoTime();
      err.printf(Locale.ROOT, "%,d %s, through %s%n", lines, what, Times.format(timeMs));
    }
  }
}
