package jigsaw.control;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.wire.Placement;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;

/** Missions and nodes to place. */
public final class Fleets {
  private Fleets() {}

  /** Squads of two agents, and 120 sites on a grid, 12 wide. */
  public static Mission mission(int squads) {
    List<AgentSpec> agents = IntStream.range(0, 2 * squads).mapToObj(i -> agent(i, i / 2)).toList();
    GeometryFactory shapes = new GeometryFactory();
    List<PlaceSpec> sites =
        IntStream.range(0, 120)
            .mapToObj(
                i ->
                    new PlaceSpec(
                        "p" + i, shapes.createPoint(new Coordinate(i % 12, i - i % 12)), 0))
            .toList();
    RuleSpec rule =
        new RuleSpec("jigsaw", "collection", RuleSpec.Scope.REACH, sites, 10_000, List.of("k"));
    return new Mission("m", 1, 0, Mission.NO_END, 10_000, 30, agents, List.of(), List.of(rule));
  }

  public static AgentSpec agent(int index, int squad) {
    return new AgentSpec(
        "a" + index, "s" + squad, "r", null, 1, List.of(), 0, 1, AgentSpec.NO_AREA, "");
  }

  public static List<Placement.Node> nodes(int count, int sites) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Placement.Node("n" + i, "site" + i % sites, "host" + i, 1, 2, 3))
        .toList();
  }

  /** The members of every squad and group. */
  public static List<List<Integer>> setsOf(Placement placement) {
    List<List<Integer>> sets = new ArrayList<>(placement.squadReplicas());
    sets.addAll(placement.shardMembers());
    sets.add(placement.controlMembers());
    return sets;
  }
}
