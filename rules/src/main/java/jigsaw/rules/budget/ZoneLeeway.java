package jigsaw.rules.budget;

import java.util.Arrays;
import jigsaw.core.filter.Filter;
import jigsaw.core.geo.Locator;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Event;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.BatchLeeway;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Urgency;

/**
 * An agent's share of a zone's room: it may hold back half of what it emitted there in four recent
 * seconds. The shard has those seconds' totals, so it knows the most that all agents can be holding
 * back, and calls the zone hot while there is still that much room. No share has to be handed out.
 */
final class ZoneLeeway implements BatchLeeway {
  /** The seconds that count ended at least two seconds ago, so they have reached the shard. */
  static final int NEWEST_SECONDS_AGO = 3;

  static final int OLDEST_SECONDS_AGO = 6;
  static final int SHARE_DIVISOR = 2;

  /** With a shorter lookback the shard may have forgotten those seconds. */
  static final long LEAST_LOOKBACK_MS = (OLDEST_SECONDS_AGO + 2) * 1000;

  private final Filter filter;
  private final Locator locator;

  /** Its small emissions in {@link #zones}, by how many seconds before {@link #second}. */
  private final long[] emitted = new long[OLDEST_SECONDS_AGO + 1];

  private int[] zones = Places.NONE;
  private long second;
  private long share;
  private long held;

  ZoneLeeway(Rule rule) {
    filter = rule.filter();
    locator = new Locator(rule.places());
  }

  @Override
  public Urgency relax(Event event, Urgency judged, boolean eased) {
    if (!eased || (judged != Urgency.SOON && zones.length == 0)) {
      // An agent that can use no share does not pay for keeping one.
      zones = Places.NONE;
      return judged;
    }
    int[] holding = locator.holding(event);
    if (!Arrays.equals(holding, zones)) {
      zones = holding;
      Arrays.fill(emitted, 0);
      share = 0;
    }
    if (judged != Urgency.SOON) {
      return judged;
    }
    advanceTo(event.timeMs() / 1000);
    long amount = filter.amountOf(event);
    emitted[0] = Amounts.plus(emitted[0], amount);
    held = Amounts.plus(held, amount);
    return held <= share ? Urgency.ON_HINT : judged;
  }

  @Override
  public void sent() {
    held = 0;
  }

  private void advanceTo(long now) {
    if (now > second) {
      int passed = (int) Math.min(now - second, emitted.length);
      System.arraycopy(emitted, 0, emitted, passed, emitted.length - passed);
      Arrays.fill(emitted, 0, passed, 0);
      second = now;
      share = 0;
      for (int ago = NEWEST_SECONDS_AGO; ago <= OLDEST_SECONDS_AGO; ago++) {
        share = Amounts.plus(share, emitted[ago]);
      }
      share /= SHARE_DIVISOR;
    }
  }
}
