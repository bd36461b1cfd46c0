package jigsaw.swarm.bench.machine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import jigsaw.swarm.play.SharedClock;

/**
 * A machine's clock that the benchmark can set wrong, from outside the process, by writing the file
 * that the system property {@link #PROPERTY} names.
 */
public final class FaultyClock implements LongSupplier {
  public static final String PROPERTY = "jigsaw.clockFaults";

  private static final long LOOK_EVERY_MS = 50;

  private volatile long aheadMs;

  private FaultyClock() {}

  /** The machine's own clock, unless the benchmark has asked for clock faults or for its own. */
  public static LongSupplier ifAskedFor() {
    String file = System.getProperty(PROPERTY);
    if (file == null) {
      return System.getProperty(SharedClock.PROPERTY) == null
          ? System::currentTimeMillis
          : SharedClock::nowMs;
    }
    FaultyClock clock = new FaultyClock();
    Future<?> _ =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
            .scheduleAtFixedRate(
                () -> clock.follow(Path.of(file)), 0, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    return clock;
  }

  public static void set(Path file, long aheadMs) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    Files.writeString(draft, Long.toString(aheadMs));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public long getAsLong() {
    return System.currentTimeMillis() + aheadMs;
  }

  private void follow(Path file) {
    try {
      aheadMs = Long.parseLong(Files.readString(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
