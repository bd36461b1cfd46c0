package jigsaw.robot.mavlink.packet;

/** What the agent asks of one of the vehicle's components, and when. */
public record Question(int component, About about, long askedMs, long index) {
  public static final long NANOS_A_MS = 1_000_000;

  /** Others on the link ask for the time too. These nanoseconds tell the agent's stamps apart. */
  private static final long OWN_NANOS = 194_194;

  public Question(int component, About about, long askedMs) {
    this(component, about, askedMs, 0);
  }

  public enum About {
    /** The report of the picture with that index, if it has been taken. */
    PICTURE,
    /** What it can do, whether it records or streams, and how many pictures it has taken. */
    CAMERA,
    /** Whether its receiver has a fix. */
    GPS,
    /** Its time since boot, which measures the link's delay. */
    TIME
  }

  /** What a TIMESYNC carries, and its answer repeats. */
  public long stamp() {
    return askedMs * NANOS_A_MS + OWN_NANOS;
  }

  /** The time in such a stamp, or Long.MAX_VALUE if it is another's. */
  static long askedMsOf(long stamp) {
    boolean own = Math.floorMod(stamp, NANOS_A_MS) == OWN_NANOS;
    return own ? Math.floorDiv(stamp, NANOS_A_MS) : Long.MAX_VALUE;
  }
}
