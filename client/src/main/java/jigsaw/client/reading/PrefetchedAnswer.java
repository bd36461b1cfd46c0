package jigsaw.client.reading;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One answer, fetched by a thread of its own a bounded way ahead of its reader. */
public final class PrefetchedAnswer implements AutoCloseable {
  private static final int CHUNK_LINES = 256;
  private static final int CHUNKS_AHEAD = 16;

  /** An empty chunk ends the answer. */
  private final BlockingQueue<List<String>> chunks = new ArrayBlockingQueue<>(CHUNKS_AHEAD);

  private final Thread fetcher;
  private volatile @Nullable RuntimeException failure;

  /** Starts the fetch, which gives its lines to the consumer that it is passed. */
  public PrefetchedAnswer(Consumer<Consumer<String>> fetch) {
    fetcher = Thread.startVirtualThread(() -> run(fetch));
  }

  /** Gives the consumer every line, and then throws whatever the fetch threw. */
  public void drain(Consumer<String> lines) {
    try {
      for (List<String> chunk = chunks.take(); !chunk.isEmpty(); chunk = chunks.take()) {
        chunk.forEach(lines);
      }
    } catch (InterruptedException e) {
      throw cancelled();
    }
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public void close() {
    fetcher.interrupt();
  }

  private void run(Consumer<Consumer<String>> fetch) {
    List<String> chunk = new ArrayList<>();
    try {
      fetch.accept(
          line -> {
            chunk.add(line);
            if (chunk.size() == CHUNK_LINES) {
              pass(chunk);
            }
          });
    } catch (RuntimeException e) {
      failure = e;
    }
    try {
      if (!chunk.isEmpty()) {
        pass(chunk);
      }
      pass(List.of());
    } catch (CancellationException closed) {
      failure = closed;
    }
  }

  private void pass(List<String> chunk) {
    try {
      chunks.put(List.copyOf(chunk));
    } catch (InterruptedException e) {
      throw cancelled();
    }
    if (!chunk.isEmpty()) {
      chunk.clear();
    }
  }

  private static CancellationException cancelled() {
    Thread.currentThread().interrupt();
    return new CancellationException("the reading was interrupted");
  }
}
