package jigsaw.core.change;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.geo.Geo;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.StandDown;
import jigsaw.core.spec.StandDowns;

/** An agent's range is measured from where it last resumed, whatever position its row has. */
public final class ResumedBases {
  private ResumedBases() {}

  /**
   * A row may follow a resume, into its circle.
   *
   * @throws IllegalArgumentException if a change puts a resumed agent's base anywhere else
   */
  public static void refuseMoves(Mission before, Mission after, long fromMs) {
    List<MissionItem> moved =
        IntStream.range(0, before.agents().size())
            .filter(agent -> leavesCircle(before, after, agent, fromMs))
            .mapToObj(agent -> MissionItem.ofAgent(before.agents().get(agent).name()))
            .distinct()
            .toList();
    if (!moved.isEmpty()) {
      throw new IllegalArgumentException(
          ("the roster moves %s, whose range is measured from where it last resumed. To move that,"
                  + " give 'jigsaw agent stand-down' and then 'agent resume' with --at")
              .formatted(MissionItem.listed(moved)));
    }
  }

  private static boolean leavesCircle(Mission before, Mission after, int agent, long fromMs) {
    RangeLimit was = before.agents().get(agent).rangeLimit();
    RangeLimit is = after.agents().get(agent).rangeLimit();
    StandDowns standDowns = after.service(agent).standDowns();
    StandDown last = standDowns.holds(fromMs) ? standDowns.at(fromMs) : standDowns.overBy(fromMs);
    Fix base = last == null ? null : last.base();
    return was != null
        && is != null
        && base != null
        && !was.sharesBaseWith(is)
        && Geo.distanceM(base.latE7(), base.lonE7(), is.baseLatE7(), is.baseLonE7())
            > base.radiusM();
  }
}
