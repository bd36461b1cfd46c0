package jigsaw.agent.marker;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.log.ReportedActions;

/**
 * Signs an agent's markers on the group's signing thread, where they cannot delay its events. That
 * thread gives way to all others, so a marker that may prove a crowd is signed on the loop.
 */
public final class MarkerSigner {
  /** One agent's backlog of markers must not keep the others' from their turn. */
  private static final int MARKERS_PER_TURN = 32;

  private final Executor loop;
  private final Executor worker;
  private final BooleanSupplier inCrowd;
  private final SpooledLog log;
  private final UnaryOperator<Marker> signer;
  private final Consumer<RangeSet> signed;
  private long takenThroughWindow = -1;
  private boolean busy;

  /** Tells {@code signed}, on the loop, each set of windows whose markers it has signed. */
  public MarkerSigner(
      Executor loop,
      Executor worker,
      BooleanSupplier inCrowd,
      SpooledLog log,
      UnaryOperator<Marker> signer,
      Consumer<RangeSet> signed) {
    this.loop = loop;
    this.worker = worker;
    this.inCrowd = inCrowd;
    this.log = log;
    this.signer = signer;
    this.signed = signed;
  }

  public boolean hasWork() {
    return busy || log.markers().higherKey(takenThroughWindow) != null;
  }

  /** The log's last marker, which has that window, is unacknowledged again. */
  public void signAgain(long window) {
    takenThroughWindow = Math.min(takenThroughWindow, window - 1);
    sign();
  }

  /** Signs all the log's markers that are not signed yet. */
  public void sign() {
    if (busy || !hasWork()) {
      return;
    }
    // The list has the past too, so the present one is true of any earlier window.
    ReportedActions reported = log.reported();
    List<Marker> accounts =
        log.markers().tailMap(takenThroughWindow, false).values().stream()
            .limit(MARKERS_PER_TURN)
            .map(account -> account.listing(reported))
            .toList();
    takenThroughWindow = accounts.getLast().window();
    busy = true;
    Runnable work =
        () -> {
          List<Marker> markers = accounts.stream().map(signer).toList();
          loop.execute(() -> finish(markers));
        };
    if (accounts.size() == 1 && inCrowd.getAsBoolean()) {
      work.run();
    } else {
      worker.execute(work);
    }
  }

  private void finish(List<Marker> markers) {
    busy = false;
    RangeSet windows = new RangeSet();
    for (Marker marker : markers) {
      log.signed(marker);
      windows.add(marker.window(), marker.window());
    }
    signed.accept(windows);
    sign();
  }
}
