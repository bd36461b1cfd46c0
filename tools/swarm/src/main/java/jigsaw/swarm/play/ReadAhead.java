package jigsaw.swarm.play;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import jigsaw.core.rule.Urgency;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import org.jspecify.annotations.Nullable;

/**
 * Reads or generates a trace on a thread of its own, so that the player never waits for it, and
 * foresees there how urgent each event is.
 */
final class ReadAhead implements Lines {
  /** At the usual rate this holds about twenty events of each agent. */
  private static final int BATCH_LINES = 16_384;

  private static final int BATCHES = 3;

  /** With no lines it is the trace's end. */
  private record Batch(List<TraceLine> lines, Urgency[] foreseen) {}

  private final BlockingQueue<Batch> batches = new ArrayBlockingQueue<>(BATCHES);
  private List<TraceLine> batch = List.of();
  private Urgency[] foreseen = {};
  private int position;
  private boolean ended;

  @SuppressWarnings("ThreadPriorityCheck") // Only the pace depends on it.
  ReadAhead(TraceSource trace, Foresight foresight) {
    // It is seconds ahead, so on a busy machine the agents go first.
    Thread.ofPlatform()
        .name("trace")
        .priority(Thread.MIN_PRIORITY)
        .daemon()
        .start(() -> fill(trace, foresight));
  }

  @Override
  public @Nullable TraceLine peek() {
    if (position == batch.size()) {
      Batch next = ended ? null : batches.poll();
      if (next == null || next.lines.isEmpty()) {
        ended |= next != null;
        return null;
      }
      batch = next.lines;
      foreseen = next.foreseen;
      position = 0;
    }
    return batch.get(position);
  }

  @Override
  public Urgency foreseen() {
    return foreseen[position];
  }

  @Override
  public void advance() {
    position++;
  }

  @Override
  public boolean ended() {
    return ended;
  }

  private void fill(TraceSource trace, Foresight foresight) {
    try (trace) {
      List<TraceLine> lines = new ArrayList<>(BATCH_LINES);
      for (TraceLine line; (line = trace.next()) != null; ) {
        lines.add(line);
        if (lines.size() == BATCH_LINES) {
          batches.put(new Batch(lines, foresight.of(lines)));
          lines = new ArrayList<>(BATCH_LINES);
        }
      }
      if (!lines.isEmpty()) {
        batches.put(new Batch(lines, foresight.of(lines)));
      }
      batches.put(new Batch(List.of(), new Urgency[0]));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
