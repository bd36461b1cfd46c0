package jigsaw.api.configuration;

import java.util.Optional;
import jigsaw.core.bytes.Release;

/**
 * The {@linkplain Release format} in which the cluster was made, or at which it has been finalized
 * since.
 */
public final class FormatSetting {
  static final String NAME = "format";

  private FormatSetting() {}

  public static int of(Configuration configuration) {
    String value = configuration.settings().get(NAME);
    return value == null ? Release.BASE_FORMAT : Integer.parseInt(value);
  }

  public static Configuration with(Configuration configuration, int format) {
    return format == Release.BASE_FORMAT
        ? configuration.withoutSetting(NAME)
        : configuration.withSetting(NAME, Integer.toString(format));
  }

  /** A new cluster has no earlier release to go back to, so nothing in it waits for finalizing. */
  public static Configuration forNewCluster(Configuration first) {
    return with(first, Release.current().newestFormat());
  }

  /**
   * Why this program cannot be a node of a cluster with that format, for a person; or empty if it
   * can.
   */
  public static Optional<String> misfit(int format) {
    Release release = Release.current();
    return format <= release.newestFormat()
        ? Optional.empty()
        : Optional.of(
            "the cluster has been finalized at format %d, and release %s has only %d. Run the other nodes' release"
                .formatted(format, release.name(), release.newestFormat()));
  }
}
