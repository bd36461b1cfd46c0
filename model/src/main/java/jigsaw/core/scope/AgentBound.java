package jigsaw.core.scope;

import java.util.List;
import java.util.Set;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Geo;
import jigsaw.core.geo.Shape;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RuleSpec;
import org.jspecify.annotations.Nullable;

/**
 * All that an agent within its limits could ever reach, however long it is unheard. It is rounded
 * further outwards than reach is, so an agent never blocks a place outside its bound.
 *
 * @param errorM how far outside its area or range an honest piece may count
 * @param sensorM how much further it can collect
 */
public record AgentBound(
    @Nullable Shape area, @Nullable RangeLimit rangeLimit, double errorM, double sensorM) {
  private static final double OUTWARD_FACTOR = 1.02;
  private static final double OUTWARD_M = 10;

  /** {@code areas} are the shapes of the mission's areas. */
  public static AgentBound of(AgentSpec row, Mission mission, List<Shape> areas) {
    return new AgentBound(
        row.area() == AgentSpec.NO_AREA ? null : areas.get(row.area()),
        row.rangeLimit(),
        mission.positionErrorM() + mission.tolerance().fixM(),
        row.kinds().isEmpty() || !row.isBounded() ? 0 : row.sensorRangeM());
  }

  /** Holds every place that it touches. */
  public Box box() {
    if (area != null) {
      return area.box().grown(marginM(true));
    }
    return rangeLimit == null
        ? Box.EVERYWHERE
        : Box.around(
            rangeLimit.baseLatE7(),
            rangeLimit.baseLonE7(),
            rangeLimit.rangeM() * OUTWARD_FACTOR + marginM(true));
  }

  public boolean touches(RuleSpec rule, Shape place) {
    double marginM = marginM(rule.hasSites());
    if (rangeLimit != null
        && place.distanceM(rangeLimit.baseLatE7(), rangeLimit.baseLonE7())
            > rangeLimit.rangeM() * OUTWARD_FACTOR + marginM) {
      return false;
    }
    Disc around = Disc.around(place.box());
    return area == null
        || (area.box().grown(marginM).intersects(place.box())
            && area.distanceM(around.latE7(), around.lonE7()) <= around.radiusM() + marginM);
  }

  /** The regions whose territory it touches. */
  public Set<String> over(Territory territory) {
    return area == null && rangeLimit == null
        ? territory.posts().keySet()
        : territory.under(box(), this::metresFrom);
  }

  private double metresFrom(int latE7, int lonE7) {
    double beyondRangeM =
        rangeLimit == null
            ? 0
            : Geo.distanceM(latE7, lonE7, rangeLimit.baseLatE7(), rangeLimit.baseLonE7())
                - rangeLimit.rangeM() * OUTWARD_FACTOR;
    return Math.max(beyondRangeM, area == null ? 0 : area.distanceM(latE7, lonE7)) - marginM(true);
  }

  private double marginM(boolean sensing) {
    return (errorM + (sensing ? sensorM : 0)) * OUTWARD_FACTOR + OUTWARD_M;
  }
}
