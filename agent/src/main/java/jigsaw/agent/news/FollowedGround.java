package jigsaw.agent.news;

import jigsaw.core.geo.Geo;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.RangeLimit;
import jigsaw.wire.agent.FromAgent;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the ground whose news an agent follows. Each request costs the node a search, so it asks
 * for more than it needs, and again only when it may be about to leave that.
 */
final class FollowedGround {
  /** It hears at once of the places that it could reach in so many seconds. */
  private static final int NEAR_SECONDS = 12;

  /** It asks again this long before it could leave them. It looks at least every two seconds. */
  private static final int MARGIN_SECONDS = 3;

  /** It hears in time of those that it could reach in so many more, in case it is jammed. */
  private static final int FAR_SECONDS = 30;

  private static final int LEAST_NEAR_M = 50;
  private static final int WHOLE_EARTH_M = 21_000_000;

  private @Nullable Event fix;
  private FromAgent.Follow asked = FromAgent.Follow.NOTHING;

  void note(Event event) {
    if (event.hasFix() && (fix == null || event.timeMs() >= fix.timeMs())) {
      fix = event;
    }
  }

  /** What to ask for now. It is the same object as before, unless that will not do. */
  FromAgent.Follow request(int edition, boolean prompt, AgentSpec row, long nowMs) {
    Event at = fix != null ? fix : homeOf(row);
    boolean parked =
        at.type() == EventType.OFF && (at.value() == Event.NO_UNTIL || nowMs < at.value());
    double speedMps = row.maxSpeedMps();
    double unseenM =
        fix == null
            ? WHOLE_EARTH_M
            : parked ? 0 : speedMps * Math.max(0, nowMs - at.timeMs()) / 1000;
    double neededM =
        Geo.distanceM(asked.latE7(), asked.lonE7(), at.latE7(), at.lonE7())
            + unseenM
            + speedMps * MARGIN_SECONDS;
    int nearM = metres(LEAST_NEAR_M + 2 * unseenM + speedMps * NEAR_SECONDS);
    if (edition != asked.edition()
        || prompt != asked.prompt()
        || metres(neededM) > asked.nearM()
        || 3 * nearM < asked.nearM()) {
      int farM = metres(nearM + (prompt ? speedMps * FAR_SECONDS : 0));
      asked = new FromAgent.Follow(edition, at.latE7(), at.lonE7(), nearM, farM, prompt);
    }
    return asked;
  }

  /** The node tells of the nearest places first, so even a guess helps. */
  private static Event homeOf(AgentSpec row) {
    RangeLimit range = row.rangeLimit();
    Fix start = row.start();
    if (range != null) {
      return Event.position(0, range.baseLatE7(), range.baseLonE7());
    }
    return start == null
        ? Event.position(0, 0, 0)
        : Event.position(0, start.latE7(), start.lonE7());
  }

  private static int metres(double distanceM) {
    return (int) Math.min(Math.ceil(distanceM), WHOLE_EARTH_M);
  }
}
