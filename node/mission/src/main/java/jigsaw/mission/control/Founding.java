package jigsaw.mission.control;

import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.SummedZone;
import jigsaw.mission.atlas.Atlas;
import jigsaw.wire.Placement;

/**
 * The first configurations of a regional cluster. The same input gives the same ones.
 *
 * @param whole the mission with its own numbering, in which each squad and place has its home
 * @param regions each region's configuration, in the atlas's order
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
    List<Atlas.Region> entries = new ArrayList<>();
    for (String name : names) {
      // In a ring, each region mirrors exactly one other.
      String partner = names.size() == 1 ? "" : names.get((entries.size() + 1) % names.size());
      entries.add(new Atlas.Region(name, List.copyOf(nodes.get(name)), 1, partner, 0, name));
    }
    Atlas atlas = new Atlas(List.copyOf(entries), split.ground());
    List<Configuration> regions = new ArrayList<>();
    for (Atlas.Region region : entries) {
      Mission slice = split.slice(region.name());
      regions.add(
          FormatSetting.forNewCluster(
              new Configuration(slice, PlacementPlanner.plan(slice, region.nodes(), stripes))
                  .withAtlas(atlas)));
    }
    return new Founding(split.whole(), List.copyOf(regions));
  }

  public Atlas atlas() {
    return regions.getFirst().atlas();
  }

  public Configuration region(String name) {
    return regions.get(atlas().names().indexOf(name));
  }
}
