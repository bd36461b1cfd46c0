package jigsaw.judge.oracle;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * By when whoever decides must have heard of a log. What it had heard before a window's end binds
 * that window's Clear. Any thread may ask.
 */
public final class Hearing {
  private final Oracle oracle;
  private final Arrivals heard;
  private final Map<Integer, long[]> prefixesMs = new ConcurrentHashMap<>();

  public Hearing(Oracle oracle, Arrivals heard) {
    this.oracle = oracle;
    this.heard = heard;
  }

  /** Whether it had heard of this event and all before it. */
  public boolean knows(int agent, long seq, long atMs) {
    return prefixesMs.computeIfAbsent(agent, this::prefixesMs)[(int) seq] < atMs;
  }

  /** Whether it had heard of this window's marker and all that it counts. */
  boolean knowsSealed(int agent, long window, long atMs) {
    return heard.markerMs(agent, oracle.mission().endOf(window)) < atMs
        && knows(agent, oracle.markers().lastSeq(agent, window), atMs);
  }

  private long[] prefixesMs(int agent) {
    OracleLog log = oracle.trace().log(agent);
    long[] atMs = new long[log.size() + 1];
    for (int seq = 1; seq <= log.size(); seq++) {
      atMs[seq] = Math.max(atMs[seq - 1], heard.eventMs(agent, seq, log.timeMs(seq)));
    }
    return atMs;
  }
}
