package jigsaw.host;

import java.util.function.LongSupplier;

/**
 * The time that all loops of a host go by. It is the machine's own, unless a node holds it to the
 * cluster's. Any thread may call this.
 */
public final class WallClock {
  /**
   * Where other machines put the time, in ms ahead of this one's monotonic clock.
   *
   * @param earliest the machine's clock is raised to this
   * @param latest the machine's clock counts up to this
   * @param ifLater what counts in place of a clock that is later still
   */
  public record Bounds(long earliest, long latest, long ifLater, boolean agreed) {
    static final Bounds FREE = new Bounds(Long.MIN_VALUE, Long.MAX_VALUE, 0, true);

    /** No other clock has been heard yet. */
    public static final Bounds UNHEARD = new Bounds(Long.MIN_VALUE, Long.MAX_VALUE, 0, false);
  }

  private final LongSupplier machineMs;
  private final LongSupplier monotonicNanos;
  private volatile Bounds bounds = Bounds.FREE;

  public WallClock(LongSupplier machineMs, LongSupplier monotonicNanos) {
    this.machineMs = machineMs;
    this.monotonicNanos = monotonicNanos;
  }

  /** Epoch milliseconds. May drift and step either way. */
  public long nowMs() {
    Bounds held = bounds;
    long ownMs = machineMs();
    if (held.earliest == Long.MIN_VALUE && held.latest == Long.MAX_VALUE) {
      return ownMs;
    }
    long monotonicMs = monotonicMs();
    long ahead = ownMs - monotonicMs;
    return monotonicMs + (ahead > held.latest ? held.ifLater : Math.max(ahead, held.earliest));
  }

  /** The machine's own clock, right or wrong. */
  public long machineMs() {
    return machineMs.getAsLong();
  }

  public long monotonicMs() {
    return Math.floorDiv(monotonicNanos.getAsLong(), 1_000_000);
  }

  /** False while one wrong clock could be setting the time. */
  public boolean isAgreed() {
    return bounds.agreed;
  }

  public void holdTo(Bounds next) {
    bounds = next;
  }
}
