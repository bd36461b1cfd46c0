package jigsaw.peer.job;

import java.nio.file.Path;
import java.util.Locale;

/** One mission's topics. A rehearsal comes first, so that no JVM meets the measured run cold. */
public enum Round {
  REHEARSAL,
  MEASURED;

  /** The rehearsal is a shorter workload that lies just before the measured one. */
  public static final long REHEARSAL_MS = 20_000;

  /** The rehearsal is cut off this long before the measured run. */
  public static final long PAUSE_MS = 4000;

  public String eventsTopic() {
    return name().toLowerCase(Locale.ROOT) + "-events";
  }

  public String violationsTopic() {
    return name().toLowerCase(Locale.ROOT) + "-violations";
  }

  public Path missionFile(Path folder) {
    return folder.resolve(name().toLowerCase(Locale.ROOT) + ".mission");
  }
}
