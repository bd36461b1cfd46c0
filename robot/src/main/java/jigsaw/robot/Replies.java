package jigsaw.robot;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Writes one stream's replies in order, so that a reply which must wait holds up no later line. */
final class Replies {
  /** A client that reads none is not heard beyond so many lines. */
  private static final int MOST_UNWRITTEN = 1 << 15;

  private static final String END = "";

  private final BlockingQueue<CompletableFuture<String>> unwritten =
      new LinkedBlockingQueue<>(MOST_UNWRITTEN);
  private final OutputStream out;
  private final Thread writer;

  Replies(OutputStream out) {
    this.out = out;
    writer = Thread.ofPlatform().daemon().name("jigsaw-replies").start(this::run);
  }

  /** The reply must not fail. */
  void add(CompletableFuture<String> reply) throws InterruptedException {
    unwritten.put(reply);
  }

  /** Returns once all are written, or cannot be. */
  void finish() throws InterruptedException {
    add(CompletableFuture.completedFuture(END));
    writer.join();
  }

  private void run() {
    boolean read = true;
    try {
      String reply = unwritten.take().join();
      while (!reply.equals(END)) {
        read = read && write(reply);
        reply = unwritten.take().join();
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
