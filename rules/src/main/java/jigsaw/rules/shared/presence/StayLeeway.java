package jigsaw.rules.shared.presence;

import jigsaw.core.log.Event;
import jigsaw.core.report.Demands;
import jigsaw.core.rule.BatchLeeway;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Urgency;

/**
 * The shard takes an agent to be in its cell until it hears otherwise, so only entering is news.
 * When that could make a crowd, the cell demands the instant at which the last agent entered. One
 * event from each of the others then proves whether they were still inside, and one more in each
 * later window proves that the crowd goes on.
 */
final class StayLeeway implements BatchLeeway {
  private final Rule rule;

  /**
   * The earliest and the latest instant that are demanded. They differ if a second came quickly.
   */
  private long firstDemandedMs;

  private long demandedMs = Demands.NO_DEMAND;

  /** The time of the latest event that was inside a cell or left one, and of the latest sent. */
  private long latestMs;

  private long sentMs;

  StayLeeway(Rule rule) {
    this.rule = rule;
  }

  @Override
  public Urgency relax(Event event, Urgency judged, boolean eased) {
    if (judged == Urgency.LATER) {
      return judged;
    }
    long beforeMs = latestMs;
    latestMs = event.timeMs();
    if (demandedMs != Demands.NO_DEMAND && isDemandedAfter(beforeMs)) {
      return Urgency.NOW;
    }
    boolean stays = judged == Urgency.SOON;
    return eased && (stays || rule.places().holding(event).length == 0) ? Urgency.ON_HINT : judged;
  }

  @Override
  public boolean meet(long demand) {
    boolean unmet = demandedMs != Demands.NO_DEMAND && latestMs < firstDemandedMs;
    firstDemandedMs = unmet ? Math.min(firstDemandedMs, demand) : demand;
    demandedMs = demand;
    return demand != Demands.NO_DEMAND && latestMs > sentMs && isDemandedAfter(sentMs);
  }

  @Override
  public void sent() {
    sentMs = latestMs;
  }

  /** Whether the latest event proves something of a crowd that an event of that time does not. */
  private boolean isDemandedAfter(long earlierMs) {
    return latestMs >= firstDemandedMs
        && (earlierMs < demandedMs
            || rule.mission().windowOf(earlierMs) != rule.mission().windowOf(latestMs));
  }
}
