package jigsaw.control.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.region.RegionMap;
import jigsaw.api.region.SplitRecord;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.core.region.MissionFork;
import jigsaw.core.scope.Territory;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;

/**
 * The step of a {@link Growth} at which one configuration becomes two. The old control group
 * commits that of the nodes which stay. Each new node that sees it works out the other from the
 * halted one.
 */
public final class RegionSplit {
  /**
   * Followed by the id of an order for which other regions are being prepared. No split divides
   * one.
   */
  public static final String PENDING_ORDER = "pending/";

  private static final String FOUNDED = "region-founded";

  private RegionSplit() {}

  /** The last revision whose audit entry the region that this one left has too; or 0. */
  public static long inheritedThrough(Configuration current) {
    return current.audit().stream()
        .filter(entry -> entry.order().action().equals(FOUNDED))
        .mapToLong(entry -> entry.revision() - 1)
        .max()
        .orElse(0);
  }

  /** When these nodes left those of another region, or 0. */
  public static long foundedMs(Configuration current) {
    long inherited = inheritedThrough(current);
    return inherited == 0 ? 0 : current.entryAt(inherited + 1).orElseThrow().atMs();
  }

  /** For the nodes that stay. It commits only as the very next revision after that halt. */
  public static Administration.Change after(long halt, long position) {
    return (current, _) -> {
      if (current.revision() != halt || !Growth.isHalted(current)) {
        throw new RefusedChangeException("the shard has gone on");
      }
      Growth growth = Growth.in(current).orElseThrow();
      MissionFork fork = growth.fork(current);
      Configuration next =
          withSlice(current, fork.slice(growth.rest()))
              .withRegionMap(regionMapOf(current, growth, fork, position));
      if (!growth.rest().equals(current.region())) {
        next = next.withSetting(Growth.BORROWED_NAME, "");
      }
      return new Outcome(
          new Growth(growth.region(), growth.rest(), growth.nodes(), halt, true).storedIn(next),
          List.of("region " + growth.region() + " decides by itself"));
    };
  }

  /** Once the new region runs, its nodes need hear nothing more from these. */
  public static Outcome finish(Configuration current) {
    Growth growth =
        Growth.in(current)
            .filter(Growth::split)
            .orElseThrow(() -> new RefusedChangeException("no region has been split off"));
    return new Outcome(
        without(current, growth.nodes()::contains), List.of("+ region " + growth.region()));
  }

  /** The placement as other regions should know it. */
  public static Placement published(Configuration current) {
    return Growth.in(current)
        .filter(Growth::split)
        .map(
            growth ->
                without(current, growth.nodes()::contains)
                    .placement()
                    .withVersion(current.placement().version()))
        .orElse(current.placement());
  }

  /** With that region map, and with the homes of any region that is new in it. */
  public static Configuration knowing(Configuration current, RegionMap later) {
    Configuration next = current.withRegionMap(later);
    for (RegionMap.Region region : later.regions()) {
      if (region.splitRecord() != null && current.regionMap().region(region.name()).isEmpty()) {
        next = withSlice(next, region.splitRecord().taken().applyTo(next.mission(), region.name()));
      }
    }
    return next;
  }

  /** Whether the node is on the other side of a split. */
  public static boolean excludes(Configuration configuration, int node) {
    List<Placement.Node> nodes = published(configuration).nodes();
    return node < nodes.size() && nodes.get(node).hasDeparted();
  }

  /** What a node is to follow when it is told of a later configuration, if anything. */
  public static Optional<Configuration> forNode(int node, Configuration held, Configuration told) {
    if (!excludes(told, node)) {
      return Optional.of(told);
    }
    return Growth.in(told)
        .filter(growth -> growth.nodes().contains(node) && growth.halt() == held.revision())
        .map(growth -> ofNewRegion(held, growth, told));
  }

