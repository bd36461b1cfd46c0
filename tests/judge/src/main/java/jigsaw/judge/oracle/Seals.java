package jigsaw.judge.oracle;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;

/** When each agent becomes sealed through each window, given when its evidence arrives. */
public final class Seals {
  private final Oracle oracle;
  private final Arrivals arrivals;
  private final boolean generous;
  private final long firstWindow;
  private final long[][] sealedAtMs;
  private final int[][] latestFirst;

  /**
   * @param generous grant all that a monitor may: a later marker seals the windows before it, and
   *     an off stands even if the agent goes on to break it. Otherwise grant only what it must
   */
  public Seals(Oracle oracle, Arrivals arrivals, boolean generous) {
    this.oracle = oracle;
    this.arrivals = arrivals;
    this.generous = generous;
    firstWindow = oracle.markers().firstWindow();
    int agents = oracle.mission().agents().size();
    sealedAtMs =
        IntStream.range(0, agents).parallel().mapToObj(a -> seal(a)).toArray(long[][]::new);
    latestFirst =
        IntStream.range(0, oracle.windowCount())
            .parallel()
            .mapToObj(this::rank)
            .toArray(int[][]::new);
  }

  /** The same, had the evidence arrived at other times. */
  public Seals given(Arrivals others) {
    return new Seals(oracle, others, generous);
  }

  public Arrivals arrivals() {
    return arrivals;
  }

  public long sealedAtMs(int agent, long window) {
    return sealedAtMs[agent][(int) (window - firstWindow)];
  }

  /**
   * The last window through which the agent is sealed at this time, or the one before the first.
   */
  public long sealedThrough(int agent, long atMs) {
    int low = 0;
    int high = sealedAtMs[agent].length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sealedAtMs[agent][middle] <= atMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return firstWindow + low - 1;
  }

  public boolean allSealed(long window, long atMs) {
    return unsealed(window, atMs).findAny().isEmpty();
  }

  IntStream unsealed(long window, long atMs) {
    return Arrays.stream(latestFirst[(int) (window - firstWindow)])
        .takeWhile(agent -> sealedAtMs(agent, window) > atMs);
  }

  /** Whether only offs seal that window by then, and each is followed by one of these events. */
  boolean restsOnAnEndedOff(int agent, long window, long atMs, IntPredicate heard) {
    OracleLog log = oracle.trace().log(agent);
    Markers markers = oracle.markers();
    Held held = heldAt(atMs);
    long endMs = oracle.mission().endOf(window);
    int missingSeq = 1;
    while (missingSeq <= log.size() && held.event(agent, missingSeq)) {
      missingSeq++;
    }
    for (long w = firstWindow; w <= markers.lastWindow(); w++) {
      int seq = markers.lastSeq(agent, w);
      if (seq < missingSeq && held.marker(agent, w)) {
        boolean isOff =
            seq > 0 && log.event(seq).type() == EventType.OFF && log.event(seq).value() >= endMs;
        if (w >= window || (isOff && (seq == log.size() || !heard.test(seq + 1)))) {
          return false;
        }
      }
    }
    return sealedAtMs(agent, window) <= atMs;
  }

  /** The evidence that has arrived by this time. */
  public Held heldAt(long atMs) {
    return new Held() {
      @Override
      public boolean event(int agent, int seq) {
        return arrivals.eventMs(agent, seq, oracle.trace().log(agent).timeMs(seq)) <= atMs;
      }

      @Override
      public boolean marker(int agent, long window) {
        return arrivals.markerMs(agent, oracle.mission().endOf(window)) <= atMs;
      }

      @Override
      public boolean sealed(int agent, long window) {
        return sealedAtMs(agent, window) <= atMs && grantsOff(agent);
      }
    };
  }

  private long[] seal(int agent) {
    OracleLog log = oracle.trace().log(agent);
    long[] atMs = new long[oracle.windowCount()];
    long eventsInMs = Long.MIN_VALUE;
    for (int i = 0, seq = 1; i < atMs.length; i++) {
      for (; seq <= oracle.markers().lastSeq(agent, firstWindow + i); seq++) {
        eventsInMs = Math.max(eventsInMs, arrivals.eventMs(agent, seq, log.timeMs(seq)));
      }
      long endMs = oracle.mission().endOf(firstWindow + i);
      atMs[i] = Math.max(eventsInMs, arrivals.markerMs(agent, endMs));
    }
    for (int i = atMs.length - 2; generous && i >= 0; i--) {
      atMs[i] = Math.min(atMs[i], atMs[i + 1]);
    }
    long offUntilMs = 0;
    for (int i = 1; i < atMs.length; i++) {
      int seq = oracle.markers().lastSeq(agent, firstWindow + i - 1);
      Event last = seq == 0 ? null : log.event(seq);
      if (last != null && last.type() == EventType.OFF && grantsOff(agent)) {
        offUntilMs =
            Math.max(
                offUntilMs,
                Math.min(
                    last.value(),
                    OracleServingPeriod.endOf(oracle.mission(), agent, last.timeMs())));
      }
      boolean off = oracle.mission().endOf(firstWindow + i) <= offUntilMs;
      atMs[i] = off ? atMs[i - 1] : Math.max(atMs[i], atMs[i - 1]);
    }
    return atMs;
  }

  private boolean grantsOff(int agent) {
    return generous || oracle.breaches(agent).isEmpty();
  }

  private int[] rank(int windowOffset) {
    return IntStream.range(0, sealedAtMs.length)
        .boxed()
        .sorted(
            Comparator.comparingLong((Integer agent) -> sealedAtMs[agent][windowOffset]).reversed())
        .mapToInt(Integer::intValue)
        .toArray();
  }
}
