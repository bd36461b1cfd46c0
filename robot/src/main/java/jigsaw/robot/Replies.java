package jigsaw.robot;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes one stream's replies in order. Neither a reply that must wait nor a client that reads none
 * holds up a later line.
 */
final class Replies {
  /** Of a reply with so many unwritten ones after it, only the outcome is kept. */
  private static final int MOST_UNWRITTEN = 1 << 15;

  /** A client that takes no reply for so long is not waited for. */
  private static final long PATIENCE_MS = 100;

  private static final String END = "";
  private static final String RECORDED = "{\"recorded\":true";
  private static final String REFUSED =
      "{\"recorded\":false,\"error\":\"the cause is forgotten, since the reply was not read\"}";

  private final Deque<CompletableFuture<String>> unwritten = new ArrayDeque<>();

  /** One bit for each shortened reply. Those come before all that are unwritten. */
  private final BitSet refused = new BitSet();

  private final OutputStream out;
  private final Thread writer;
  private int shortened;
  private int shortenedTaken;
  private boolean stuck;

  /** The number of the reply that is being written, or 0. */
  private volatile long writing;

  Replies(OutputStream out) {
    this.out = out;
    writer = Thread.ofPlatform().daemon().name("jigsaw-replies").start(this::run);
  }

  /** The reply must not fail. Only one thread may add. */
  void add(CompletableFuture<String> reply) throws InterruptedException {
    for (CompletableFuture<String> oldest; (oldest = offer(reply)) != null; ) {
      oldest.join();
      makeRoom();
    }
  }

  /** Returns once all are written, or cannot be, or the client has taken none for so long. */
  void finish(Duration patience) throws InterruptedException {
    add(CompletableFuture.completedFuture(END));
    long before;
    do {
      before = writing;
    } while (!writer.join(patience) && (before == 0 || before != writing));
  }

  /** If there is no room, it returns the oldest. */
  private synchronized @Nullable CompletableFuture<String> offer(CompletableFuture<String> reply) {
    if (unwritten.size() == MOST_UNWRITTEN) {
      return unwritten.getFirst();
    }
    unwritten.add(reply);
    notifyAll();
    return null;
  }

  @SuppressWarnings("WaitNotInLoop") // Waking early costs only a reply's details.
  private synchronized void makeRoom() throws InterruptedException {
    if (!stuck && unwritten.size() == MOST_UNWRITTEN) {
      wait(PATIENCE_MS);
    }
    if (unwritten.size() == MOST_UNWRITTEN) {
      stuck = true;
      refused.set(shortened++, !unwritten.remove().join().startsWith(RECORDED));
    }
  }

  private synchronized CompletableFuture<String> take() throws InterruptedException {
    if (shortenedTaken < shortened) {
      return CompletableFuture.completedFuture(
          refused.get(shortenedTaken++) ? REFUSED : RECORDED + "}");
    }
    shortened = 0;
    shortenedTaken = 0;
    stuck = false;
    while (unwritten.isEmpty()) {
      wait();
    }
    notifyAll();
    return unwritten.remove();
  }

  private void run() {
    boolean read = true;
    try {
      String reply = take().join();
      for (long number = 1; !reply.equals(END); number++) {
        writing = number;
        read = read && write(reply);
        writing = 0;
        reply = take().join();
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  private boolean write(String reply) {
    try {
      out.write((reply + "\n").getBytes(StandardCharsets.UTF_8));
      out.flush();
      return true;
    } catch (IOException _) {
      // The client has left. What it wrote before still counts.
      return false;
    }
  }
}
