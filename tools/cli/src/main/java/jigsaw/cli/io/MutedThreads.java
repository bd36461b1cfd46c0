package jigsaw.cli.io;

/** Keeps a thread, and all that it starts, out of the log until this is closed. */
public final class MutedThreads implements AutoCloseable {
  private static final InheritableThreadLocal<MutedThreads> OF_THREAD =
      new InheritableThreadLocal<>();

  private volatile boolean closed;

  /** Mutes the calling thread. */
  public MutedThreads() {
    OF_THREAD.set(this);
  }

  static boolean includeCurrent() {
    MutedThreads muted = OF_THREAD.get();
    return muted != null && !muted.closed;
  }

  @Override
  public void close() {
    closed = true;
  }
}
