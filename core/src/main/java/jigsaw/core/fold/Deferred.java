package jigsaw.core.fold;

import java.util.Arrays;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import org.jspecify.annotations.Nullable;

/**
 * For each agent of a squad, events that continue its folded log and wait to be folded together. A
 * small batch costs mostly the cache misses of reaching its agent's state; adding one here does not
 * reach it.
 */
final class Deferred {
  private static final int MOST_EVENTS = 64;

  private record Link(EventBatch batch, @Nullable Link earlier) {}

  private final @Nullable Link[] latest;

  /** By slot, the highest number that is folded and the highest that is folded or waiting. */
  private final long[] bounds;

  Deferred(int slots) {
    latest = new Link[slots];
    bounds = new long[2 * slots];
  }

  /** Says where a log ends, when none of its events wait. */
  void followFrom(int slot, long foldedSeq) {
    bounds[2 * slot] = foldedSeq;
    bounds[2 * slot + 1] = foldedSeq;
  }

  /** False if the batch does not come next, or enough are waiting. */
  boolean add(int slot, EventBatch batch) {
    if (batch.firstSeq() != bounds[2 * slot + 1] + 1
        || batch.lastSeq() - bounds[2 * slot] > MOST_EVENTS) {
      return false;
    }
    latest[slot] = new Link(batch, latest[slot]);
    bounds[2 * slot + 1] = batch.lastSeq();
    return true;
  }

  /** Removes what waits, as one batch. */
  @Nullable EventBatch take(int slot) {
    Link last = latest[slot];
    if (last == null) {
      return null;
    }
    latest[slot] = null;
    Event[] events = new Event[(int) (bounds[2 * slot + 1] - bounds[2 * slot])];
    for (Link link = last; link != null; link = link.earlier()) {
      for (Event event : link.batch().events()) {
        events[(int) (event.seq() - bounds[2 * slot] - 1)] = event;
      }
    }
    return new EventBatch(last.batch().agent(), Arrays.asList(events));
  }
}
