package jigsaw.core.bytes;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What a running program can read, and what it may write. One number, the <i>format</i>, stands for
 * the forms of all that nodes store and tell each other.
 *
 * <p>A process has one, so that no encoder needs it passed in. Any thread may call it.
 */
public final class Release {
  public static final String NAME = "0.7.0";

  /** The format of data that names none. Release 0.6.0 wrote it. */
  public static final int BASE_FORMAT = 2;

  /**
   * That of the last release, to which a cluster can go back until it is finalized. Older data is
   * read, but all that is added to it has at least this format.
   */
  public static final int OLDEST_WRITTEN_FORMAT = 3;

  private static final Release OF_PROCESS =
      new Release(
          NAME,
          Arrays.stream(FormatChange.values())
              .mapToInt(FormatChange::format)
              .reduce(OLDEST_WRITTEN_FORMAT, Math::max));
  private static final ScopedValue<Release> SIMULATED = ScopedValue.newInstance();

  private final String name;
  private final int newestFormat;
  private final AtomicInteger formatInUse = new AtomicInteger(OLDEST_WRITTEN_FORMAT);

  public Release(String name, int newestFormat) {
    this.name = name;
    this.newestFormat = newestFormat;
  }

  public static Release current() {
    return SIMULATED.orElse(OF_PROCESS);
  }

  /**
   * Makes this one current for the task, so that one process can simulate programs of several
   * releases.
   */
  public void run(Runnable task) {
    ScopedValue.where(SIMULATED, this).run(task);
  }

  public String name() {
    return name;
  }

  /** It reads this one and all before. */
  public int newestFormat() {
    return newestFormat;
  }

  /** The one that it writes. */
  public int formatInUse() {
    return formatInUse.get();
  }

  /** Writes that format from now on, unless it writes a later one already. */
  public void use(int format) {
    if (format > newestFormat) {
      throw new IllegalArgumentException("release " + name + " has no format " + format);
    }
    formatInUse.accumulateAndGet(format, Math::max);
  }
}