  /** Every later configuration of the other side gives the same one. */
  private static Configuration ofNewRegion(
      Configuration halted, Growth growth, Configuration told) {
    MissionFork fork = growth.fork(halted);
    String added = growth.region().equals(halted.region()) ? growth.rest() : growth.region();
    long position =
        Objects.requireNonNull(told.regionMap().region(added).orElseThrow().splitRecord())
            .position();
    AuditEntry split = told.entryAt(growth.halt() + 1).orElseThrow();
    // An image of the control log may end in an entry that never committed. Two revisions outrank
    // it.
    return onNewNodes(halted, growth, fork)
        .withRegionMap(regionMapOf(halted, growth, fork, position))
        .audited(split.atMs(), split.order(), split.changes())
        .audited(
            split.atMs(),
            new Order("founded " + growth.halt(), "the cluster", FOUNDED, "it was split off"),
            List.of());
  }

  private static Configuration onNewNodes(Configuration halted, Growth growth, MissionFork fork) {
    Configuration next =
        without(
            withSlice(halted, fork.slice(growth.region())), node -> !growth.nodes().contains(node));
    Placement its = next.placement();
    return next.withoutSetting(Growth.BORROWED_NAME)
        .withPlacement(
            new Placement(
                its.version(),
                its.nodes(),
                its.stripes(),
                its.squadReplicas(),
                List.of(growth.members()),
                growth.members(),
                its.shardOfPlace(),
                its.memberships(),
                List.of()));
  }

  /**
   * No nodes change their partner, so no mirror begins again. The new ones get the region that
   * mirrors fewest.
   */
  private static RegionMap regionMapOf(
      Configuration halted, Growth growth, MissionFork fork, long position) {
    RegionMap regionMap = halted.regionMap();
    RegionMap.Region before =
        regionMap.region(halted.region()).orElse(new RegionMap.Region("", List.of(), 0, "", 0, ""));
    List<String> partners = regionMap.regions().stream().map(RegionMap.Region::partner).toList();
    String idlest =
        Stream.concat(
                Stream.of(growth.rest()),
                regionMap.names().stream().filter(name -> !name.equals(growth.region())))
            .min(Comparator.comparingInt(name -> Collections.frequency(partners, name)))
            .orElseThrow();
    List<RegionMap.Region> sides = new ArrayList<>();
    for (String side : List.of(growth.rest(), growth.region())) {
      boolean stays = side.equals(growth.rest());
      Placement placement =
          (stays ? without(halted, growth.nodes()::contains) : onNewNodes(halted, growth, fork))
              .placement();
      String kept = before.partner().isEmpty() ? growth.region() : before.partner();
      sides.add(
          new RegionMap.Region(
              side,
              placement.nodes(),
              placement.version(),
              stays ? kept : idlest,
              before.epoch(),
              side,
              before.shownUntilMs(),
              side.equals(before.name())
                  ? before.splitRecord()
                  : new SplitRecord(
                      fork.partOf(side), stays, position, halted.placement().version())));
    }
    return regionMap.knowing(new RegionMap(sides, Territory.NONE));
  }

  /**
   * Squads that have become guests get an epoch with no members, so that any copy left here is
   * deleted.
   */
  private static Configuration withSlice(Configuration current, Mission slice) {
    Placement placement = current.placement();
    Roster roster = new Roster(slice);
    Map<Integer, Membership> gone = new TreeMap<>();
    for (int squad = 0; squad < roster.squadCount(); squad++) {
      if (slice.homes().isGuestSquad(roster.squadName(squad))
          && !placement.squadReplicas().get(squad).isEmpty()) {
        gone.put(squad, placement.membership(squad).restoredOnto(List.of()));
      }
    }
    return current.withMission(slice).withPlacement(placement.withMemberships(gone));
  }

  private static Configuration without(Configuration current, IntPredicate departs) {
    List<Placement.Node> nodes = new ArrayList<>(current.placement().nodes());
    Configuration next = current.withoutSetting(Growth.SETTING);
    for (int node = 0; node < nodes.size(); node++) {
      if (departs.test(node) && !nodes.get(node).isRevoked()) {
        nodes.set(node, nodes.get(node).departed());
        next = NodeChanges.withDrained(next, nodes.get(node).name());
      }
    }
    return next.withPlacement(current.placement().withNodes(nodes));
  }
}
