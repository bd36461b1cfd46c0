package jigsaw.net;

import java.io.IOException;

/** How long one loop has been in calls to a disk. Any thread may read it. */
final class DiskTime {
  /** One call, which makes no other. */
  interface Call<T> {
    T run() throws IOException;
  }

  private long endedNanos;
  private long sinceNanos;
  private boolean inCall;

  /** Counts the call for the present thread's loop, if it has one. */
  static <T> T count(Call<T> call) throws IOException {
    NettyLoop loop = NettyLoop.current();
    if (loop == null) {
      return call.run();
    }
    loop.diskTime().setInCall(true);
    try {
      return call.run();
    } finally {
      loop.diskTime().setInCall(false);
    }
  }

  synchronized long nanos() {
    return endedNanos + (inCall ? System.nanoTime() - sinceNanos : 0);
  }

  private synchronized void setInCall(boolean next) {
    endedNanos = nanos();
    sinceNanos = System.nanoTime();
    inCall = next;
  }
}
