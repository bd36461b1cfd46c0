package jigsaw.consensus.log;

/** How a group says that it has no leader. */
public final class Leader {
  public static final int NONE = -1;

  private Leader() {}
}
