package jigsaw.control.placement;

import jigsaw.api.configuration.Configuration;
import jigsaw.core.spec.Mission;
import jigsaw.wire.HistoryStamp;

/**
 * What others have shown that they know of the cluster, and it may not.
 *
 * @param stamp the latest that an agent or an operator's folder has shown
 */
public record LaterState(HistoryStamp stamp) {
  public static final LaterState NONE = new LaterState(HistoryStamp.NONE);

  /** That of the first configuration, which no order made. */
  private static final long NO_ORDER = 1;

  public static LaterState ofProgressToken(HistoryStamp progressToken) {
    return new LaterState(
        new HistoryStamp(progressToken.history(), NO_ORDER, progressToken.second(), 0));
  }

  /** The part that the configuration neither holds nor has raised a doubt for. */
  public LaterState beyond(Configuration current) {
    return Restores.accountsFor(current, stamp) ? NONE : this;
  }

  public boolean isLackedBy(Configuration current) {
    return !equals(NONE) && !beyond(current).equals(NONE);
  }

  public LaterState and(LaterState other) {
    return new LaterState(stamp.orLater(other.stamp));
  }

  /** A time before which the cluster had not yet gone back, or {@link Mission#NO_END}. */
  long momentMs() {
    return equals(NONE) ? Mission.NO_END : stamp.givenMs();
  }

  String describe() {
    if (stamp.revision() == NO_ORDER) {
      return "an agent knows that it was deciding at a time of which it has no record";
    }
    return "an agent or an operator knows of order #%d, which it lacks".formatted(stamp.revision());
  }
}
