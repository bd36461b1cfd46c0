package jigsaw.evidence.context;

import java.util.function.LongConsumer;

/** Knows the latest placement, of which this node may not have heard. */
public interface PlacementAuthority {
  /**
   * Any thread may ask, and any may answer. The answer is no older than the call, and may never
   * come.
   */
  void askVersion(LongConsumer answer);

  /** Whether the cluster is known to have been restored at some time. Any thread may ask. */
  default boolean hasBeenRestored() {
    return false;
  }
}
