package jigsaw.client.folder;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.region.RegionMap;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.wire.Placement;

/**
 * All regions' placements as one, for tools that start, watch or break nodes. No node runs by it,
 * and it does not say which shard has a place.
 */
public final class WholePlacement {
  private WholePlacement() {}

  /** The nodes that the cluster was made with, which are {@code first}'s, keep their indexes. */
  public static List<Placement.Node> nodes(Stream<Placement> regions, RegionMap first) {
    Map<String, Placement.Node> nodes = new LinkedHashMap<>();
    Stream.concat(
            first.regions().stream().map(RegionMap.Region::nodes), regions.map(Placement::nodes))
        .flatMap(List::stream)
        .filter(node -> !node.hasDeparted())
        .forEach(node -> nodes.put(node.name(), node));
    return List.copyOf(nodes.values());
  }

  public static Placement of(Mission whole, List<Configuration> regions, RegionMap first) {
    List<Placement.Node> nodes = nodes(regions.stream().map(Configuration::placement), first);
    List<String> names = nodes.stream().map(Placement.Node::name).toList();
    Map<String, List<Integer>> squads = new HashMap<>();
    List<List<Integer>> shards = new ArrayList<>();
    List<Integer> control = new ArrayList<>();
    for (Configuration region : regions) {
      Placement own = region.placement();
      List<Integer> indexes = own.nodes().stream().map(node -> names.indexOf(node.name())).toList();
      UnaryOperator<List<Integer>> renumber = set -> set.stream().map(indexes::get).toList();
      Roster roster = new Roster(region.mission());
      IntStream.range(0, roster.squadCount())
          .filter(squad -> !own.squadReplicas().get(squad).isEmpty())
          .forEach(
              squad ->
                  squads.put(
                      roster.squadName(squad), renumber.apply(own.squadReplicas().get(squad))));
      own.shardMembers().forEach(members -> shards.add(renumber.apply(members)));
      control.addAll(renumber.apply(own.controlMembers()));
    }
    Roster roster = new Roster(whole);
    return new Placement(
        1,
        nodes,
        regions.getFirst().placement().stripes(),
        IntStream.range(0, roster.squadCount())
            .mapToObj(squad -> squads.get(roster.squadName(squad)))
            .toList(),
        List.copyOf(shards),
        List.copyOf(control),
        List.of());
  }
}
