package jigsaw.judge.oracle;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.StandDown;
import org.jspecify.annotations.Nullable;

/**
 * A time {@code [fromMs, toMs)} in which an agent is not stood down.
 *
 * @param fromMs 0 for one that the roster begins
 * @param base where a resume begins it, if that is known
 */
public record OracleServingPeriod(long fromMs, long toMs, @Nullable Fix base) {
  private static final OracleServingPeriod WHOLE = new OracleServingPeriod(0, Mission.NO_END, null);

  public static List<OracleServingPeriod> allOf(Mission mission, int agent) {
    List<OracleServingPeriod> servingPeriods = new ArrayList<>(List.of(WHOLE));
    for (StandDown standDown : mission.service(agent).standDowns().all()) {
      OracleServingPeriod last = servingPeriods.removeLast();
      servingPeriods.add(new OracleServingPeriod(last.fromMs, standDown.fromMs(), last.base));
      servingPeriods.add(
          new OracleServingPeriod(standDown.untilMs(), Mission.NO_END, standDown.base()));
    }
    servingPeriods.removeIf(
        servingPeriod -> Math.max(servingPeriod.fromMs, mission.startsMs()) >= servingPeriod.toMs);
    return servingPeriods;
  }

  /** Null while the agent is stood down. */
  public static @Nullable OracleServingPeriod at(Mission mission, int agent, long timeMs) {
    return mission.service(agent).standDowns().isEmpty()
        ? WHOLE
        : allOf(mission, agent).stream()
            .filter(servingPeriod -> servingPeriod.fromMs <= timeMs && timeMs < servingPeriod.toMs)
            .findAny()
            .orElse(null);
  }

  /**
   * The end of the time in service for which an event of that time says where its agent is. There
   * is none if that is stood down.
   */
  public static long endOf(Mission mission, int agent, long stampMs) {
    OracleServingPeriod servingPeriod = at(mission, agent, stampMs);
    return servingPeriod == null ? stampMs : servingPeriod.toMs;
  }

  /**
   * Whether that event exists, follows the one before with no silence between them, and the agent
   * is stood down at either.
   */
  static boolean isCarriedTo(Trace trace, int agent, int seq) {
    OracleLog log = trace.log(agent);
    if (seq > log.size()) {
      return false;
    }
    Mission mission = trace.mission();
    long silenceMs = mission.tolerance().isNone() ? 3000 : mission.tolerance().silenceMs();
    long gapMs = log.timeMs(seq) - log.timeMs(seq - 1);
    return gapMs >= 0
        && gapMs <= silenceMs
        && (at(mission, agent, log.timeMs(seq - 1)) == null
            || at(mission, agent, log.timeMs(seq)) == null);
  }

  /** The fix, unless the agent has been resumed since. */
  @Nullable Fix anchor(@Nullable Fix last) {
    return fromMs == 0 || (last != null && last.timeMs() >= fromMs) ? last : base;
  }

  /** The roster's range as it holds in this serving period. */
  public @Nullable RangeLimit rangeLimit(@Nullable RangeLimit stated) {
    if (fromMs == 0 || stated == null) {
      return stated;
    }
    return base == null
        ? null
        : new RangeLimit(base.latE7(), base.lonE7(), stated.rangeM() + base.radiusM());
  }
}
