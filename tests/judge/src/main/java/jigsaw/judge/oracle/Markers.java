package jigsaw.judge.oracle;

import java.util.stream.IntStream;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.spec.Fix;
import org.jspecify.annotations.Nullable;

/**
 * What each agent's markers say. A marker covers the longest prefix of the log that lies before its
 * window's end.
 */
public final class Markers {
  private final Trace trace;
  private final long firstWindow;
  private final long lastWindow;
  private final int[][] lastSeq;
  private final int[][] lastFixSeq;

  Markers(Trace trace) {
    this.trace = trace;
    firstWindow = trace.mission().firstWindow();
    lastWindow = trace.lastWindow();
    int windows = Math.toIntExact(lastWindow - firstWindow + 1);
    lastSeq = new int[trace.mission().agents().size()][windows];
    lastFixSeq = new int[lastSeq.length][windows];
    IntStream.range(0, lastSeq.length).parallel().forEach(this::mark);
  }

  private void mark(int agent) {
    OracleLog log = trace.log(agent);
    int seq = 0;
    int fixSeq = 0;
    for (int i = 0; i < lastSeq[agent].length; i++) {
      while (seq < log.size() && log.timeMs(seq + 1) < trace.mission().endOf(firstWindow + i)) {
        Event event = log.event(++seq);
        fixSeq = event.hasFix() && event.timeMs() >= trace.mission().startsMs() ? seq : fixSeq;
      }
      lastSeq[agent][i] = seq;
      lastFixSeq[agent][i] = fixSeq;
    }
  }

  public long firstWindow() {
    return firstWindow;
  }

  public long lastWindow() {
    return lastWindow;
  }

  /** The marker's last number: 0 before the first window, and the log's end after the last. */
  public int lastSeq(int agent, long window) {
    if (window > lastWindow) {
      return trace.log(agent).size();
    }
    return window < firstWindow ? 0 : lastSeq[agent][(int) (window - firstWindow)];
  }

  /** The last fix that this window's marker covers, or else the roster position. */
  public @Nullable Fix anchor(int agent, long window) {
    int seq = window < firstWindow ? 0 : lastFixSeq[agent][(int) (window - firstWindow)];
    if (seq == 0) {
      return trace.mission().agents().get(agent).start();
    }
    OracleLog log = trace.log(agent);
    Fix fix =
        lastFixOf(log.event(seq))
            .heldOnlyUntil(OracleServingPeriod.endOf(trace.mission(), agent, log.timeMs(seq)));
    int next = trace.nextAboutPosition(agent, seq);
    return next <= lastSeq(agent, window) ? endedBy(fix, log.timeMs(seq), log.timeMs(next)) : fix;
  }

  /** The anchor of a fix of that time, once an event without a fix has ended any off. */
  static Fix endedBy(Fix anchor, long fixedMs, long endedMs) {
    return new Fix(
        Math.min(anchor.timeMs(), Math.max(fixedMs, endedMs)), anchor.latE7(), anchor.lonE7());
  }

  /** An event with a fix as an anchor: an off holds its position until it ends. */
  static Fix lastFixOf(Event event) {
    long timeMs =
        event.type() == EventType.OFF ? Math.max(event.timeMs(), event.value()) : event.timeMs();
    return new Fix(timeMs, event.latE7(), event.lonE7());
  }
}
