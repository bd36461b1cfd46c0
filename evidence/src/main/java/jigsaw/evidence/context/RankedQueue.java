package jigsaw.evidence.context;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ToIntFunction;

/** Work in ranks. Those that have some share the service in fixed proportions, so none starves. */
public final class RankedQueue<T> {
  private final int[] prices;
  private final List<Deque<T>> ranks = new ArrayList<>();
  private final long[] spent;
  private long spentByLatest;
  private int size;

  /** By rank, what a unit of work costs. A rank's share is the inverse of its price. */
  public RankedQueue(int... prices) {
    this.prices = prices;
    this.spent = new long[prices.length];
    for (int rank = 0; rank < prices.length; rank++) {
      ranks.add(new ArrayDeque<>());
    }
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public boolean has(int rank) {
    return !ranks.get(rank).isEmpty();
  }

  public boolean hasAmong(int firstRanks) {
    return leastServed(firstRanks) >= 0;
  }

  public void add(int rank, T item) {
    // Idle time earns no savings with which to shut the others out.
    spent[rank] = Math.max(spent[rank], spentByLatest);
    ranks.get(rank).add(item);
    size++;
  }

  /** Gives the next item to {@code work}, and returns the units that this says it took. */
  public int serve(ToIntFunction<T> work) {
    return serve(ranks.size(), work);
  }

  /** The same among the first so many ranks, one of which must have an item. */
  public int serve(int firstRanks, ToIntFunction<T> work) {
    int rank = leastServed(firstRanks);
    spentByLatest = spent[rank];
    size--;
    int units = work.applyAsInt(ranks.get(rank).removeFirst());
    spent[rank] += (long) units * prices[rank];
    return units;
  }

  private int leastServed(int firstRanks) {
    int least = -1;
    for (int rank = 0; rank < firstRanks; rank++) {
      if (has(rank) && (least < 0 || spent[rank] < spent[least])) {
        least = rank;
      }
    }
    return least;
  }
}
