package jigsaw.swarm.play;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import org.jspecify.annotations.Nullable;

/** Reads or generates a trace on a thread of its own, so that the player never waits for it. */
final class ReadAhead implements Lines {
  private static final int BATCH_LINES = 512;
  private static final int BATCHES = 16;

  private final BlockingQueue<List<TraceLine>> batches = new ArrayBlockingQueue<>(BATCHES);
  private List<TraceLine> batch = List.of();
  private int position;
  private boolean ended;

  ReadAhead(TraceSource trace) {
    Thread.ofPlatform().name("trace").daemon().start(() -> fill(trace));
  }

  @Override
  public @Nullable TraceLine peek() {
    if (position == batch.size()) {
      List<TraceLine> next = ended ? null : batches.poll();
      if (next == null || next.isEmpty()) {
        ended |= next != null;
        return null;
      }
      batch = next;
      position = 0;
    }
    return batch.get(position);
  }

  @Override
  public void advance() {
    position++;
  }

  @Override
  public boolean ended() {
    return ended;
  }

  private void fill(TraceSource trace) {
    try (trace) {
      List<TraceLine> lines = new ArrayList<>(BATCH_LINES);
      for (TraceLine line; (line = trace.next()) != null; ) {
        lines.add(line);
        if (lines.size() == BATCH_LINES) {
          batches.put(lines);
          lines = new ArrayList<>(BATCH_LINES);
        }
      }
      if (!lines.isEmpty()) {
        batches.put(lines);
      }
      batches.put(List.of());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
