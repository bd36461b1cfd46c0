package jigsaw.node.roles;

/** A data folder belongs to another node or cluster, or has another format. */
public final class ForeignDataException extends RuntimeException {
  private final boolean ofWitness;

  ForeignDataException(String message, boolean ofWitness) {
    super(message);
    this.ofWitness = ofWitness;
  }

  /** Whether it is the folder that the node keeps outside its data. */
  public boolean ofWitness() {
    return ofWitness;
  }
}
