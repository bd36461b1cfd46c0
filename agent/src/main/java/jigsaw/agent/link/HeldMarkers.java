package jigsaw.agent.link;

import java.util.Collection;

/**
 * Markers of a time out of touch. A rule may have been added then on an action that no source
 * reports, so they wait until the mission is known, and for the marker that seals any such doubt.
 */
public final class HeldMarkers {
  /** Beyond two windows. A robot that has gone quiet may make no further marker for hours. */
  private static final long PATIENCE_MS = 5000;

  private final long patienceMs;
  private boolean wanted;
  private boolean holding;
  private long inTouchSinceMs = FailureDetector.NEVER;
  private int updates;
  private long awaitedWindow = -1;
  private long newestWindow = -1;

  HeldMarkers(long windowMs) {
    patienceMs = 2 * windowMs + PATIENCE_MS;
  }

  /** Without this it holds none, as for a trace, which reports every action. */
  public void use() {
    wanted = true;
  }

  /** An update of the mission has been followed, or given up. */
  public void updated() {
    updates--;
  }

  /** Only a marker of that window or later seals the doubt that an update has raised. */
  public void await(long window) {
    awaitedWindow = window;
  }

  public void updating() {
    updates++;
  }

  void follow(Collection<ReplicaLink> open) {
    if (wanted && open.stream().noneMatch(link -> link.health().answers())) {
      holding = true;
      inTouchSinceMs = FailureDetector.NEVER;
    }
  }

  /** A node has answered a ping, so it has also announced any change. */
  void ponged(long nowMs) {
    inTouchSinceMs = Math.min(inTouchSinceMs, nowMs);
  }

  void signed(long window) {
    newestWindow = Math.max(newestWindow, window);
  }

  boolean holds(boolean isMissionCurrent, long nowMs) {
    boolean isSafe = isMissionCurrent && updates == 0 && awaitedWindow <= newestWindow;
    holding &= nowMs < inTouchSinceMs + (isSafe ? 0 : patienceMs);
    return holding;
  }
}
