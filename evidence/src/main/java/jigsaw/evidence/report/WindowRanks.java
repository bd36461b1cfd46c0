package jigsaw.evidence.report;

import jigsaw.core.report.Fact;
import jigsaw.evidence.context.StripeContext;

/** Ranks a stripe's work by its window. The newer the window, the sooner the work is done. */
final class WindowRanks {
  /** Longer than an urgent event takes to reach its fold, even on a poor link. */
  private static final long PRESENT_MS = 1000;

  private final StripeContext stripe;
  private long nowMs;
  private long present;

  WindowRanks(StripeContext stripe) {
    this.stripe = stripe;
    tick();
  }

  /** The clock is too dear to read for each fact. */
  void tick() {
    nowMs = stripe.loop().wallMs();
    present = stripe.mission().windowOf(nowMs);
  }

  boolean isOfPresentMoment(Fact fact) {
    return fact.throughMs() >= nowMs - PRESENT_MS;
  }

  /** See {@link jigsaw.core.spec.Mission#firstLiveWindow}. */
  long firstLive() {
    return stripe.mission().firstLiveWindow(nowMs);
  }

  /**
   * The first window of the group to which the fact belongs. Each live window is a group. Older
   * groups double in length, so that a backlog of days has only a few dozen.
   */
  long groupOf(Fact fact) {
    long window = Math.min(stripe.mission().windowOf(fact.throughMs()), present + 1);
    return window & -Long.highestOneBit(Math.max(1, present - window));
  }
}
