package jigsaw.swarm.proxy;

/**
 * The state of a link. Outward is from the side that connects to the target.
 *
 * @param delayMs one way
 * @param jitterMs a random extra delay of up to this much, which never reorders a stream
 * @param kbitS the capacity each way, shared by the link's connections, or 0 for no cap
 * @param loss the chance that a packet is lost, and stalls its stream until it is resent
 */
public record Conditions(
    boolean outward, boolean inward, int delayMs, int jitterMs, int kbitS, double loss) {
  public static final Conditions UP = up(0, 0, 0, 0);
  public static final Conditions JAM = new Conditions(false, false, 0, 0, 0, 0);
  public static final Conditions DEAF = new Conditions(true, false, 0, 0, 0, 0);

  /** A link that loses every packet is a jammed one. */
  public static Conditions up(int delayMs, int jitterMs, int kbitS, double loss) {
    return new Conditions(loss < 1, loss < 1, delayMs, jitterMs, kbitS, loss);
  }

  public boolean bothWays() {
    return outward && inward;
  }

  boolean shapes() {
    return delayMs > 0 || jitterMs > 0 || kbitS > 0 || loss > 0;
  }
}
