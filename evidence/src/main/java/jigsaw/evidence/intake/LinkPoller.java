package jigsaw.evidence.intake;

import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StripeContext;

/**
 * Reads a stripe's polled links and takes back its checked markers, a few at a time so that urgent
 * frames can pass.
 */
public final class LinkPoller {
  private final StripeContext stripe;
  private final Signatures signatures;
  private final Runnable afterwards;
  private final Scheduler.Job step = this::step;
  private boolean polling;
  private long sinceMs;

  /** Runs {@code afterwards} once for each tick, and if it can, after the links have been read. */
  public LinkPoller(StripeContext stripe, Signatures signatures, Runnable afterwards) {
    this.signatures = signatures;
    this.stripe = stripe;
    this.afterwards = afterwards;
  }

  /** Begins to read them all if that is due, unless it is still at it. */
  public void tick(boolean due) {
    if (polling || !due) {
      afterwards.run();
      return;
    }
    polling = true;
    sinceMs = stripe.nowMs();
    stripe.scheduler().run(Priority.LIVE, step);
  }

  /** For how long frames have come as fast as they were read. */
  public long busyMs() {
    return polling ? stripe.nowMs() - sinceMs : 0;
  }

  private int step() {
    boolean moreAnswers = signatures.answerSome();
    polling = stripe.loop().pollLinks() || moreAnswers;
    if (polling) {
      stripe.scheduler().defer(Priority.LIVE, step);
    } else {
      afterwards.run();
    }
    return 0;
  }
}
