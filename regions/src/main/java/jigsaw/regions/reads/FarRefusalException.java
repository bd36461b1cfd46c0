package jigsaw.regions.reads;

/** A region has refused a question, and none of its other nodes would do better. */
public final class FarRefusalException extends RuntimeException {
  private final int status;

  public FarRefusalException(int status, String message) {
    super(message);
    this.status = status;
  }

  /** As in HTTP. */
  public int status() {
    return status;
  }
}
