package jigsaw.core.sample;

import java.util.List;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RangeLimit;
import jigsaw.core.spec.RuleSpec;

/**
 * Test geography for regions: west, east and far, 3 km and 30 km apart along the {@link Field}.
 * Each has a site, a zone and a cell of its own, named after it. Those named "border" lie between
 * west and east, and belong to west. Only w-2 and e-2 can reach them.
 */
public final class Borderland {
  public static final List<String> REGIONS = List.of("west", "east", "far");
  public static final double BORDER_M = 1450;
  public static final double EAST_M = 3000;
  public static final double FAR_M = 30_000;

  private Borderland() {}

  /** With the rules of {@link Field#mission}, and no end. */
  public static Mission mission() {
    Mission field =
        Field.mission(
            agent("w-1", "west", 0, 300),
            agent("w-2", "west", 1000, 700),
            agent("e-1", "east", EAST_M, 300),
            agent("e-2", "east", 2000, 700),
            agent("f-1", "far", FAR_M, 300));
    return field
        .endingAt(Mission.NO_END)
        .withRules(field.rules().stream().map(Borderland::withPlaces).toList());
  }

  /** Its squad is named after its region. */
  public static AgentSpec agent(String name, String region, double eastM, double rangeM) {
    return Field.agent(name, eastM)
        .withGroups(region + "-squad", region)
        .withRangeLimit(new RangeLimit(Field.lat(0), Field.lon(eastM), rangeM));
  }

  public static PlaceSpec place(String name, double eastM, long limit) {
    return new PlaceSpec(name, Field.square(eastM - 10, -10, 20), limit);
  }

  private static RuleSpec withPlaces(RuleSpec rule) {
    long limit = rule.defaultLimit();
    return rule.withPlaces(
        List.of(
            place("west", 0, limit),
            place("border", BORDER_M, limit),
            place("east", EAST_M, limit),
            place("far", FAR_M, limit)));
  }
}
