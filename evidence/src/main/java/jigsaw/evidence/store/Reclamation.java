package jigsaw.evidence.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Loop;

/**
 * One pass that frees the space of expired evidence. What survives in a segment is appended again
 * and synced; only then do the indexes forget the segment, and only then is it deleted.
 */
final class Reclamation {
  /** A copy waits for its sync at about this size. */
  private static final int UNSYNCED_BYTES = 256 << 10;

  private final Loop loop;
  private final DiskStore store;
  private final Deque<ReclaimPlanner.Survivors> left = new ArrayDeque<>();
  private final RangeSet generations = new RangeSet();
  private final Iterator<Map.Entry<Long, List<ReclaimPlanner.Survivors>>> segments;
  private final Consumer<RangeSet> copied;
  private long copiedBytes;
  private final long roomBytes;

  /** {@code copied} is given the generations that hold nothing more that is needed. */
  Reclamation(Loop loop, DiskStore store, ReclaimPlanner.Plan plan, Consumer<RangeSet> copied) {
    this.loop = loop;
    this.store = store;
    this.copied = copied;
    segments = plan.segments().entrySet().iterator();
    // A copy lies in the journal and then in a segment, and the disk may be nearly full.
    roomBytes = store.freeBytes() / 8;
  }

  void step() {
    while (left.isEmpty() && segments.hasNext() && copiedBytes <= roomBytes) {
      Map.Entry<Long, List<ReclaimPlanner.Survivors>> next = segments.next();
      generations.add(next.getKey(), next.getKey());
      left.addAll(next.getValue());
    }
    if (left.isEmpty()) {
      store.sync(() -> copied.accept(generations));
      return;
    }
    long unsyncedBefore = store.unsyncedBytes();
    copySome(left.getFirst());
    copiedBytes += store.unsyncedBytes() - unsyncedBefore;
    if (store.unsyncedBytes() >= UNSYNCED_BYTES) {
      store.sync(this::step);
    } else {
      // A timer and not a task, so that the loop reads its sockets in between.
      loop.schedule(1, this::step);
    }
  }

  private void copySome(ReclaimPlanner.Survivors survivors) {
    RangeSet numbers = survivors.numbers();
    long through =
        store.appendAgain(survivors.agent(), survivors.log(), numbers.first(0), numbers.last(0));
    numbers.remove(numbers.first(0), through);
    if (numbers.isEmpty()) {
      left.removeFirst();
    }
  }
}
