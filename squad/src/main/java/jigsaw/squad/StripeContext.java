package jigsaw.squad;

import java.util.random.RandomGenerator;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.host.Loop;
import jigsaw.host.Peers;

/** What all the parts of one stripe share. Only its loop may use it. */
record StripeContext(
    int index,
    Loop loop,
    Peers peers,
    Rulebook rulebook,
    RandomGenerator random,
    Scheduler scheduler,
    Counters counters,
    Steadiness steadiness) {
  Mission mission() {
    return rulebook.mission();
  }

  /** Monotonic milliseconds, for timeouts. */
  long nowMs() {
    return Math.floorDiv(loop.monotonicNanos(), 1_000_000);
  }

  void count(Counters.Name name, long amount) {
    counters.add(name, amount);
  }
}
