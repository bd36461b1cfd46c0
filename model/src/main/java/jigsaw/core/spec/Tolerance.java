package jigsaw.core.spec;

/**
 * How far the world may differ from the log. A Clear holds for every history within these bounds.
 *
 * @param clockMs an event happened within this of its stamp
 * @param fixM the agent was within this of each fix
 * @param silenceMs an agent that gives no fix for longer has none, from its last to its next
 * @param heightM the agent was within this of each height that it gave
 */
public record Tolerance(long clockMs, double fixM, long silenceMs, double heightM) {
  private static final double DEFAULT_HEIGHT_M = 5;

  /** The log is judged exactly as recorded: an agent stays at a fix until its next event. */
  public static final Tolerance NONE = new Tolerance(0, 0, 0);

  public static final Tolerance DEFAULT = new Tolerance(250, 5, 3_000);

  public static final long MAX_CLOCK_MS = 60_000;
  public static final long MAX_FIX_M = 10_000;
  public static final long MAX_SILENCE_MS = 3_600_000;

  public Tolerance {
    boolean none = clockMs == 0 && fixM == 0 && silenceMs == 0 && heightM == 0;
    boolean bounded =
        (heightM >= 0 && heightM <= MAX_FIX_M)
            && (clockMs >= 0 && clockMs <= MAX_CLOCK_MS)
            && (fixM >= 0 && fixM <= MAX_FIX_M)
            && (silenceMs > 0 && silenceMs <= MAX_SILENCE_MS);
    if (!none && !bounded) {
      throw new IllegalArgumentException(
          "a tolerance of %d ms, %s m and %d ms is out of range"
              .formatted(clockMs, fixM, silenceMs));
    }
  }

  /** With the usual error of a height, unless it is none. */
  public Tolerance(long clockMs, double fixM, long silenceMs) {
    this(clockMs, fixM, silenceMs, silenceMs == 0 ? 0 : DEFAULT_HEIGHT_M);
  }

  public Tolerance withHeight(double newHeightM) {
    return new Tolerance(clockMs, fixM, silenceMs, newHeightM);
  }

  /**
   * A longer gap between two events of an agent that is stood down is a silence, across which they
   * prove no stay. With no tolerance it is the default's {@code silenceMs}.
   */
  public long longestPromptGapMs() {
    return isNone() ? DEFAULT.silenceMs : silenceMs;
  }

  /** The clock error, rounded up to whole seconds. */
  public long clockSeconds() {
    return Math.ceilDiv(clockMs, 1000);
  }

  /** The error of a fix, rounded outwards by more than that of keeping and measuring it. */
  public double outerFixM() {
    return fixM * 1.0001 + 0.02;
  }

  public boolean isNone() {
    return silenceMs == 0;
  }

  /**
   * Whether a mission file that states that tolerance still describes a running mission with this
   * one. A file from before there was a tolerance reads as the default, and its mission has none.
   */
  public boolean isStatedBy(Tolerance stated) {
    return equals(stated) || (isNone() && stated.equals(DEFAULT));
  }
}
