package jigsaw.rules.budget;

import java.util.Arrays;
import jigsaw.core.filter.Filter;
import jigsaw.core.geo.Locator;
import jigsaw.core.geo.Places;
import jigsaw.core.log.Event;
import jigsaw.core.report.Demands;
import jigsaw.core.rule.Amounts;
import jigsaw.core.rule.BatchLeeway;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Urgency;

/**
 * An agent's share of a zone's room: it may hold back half of what it emitted there in four recent
 * seconds. The shard has those seconds' totals, so it knows the most that all agents can be holding
 * back, and calls the zone hot while there is still that much room. No share has to be handed out.
 *
 * <p>A hot zone demands that the shares be halved as often as its room requires. Only an emission
 * that takes an agent past what is left is urgent, until the room is too small for any share.
 */
final class ZoneLeeway implements BatchLeeway {
  /** The seconds that count ended at least two seconds ago, so they have reached the shard. */
  static final int NEWEST_SECONDS_AGO = 3;

  static final int OLDEST_SECONDS_AGO = 6;
  static final int SHARE_DIVISOR = 2;

  /** With a shorter lookback the shard may have forgotten those seconds. */
  static final long LEAST_LOOKBACK_MS = (OLDEST_SECONDS_AGO + 2) * 1000;

  /** The demand that leaves a share whole. Each greater one halves it once more. */
  static final long WHOLE_SHARE = Demands.LEAST_OF_AGENTS;

  /** A smaller share would seldom have room for one emission. */
  static final int MOST_HALVINGS = 3;

  private final Filter filter;
  private final Locator locator;

  /** Its small emissions in {@link #zones}, by how many seconds before {@link #second}. */
  private final long[] emitted = new long[OLDEST_SECONDS_AGO + 1];

  private int[] zones = Places.NONE;
  private long second;
  private long share;
  private long held;
  private long demand = Demands.NO_DEMAND;

  ZoneLeeway(Rule rule) {
    filter = rule.filter();
    locator = new Locator(rule.places());
  }

  @Override
  public Urgency relax(Event event, Urgency judged, boolean eased) {
    if (!eased || (judged != Urgency.SOON && zones.length == 0)) {
      // An agent that can use no share does not pay for keeping one.
      zones = Places.NONE;
      return judged == Urgency.SOON && demand != Demands.NO_DEMAND ? Urgency.NOW : judged;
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
    if (demand != Demands.NO_DEMAND) {
      return isOverThreshold() ? Urgency.NOW : judged;
    }
    return held <= share ? Urgency.ON_HINT : judged;
  }

  @Override
  public boolean meet(long newDemand) {
    boolean raised = newDemand > demand;
    demand = newDemand;
    // An agent that keeps no share has not counted what it holds.
    return raised && (zones.length == 0 || isOverThreshold());
  }

  private boolean isOverThreshold() {
    return held > share >> Math.clamp(demand - WHOLE_SHARE, 0, Long.SIZE - 1);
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
