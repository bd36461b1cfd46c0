package jigsaw.shard.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ToIntFunction;

/** Input of one kind that waits for a slice, in order of arrival. Each has at least one item. */
final class InputQueue<T> {
  private record Queued<T>(T input, int items, Arrival arrival) {}

  private final ToIntFunction<T> itemsOf;
  private final Deque<Queued<T>> waiting = new ArrayDeque<>();
  private long items;

  InputQueue(ToIntFunction<T> itemsOf) {
    this.itemsOf = itemsOf;
  }

  Arrival add(T input) {
    Queued<T> queued = new Queued<>(input, itemsOf.applyAsInt(input), new Arrival());
    waiting.add(queued);
    items += queued.items;
    return queued.arrival;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  long items() {
    return items;
  }

  /** Removes the first, for a slice that is about to be decided. */
  T remove() {
    Queued<T> first = waiting.remove();
    items -= first.items;
    first.arrival.decided = true;
    return first.input;
  }

  /** The same until it has removed so many items, or all. */
  List<T> take(long room) {
    List<T> taken = new ArrayList<>();
    for (long leastItems = items - room; !isEmpty() && items > leastItems; ) {
      taken.add(remove());
    }
    return taken;
  }
}
