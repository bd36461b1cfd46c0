package jigsaw.rules.budget;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.rule.Amounts;

/** The {@link Inset} of each of a zone's totals that has one. */
final class ZoneInsets {
  private final ZoneState totals;

  /** By {@link SquadTotal#key}. */
  private final NavigableMap<Long, Inset> insets = new TreeMap<>();

  ZoneInsets(ZoneState totals) {
    this.totals = totals;
  }

  /** Call it before the total itself is merged. */
  void merge(SquadTotal total) {
    if (!total.inset().isNone() || insets.containsKey(keyOf(total))) {
      Inset merged = mergedWith(total);
      insets.compute(keyOf(total), (_, _) -> merged.isNone() ? null : merged);
    }
  }

  /** For a total that is no larger than the one held: whether it lets no more cross an edge. */
  boolean knows(SquadTotal total) {
    Inset held = insets.get(keyOf(total));
    return held == null || held.equals(mergedWith(total));
  }

  private Inset mergedWith(SquadTotal total) {
    return of(total).merged(total.total() - totals.gainFrom(total), total.inset(), total.total());
  }

  Inset of(SquadTotal total) {
    return insets.getOrDefault(keyOf(total), Inset.NONE);
  }

  long sum(long second, ToLongFunction<Inset> edge) {
    return during(second, second + 1).values().stream().mapToLong(edge).reduce(0, Amounts::plus);
  }

  /** Call it when totals of those seconds may have gone. */
  void forgetWithoutTotal(long fromSecond, long toSecond) {
    during(fromSecond, Math.max(fromSecond, toSecond))
        .keySet()
        .removeIf(
            key -> {
              long second = key / SquadTotal.keyOf(1, 0);
              return totals.sum(second, second + 1) == 0;
            });
  }

  boolean isEmpty() {
    return insets.isEmpty();
  }

  private Map<Long, Inset> during(long from, long to) {
    return insets.subMap(SquadTotal.keyOf(from, 0), SquadTotal.keyOf(to, 0));
  }

  void write(ByteWriter out) {
    out.list(insets.entrySet(), (one, to) -> one.getValue().write(to.varint(one.getKey())));
  }

  void restore(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      insets.put(in.varint(), Inset.read(Long.MAX_VALUE, in));
    }
  }

  /** The same under every version of the mission. */
  private static long keyOf(SquadTotal total) {
    return SquadTotal.keyOf(total.second(), total.squad());
  }
}
