package jigsaw.evidence.context;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.EvidenceStore;

/**
 * The events that this replica has let a peer expire, and for which no base has come yet. If the
 * mission changes in between, no fold here may count them for an added place until it is known
 * whether the peer went ahead.
 */
public final class PromisedExpiry {
  /** A peer sends its bases at once. One that has sent none by now heard of the change in time. */
  private static final long PATIENCE_MS = 2000;

  private static final class Promise {
    final Map<Integer, RangeSet> eventsByAgent = new HashMap<>();
    long lapsesMs = Long.MAX_VALUE;
  }

  private final StripeContext stripe;
  private final EvidenceStore store;
  private final NavigableMap<Integer, Promise> byChangeNumber = new TreeMap<>();

  PromisedExpiry(StripeContext stripe, EvidenceStore store) {
    this.stripe = stripe;
    this.store = store;
  }

  /** Nothing needs these events under the present version of the mission. */
  public void add(int agent, RangeSet events) {
    byChangeNumber
        .computeIfAbsent(stripe.mission().changeNumber(), _ -> new Promise())
        .eventsByAgent
        .computeIfAbsent(agent, _ -> new RangeSet())
        .addAll(events);
  }

  /** Call it on hearing of a change, before any fold does. */
  public void followMission() {
    long nowMs = stripe.nowMs();
    byChangeNumber.values().removeIf(promise -> promise.lapsesMs <= nowMs);
    overtaken()
        .forEach(promise -> promise.lapsesMs = Math.min(promise.lapsesMs, nowMs + PATIENCE_MS));
  }

  /** The events that no fold here has read since a change overtook their promise, or may now. */
  public RangeSet withheld(int agent) {
    RangeSet events = new RangeSet();
    for (Promise promise : overtaken()) {
      RangeSet promised = promise.eventsByAgent.get(agent);
      if (promised != null && stripe.nowMs() < promise.lapsesMs) {
        LogBase base = store.expiry().latestBase(agent);
        events.addAll(promised.within(base == null ? 1 : base.lastSeq() + 1, Long.MAX_VALUE));
      }
    }
    return events;
  }

  public boolean withholdsAny(int agent, long fromSeq, long throughSeq) {
    return !byChangeNumber.isEmpty() && withheld(agent).intersects(fromSeq, throughSeq);
  }

  private Iterable<Promise> overtaken() {
    return byChangeNumber.headMap(stripe.mission().changeNumber()).values();
  }
}
