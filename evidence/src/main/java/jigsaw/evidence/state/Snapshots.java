package jigsaw.evidence.state;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The snapshots of one squad's fold that a replica keeps, whichever replica took them. */
public final class Snapshots {
  private static final int SET_ASIDE = 3;

  private @Nullable FoldSnapshot latest;

  /** Newest first, for when the latest has gone past a change of the mission. Not saved. */
  private final Deque<FoldSnapshot> earlier = new ArrayDeque<>();

  /** Without one, a fold begins with the bases. */
  public @Nullable FoldSnapshot latest() {
    return latest;
  }

  /** Returns whether it has kept the snapshot. */
  public boolean keepIfLater(FoldSnapshot other) {
    boolean later = latest == null || other.size() >= latest.size();
    latest = later ? other : latest;
    return later;
  }

  /** Keeps the latest until this has been called three more times. */
  public void setAside() {
    if (latest != null) {
      earlier.addFirst(latest);
    }
    if (earlier.size() > SET_ASIDE) {
      earlier.removeLast();
    }
  }

  /** The latest is of no use, so the one before takes its place. */
  public void fallBack() {
    latest = earlier.poll();
  }

  public void clear() {
    latest = null;
    earlier.clear();
  }
}
