package jigsaw.control.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.api.region.RegionMap;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.SummedZone;
import jigsaw.wire.Placement;

/**
 * The first configurations of a regional cluster. The same input gives the same ones.
 *
 * @param whole the mission with its own numbering, in which each squad and place has its home
 * @param regions each region's configuration, in the region map's order
 */
public record Founding(Mission whole, List<Configuration> regions) {
  /**
   * Splits the mission, and places each slice on its region's nodes.
   *
   * @param nodes by region of the roster, at least three. No two may share a name
   * @throws IllegalArgumentException with the cause, for a person
   */
  public static Founding of(
      Mission mission, SequencedMap<String, List<Placement.Node>> nodes, int stripes) {
    return of(mission, nodes, stripes, SummedZone.MOST_GUESTS);
  }

  /** The same, where a zone is summed up if it would make more guests than that. */
  public static Founding of(
      Mission mission,
      SequencedMap<String, List<Placement.Node>> nodes,
      int stripes,
      int mostGuests) {
    List<String> names = List.copyOf(nodes.keySet());
    MissionSplit split = new MissionSplit(mission, names, mostGuests);
    List<RegionMap.Region> entries = new ArrayList<>();
    for (String name : names) {
      // In a ring, each region mirrors exactly one other.
      String partner = names.size() == 1 ? "" : names.get((entries.size() + 1) % names.size());
      entries.add(new RegionMap.Region(name, List.copyOf(nodes.get(name)), 1, partner, 0, name));
    }
    RegionMap regionMap = new RegionMap(List.copyOf(entries), split.territory());
    List<Configuration> regions = new ArrayList<>();
    for (RegionMap.Region region : entries) {
      Mission slice = split.slice(region.name());
      regions.add(
          FormatSetting.forNewCluster(
              new Configuration(slice, PlacementPlanner.plan(slice, region.nodes(), stripes))
                  .withRegionMap(regionMap)));
    }
    return new Founding(split.whole(), List.copyOf(regions));
  }

  public RegionMap regionMap() {
    return regions.getFirst().regionMap();
  }

  public Configuration region(String name) {
    return regions.get(regionMap().names().indexOf(name));
  }
}
