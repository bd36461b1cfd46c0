package jigsaw.swarm.play;

import java.util.function.LongSupplier;
import jigsaw.host.Loop;

/**
 * The agents' loop and clock, which can show an earlier moment. An agent that is given an event
 * late then stamps it, and sets its timers, as if it had come on time. See {@link LazyFeed}.
 */
final class RewindingLoop implements Loop {
  private final Loop loop;
  private final LongSupplier clockMs;
  private boolean rewound;
  private long shownClockMs;
  private long shownNanos;
  private long trueNanos;
  private long trueWallMs;

  RewindingLoop(Loop loop, LongSupplier clockMs) {
    this.loop = loop;
    this.clockMs = clockMs;
  }

  /** The time by which the agents stamp events and end windows. */
  long clockMs() {
    return rewound ? shownClockMs : clockMs.getAsLong();
  }

  /** Shows the moment at which the two clocks gave these readings, until {@link #resume}. */
  void rewindTo(long thenClockMs, long thenNanos) {
    if (!rewound) {
      rewound = true;
      trueNanos = loop.monotonicNanos();
      trueWallMs = loop.wallMs();
    }
    shownClockMs = thenClockMs;
    shownNanos = thenNanos;
  }

  /** How far back it is. */
  long lagMicros() {
    return rewound ? (trueNanos - shownNanos) / 1000 : 0;
  }

  void resume() {
    rewound = false;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public Timer schedule(long delayMicros, Runnable task) {
    return loop.schedule(Math.max(0, delayMicros - lagMicros()), task);
  }

  @Override
  public long wallMs() {
    return rewound ? trueWallMs - lagMicros() / 1000 : loop.wallMs();
  }

  @Override
  public long monotonicNanos() {
    return rewound ? shownNanos : loop.monotonicNanos();
  }
}
