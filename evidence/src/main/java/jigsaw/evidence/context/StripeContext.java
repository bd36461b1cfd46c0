package jigsaw.evidence.context;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.host.WallClock;

/** What all the parts of one stripe share. Only its loop may use it. */
public record StripeContext(
    int index,
    Loop loop,
    WallClock clock,
    Peers peers,
    PlacementAuthority authority,
    AtomicReference<Rulebook> followed,
    RandomGenerator random,
    Scheduler scheduler,
    Counters counters) {
  /** The latest version of the mission that the stripe follows. Any thread may call this. */
  public Rulebook rulebook() {
    return Objects.requireNonNull(followed.get());
  }

  public Mission mission() {
    return rulebook().mission();
  }

  /** Monotonic milliseconds, for timeouts. */
  public long nowMs() {
    return Math.floorDiv(loop.monotonicNanos(), 1_000_000);
  }

  public void count(Counters.Name name, long amount) {
    counters.add(name, amount);
  }
}
