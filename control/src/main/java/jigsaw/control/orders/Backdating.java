package jigsaw.control.orders;

import java.time.Instant;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.placement.Restores;

/** Says how far back a permit, a stand-down or a resume may be dated. */
final class Backdating {
  private Backdating() {}

  /** The present; or, while orders may have been lost, the time since when. */
  static long earliestMs(Configuration current, long nowMs) {
    return Math.min(nowMs, Restores.doubtSinceMs(current).orElse(nowMs));
  }

  /** For an order from a time before {@link #earliestMs}. {@code what} cannot reach back. */
  static RefusedChangeException refusal(String what, long fromMs, Configuration current) {
    return new RefusedChangeException(
        "%s has passed, and %s cannot reach back%s"
            .formatted(
                Instant.ofEpochMilli(fromMs),
                what,
                Restores.doubtSinceMs(current).stream()
                    .mapToObj(
                        sinceMs ->
                            " beyond %s, since when orders may be lost"
                                .formatted(Instant.ofEpochMilli(sinceMs)))
                    .findAny()
                    .orElse(". Give a later time, or none")));
  }
}
