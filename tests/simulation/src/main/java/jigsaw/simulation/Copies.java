package jigsaw.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.host.sim.World;
import jigsaw.judge.oracle.Arrivals;

/** When each event and marker was first synced on each machine, as seen at the disks. */
final class Copies {
  /** An event by its number, or a marker by its window. */
  record Item(int agent, boolean marker, long number) {
    static Item event(int agent, long seq) {
      return new Item(agent, false, seq);
    }

    static Item marker(int agent, long window) {
      return new Item(agent, true, window);
    }

    static List<Item> all(int agent, RangeSet events, RangeSet windows) {
      return Stream.concat(
              numbers(events).mapToObj(seq -> event(agent, seq)),
              numbers(windows).mapToObj(window -> marker(agent, window)))
          .toList();
    }

    private static LongStream numbers(RangeSet set) {
      return LongStream.iterate(
          set.nextPresent(0), number -> number <= set.max(), number -> set.nextPresent(number + 1));
    }
  }

  private final Mission mission;
  private final int nodeCount;
  private final Map<Item, long[]> syncedMicros = new HashMap<>();

  private final Map<Integer, List<LogBase>> bases = new HashMap<>();

  Copies(Mission mission, int nodeCount) {
    this.mission = mission;
    this.nodeCount = nodeCount;
  }

  void synced(Item item, int node, long atMicros) {
    long[] times = syncedMicros.computeIfAbsent(item, _ -> never());
    times[node] = Math.min(times[node], atMicros);
  }

  /** Takes what another region's disks have of one agent, under this number. */
  void addAll(Copies other, int itsNumber, int agent) {
    other.syncedMicros.forEach(
        (item, times) -> {
          if (item.agent() == itsNumber) {
            syncedMicros.put(new Item(agent, item.marker(), item.number()), times);
          }
        });
  }

  /** A process starts, so no sync of the last one, which may have been held up, ends any later. */
  void restarted(int node, long atMicros) {
    for (long[] times : syncedMicros.values()) {
      times[node] =
          times[node] == Arrivals.NEVER ? Arrivals.NEVER : Math.min(times[node], atMicros);
    }
  }

  /** Some machine has stored the base. */
  void stored(LogBase base) {
    List<LogBase> own = bases.computeIfAbsent(base.agent(), _ -> new ArrayList<>());
    if (own.isEmpty() || own.getLast().version() != base.version()) {
      own.add(base);
    }
  }

  /**
   * Whether the item is a marker that a stored base has replaced: its window has expired, and the
   * base's later marker, which seals all that it would, is on two machines by then.
   */
  boolean isReplaced(Item item, long byMicros) {
    return item.marker()
        && bases.getOrDefault(item.agent(), List.of()).stream()
            .anyMatch(
                base ->
                    base.expiredWindows().contains(item.number())
                        && durableMicros(Item.marker(item.agent(), base.marker().window()))
                            <= byMicros);
  }

  boolean wasSyncedOn(Item item, int node) {
    return syncedMicros.getOrDefault(item, never())[node] != Arrivals.NEVER;
  }

  long firstMicros(Item item) {
    return Arrays.stream(syncedMicros.getOrDefault(item, never())).min().orElseThrow();
  }

  /** When the second machine synced it, or {@link Arrivals#NEVER}. */
  long durableMicros(Item item) {
    long first = Arrivals.NEVER;
    long second = Arrivals.NEVER;
    for (long atMicros : syncedMicros.getOrDefault(item, new long[0])) {
      second = Math.min(second, Math.max(first, atMicros));
      first = Math.min(first, atMicros);
    }
    return second;
  }

  String describe(Item item) {
    long[] times = syncedMicros.getOrDefault(item, never());
    return IntStream.range(0, nodeCount)
        .filter(node -> times[node] != Arrivals.NEVER)
        .mapToObj(node -> "node " + node + " at " + times[node] / 1000 + " ms")
        .collect(Collectors.joining(", ", "synced on [", "]"));
  }

  /** The times at which evidence became durable, but none before {@code fromMs}, plus a shift. */
  Arrivals arrivals(long fromMs, long shiftMs) {
    return arrivals(fromMs, shiftMs, _ -> Arrivals.NEVER);
  }

  /** The same, or when its robot began to offer it, if that was earlier. */
  Arrivals offers(long fromMs, long shiftMs, List<SentLog> logs) {
    return arrivals(fromMs, shiftMs, item -> logs.get(item.agent()).waits().offeredMs(item));
  }

  private Arrivals arrivals(long fromMs, long shiftMs, ToLongFunction<Item> offeredMs) {
    return new Arrivals() {
      @Override
      public long eventMs(int agent, int seq, long eventTimeMs) {
        return timeMs(Item.event(agent, seq));
      }

      @Override
      public long markerMs(int agent, long windowEndMs) {
        return timeMs(Item.marker(agent, mission.windowOf(windowEndMs - 1)));
      }

      private long timeMs(Item item) {
        long micros = durableMicros(item);
        if (micros == NEVER) {
          return NEVER;
        }
        long atMs = Math.min(World.START_MS + micros / 1000, offeredMs.applyAsLong(item));
        return Math.max(fromMs, atMs) + shiftMs;
      }
    };
  }

  private long[] never() {
    long[] times = new long[nodeCount];
    Arrays.fill(times, Arrivals.NEVER);
    return times;
  }
}
