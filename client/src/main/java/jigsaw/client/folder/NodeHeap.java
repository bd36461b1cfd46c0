package jigsaw.client.folder;

import java.util.List;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.region.RegionMap;

/**
 * How much heap a node is given.
 *
 * @param ownMib for its own region's work
 * @param mostMib with room for a take-over, which runs the lost region in the same process
 */
public record NodeHeap(int ownMib, int mostMib) {
  private static final int LEAST_MIB = 1280;

  // A node knows its region's roster and guests, and holds its share of the agents. Both include
  // the collector's room.
  private static final int KNOWN_AGENTS_PER_MIB = 80;
  private static final int HELD_AGENTS_PER_MIB = 9;

  // A reader of the whole fleet's feed or map has its node hold every region's slice meanwhile.
  private static final int FEW_REGIONS = 12;
  private static final int MIB_PER_REGION = 16;

  /** The part of that much heap within which the collector tries to stay. */
  public static long usualOf(long heap) {
    return heap * 3 / 4;
  }

  /** If the region that it mirrors is not among the {@code known}, that is taken to be as large. */
  public static NodeHeap of(Configuration own, List<Configuration> known) {
    int mirroredMib = 0;
    for (RegionMap.Region other : own.regionMap().regions()) {
      if (other.partner().equals(own.region())) {
        Configuration its =
            known.stream().filter(one -> one.region().equals(other.name())).findAny().orElse(own);
        mirroredMib = Math.max(mirroredMib, mibFor(its));
      }
    }
    int readerMib = Math.max(0, own.regionMap().regions().size() - FEW_REGIONS) * MIB_PER_REGION;
    return new NodeHeap(mibFor(own), mibFor(own) + mirroredMib + readerMib);
  }

  private static int mibFor(Configuration region) {
    int agents = region.mission().agents().size();
    return mibFor(agents, heldOf(agents, region.placement().nodes().size()));
  }

  /** For a node that knows of so many agents, and holds the evidence of some of them. */
  public static int mibFor(int agents, int held) {
    return Math.max(LEAST_MIB, agents / KNOWN_AGENTS_PER_MIB + held / HELD_AGENTS_PER_MIB);
  }

  /** How many agents' evidence each node holds, if its three copies are spread evenly. */
  public static int heldOf(int agents, int nodes) {
    return 3 * agents / Math.max(3, nodes);
  }
}
