package jigsaw.core.report;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Facts in order of arrival, in which an update merges into the fact that it updates. It is two
 * arrays, since a fold adds a fact for nearly every frame and linked maps cost more than the fold.
 */
final class FactQueue {
  private static final int LEAST_CAPACITY = 16;

  /** Null where one has been removed. */
  private @Nullable Fact[] facts = new Fact[LEAST_CAPACITY];

  /** The {@link HotPlaces#key} of each, so that a search for places need not touch the facts. */
  private long[] places = new long[LEAST_CAPACITY];

  /** A hash table with linear probing. An entry is a hash, then a position in facts plus one. */
  private long[] index = new long[2 * LEAST_CAPACITY];

  private int head;
  private int end;
  private int size;

  int size() {
    return size;
  }

  void add(Fact fact) {
    if (end == facts.length) {
      rebuild();
    }
    long key = fact.key();
    long place = HotPlaces.key(fact.rule(), fact.place());
    int hash = Hashing.hash(Hashing.hash(key) + (place << 20));
    int mask = index.length - 1;
    int slot = hash & mask;
    for (; index[slot] != 0; slot = (slot + 1) & mask) {
      int at = (int) index[slot] - 1;
      Fact held = (int) (index[slot] >> 32) == hash ? facts[at] : null;
      if (held != null && places[at] == place && held.key() == key) {
        facts[at] = held.merge(fact);
        return;
      }
    }
    places[end] = place;
    facts[end++] = fact;
    index[slot] = (long) hash << 32 | end;
    size++;
  }

  /** Removes up to so many of the oldest. */
  void drain(int most, Consumer<Fact> taker) {
    for (int left = Math.min(most, size); left > 0; head++) {
      if (facts[head] != null) {
        taker.accept(remove(head));
        left--;
      }
    }
    resetIfEmpty();
  }

  /** Removes those of these places. The taker must not add to this queue. */
  void drain(HotPlaces wanted, Consumer<Fact> taker) {
    if (size == 0) {
      return;
    }
    // One bit for each wanted place rules out most others without a look-up.
    long bits = 0;
    for (long place : wanted.keys()) {
      bits |= 1L << place;
    }
    for (int at = head; at < end; at++) {
      if ((bits >>> places[at] & 1) != 0
          && facts[at] != null
          && wanted.keys().contains(places[at])) {
        taker.accept(remove(at));
      }
    }
    resetIfEmpty();
  }

  List<Fact> toList() {
    return Arrays.stream(facts, head, end).filter(Objects::nonNull).toList();
  }

  private Fact remove(int at) {
    Fact fact = Objects.requireNonNull(facts[at]);
    facts[at] = null;
    size--;
    return fact;
  }

  private void resetIfEmpty() {
    if (size == 0 && end > 0) {
      // Arrays that a burst has left are dear to clear, and would stay for good.
      if (facts.length > LEAST_CAPACITY && end < facts.length / 16) {
        allocate(facts.length / 4);
      } else {
        Arrays.fill(index, 0);
      }
      head = 0;
      end = 0;
    }
  }

  private void rebuild() {
    List<Fact> kept = toList();
    allocate(Integer.highestOneBit(size) * (size == facts.length ? 2 : 4));
    head = 0;
    end = 0;
    size = 0;
    kept.forEach(this::add);
  }

  private void allocate(int capacity) {
    facts = new Fact[Math.max(LEAST_CAPACITY, capacity)];
    places = new long[facts.length];
    index = new long[2 * facts.length];
  }
}
