package jigsaw.operator.access;

import java.util.Map;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.placement.Restores;

/**
 * Says which grants a region does not honour, because it has lost history. An order that ended one
 * may have been lost too, and nothing that survives need know of it.
 *
 * <p>A confirmation is a setting of that region alone, and leaves the grant's own time as it is. So
 * a removal that turns up later is still the later word, and wins.
 */
final class Suspension {
  static final Suspension NONE = new Suspension(Map.of());

  /** Followed by a name. It holds the history, and the time of the grant that was confirmed. */
  private static final String CONFIRMED = "access-confirmed ";

  private final Map<String, String> settings;
  private final long beforeMs;
  private final long history;

  Suspension(Map<String, String> settings) {
    this.settings = settings;
    beforeMs = Restores.accessSuspendedBeforeMs(settings);
    history = Restores.history(settings);
  }

  /** A grant of this time or later is not suspended. */
  long beforeMs() {
    return beforeMs;
  }

  boolean covers(String name, long grantedMs) {
    return grantedMs < beforeMs
        && !confirmationOf(grantedMs).equals(settings.get(CONFIRMED + name));
  }

  Configuration confirming(Configuration current, String name, long grantedMs) {
    return current.withSetting(CONFIRMED + name, confirmationOf(grantedMs));
  }

  private String confirmationOf(long grantedMs) {
    return history + " " + grantedMs;
  }
}
