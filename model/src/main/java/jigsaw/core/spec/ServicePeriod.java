package jigsaw.core.spec;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * When one agent's log counts, and the roster rows that it had before its present one.
 *
 * @param joinsMs the start of its first window, or 0 if it was there from the start
 * @param leavesMs the window edge from which it can have done nothing more
 * @param lost whether what it has not delivered is no longer awaited
 * @param earlierLog the agent that had this name before it was enrolled again, or {@link
 *     #FIRST_LOG}
 * @param earlierRows oldest first
 */
public record ServicePeriod(
    long joinsMs,
    long leavesMs,
    boolean lost,
    int earlierLog,
    List<Row> earlierRows,
    StandDowns standDowns) {
  public static final int FIRST_LOG = -1;
  public static final ServicePeriod WHOLE = joining(0, FIRST_LOG);

  /** A roster row that held until that time. */
  public record Row(AgentSpec spec, long untilMs) {}

  public static ServicePeriod joining(long joinsMs, int earlierLog) {
    return new ServicePeriod(
        joinsMs, Mission.NO_END, false, earlierLog, List.of(), StandDowns.NONE);
  }

  public boolean leaves() {
    return leavesMs != Mission.NO_END;
  }

  /** Whether a log that is sealed through that time is whole. */
  public boolean isOverBy(long timeMs) {
    return timeMs >= leavesMs;
  }

  /** When the serving period ends that holds that time, or is the next after it. */
  public long servingPeriodEndMs(long timeMs) {
    return Math.min(leavesMs, standDowns.nextFromMs(timeMs));
  }

  /** Whether some windows are decided without its markers. */
  public boolean isEverExcused() {
    return leaves() || !standDowns.isEmpty();
  }

  public ServicePeriod with(StandDowns newStandDowns) {
    return new ServicePeriod(joinsMs, leavesMs, lost, earlierLog, earlierRows, newStandDowns);
  }

  public ServicePeriod leaving(long atMs, boolean asLost) {
    return new ServicePeriod(joinsMs, atMs, asLost, earlierLog, earlierRows, standDowns);
  }

  /** For another roster, in which its earlier log has this index. */
  public ServicePeriod following(int log) {
    return new ServicePeriod(joinsMs, leavesMs, lost, log, earlierRows, standDowns);
  }

  public ServicePeriod withRows(UnaryOperator<AgentSpec> change) {
    List<Row> rows =
        earlierRows.stream().map(row -> new Row(change.apply(row.spec), row.untilMs)).toList();
    return new ServicePeriod(joinsMs, leavesMs, lost, earlierLog, rows, standDowns);
  }

  public ServicePeriod after(Row replaced) {
    List<Row> rows = Stream.concat(earlierRows.stream(), Stream.of(replaced)).toList();
    return new ServicePeriod(joinsMs, leavesMs, lost, earlierLog, rows, standDowns);
  }
}
