package jigsaw.control.region;

/** No node of another region has answered. What it was asked to do, it may still have done. */
public final class RegionAwayException extends RuntimeException {
  private final String region;

  public RegionAwayException(String region, String cause) {
    super("region " + region + " is away: " + cause);
    this.region = region;
  }

  public String region() {
    return region;
  }
}
