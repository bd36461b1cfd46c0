package jigsaw.simulation;

import org.jspecify.annotations.Nullable;

/** The first invariant that a run broke. */
public final class BrokenInvariant extends AssertionError {
  private final Invariant invariant;

  BrokenInvariant(Invariant invariant, long atMs, String what, @Nullable Throwable cause) {
    super(invariant + " at " + atMs + " ms: " + what, cause);
    this.invariant = invariant;
  }

  public Invariant invariant() {
    return invariant;
  }
}
