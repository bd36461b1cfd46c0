package jigsaw.evidence.context;

import java.util.concurrent.Executor;

/** An action that runs once, later, however often it is asked for until then. */
public final class Coalesced {
  private final Executor executor;
  private final Runnable task;
  private boolean requested;

  public Coalesced(Executor executor, Runnable action) {
    this.executor = executor;
    this.task =
        () -> {
          requested = false;
          action.run();
        };
  }

  public void request() {
    if (!requested) {
      requested = true;
      executor.execute(task);
    }
  }
}
