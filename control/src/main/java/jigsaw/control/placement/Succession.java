package jigsaw.control.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.region.RegionMap;
import jigsaw.control.admin.Outcome;
import jigsaw.core.spec.Mission;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;

/**
 * What a region's configuration says of take-overs. Each is a restore from the mirror, onto
 * stand-ins for all the region's nodes.
 */
public final class Succession {
  /** The action in the audit log when a node of an earlier epoch has handed over its part. */
  public static final String HANDED_OVER = "region-handed-over";

  /**
   * Followed by the name of a node that a take-over has left behind. It holds the peers' address.
   */
  private static final String FORMER_NODE = "former-node/";

  private static final String SHOWN_UNTIL = "former-epochs-shown-until";
  private static final String STOPPED = "superseded-at";

  private Succession() {}

  /**
   * The first configuration of the region's new epoch. The same input gives the same one.
   *
   * @param mirrored the latest that the mirror holds
   * @param region the region map's entry that the partner has committed
   * @param host the partner's own entry
   */
  public static Configuration begin(
      Configuration mirrored, RegionMap.Region region, RegionMap.Region host) {
    Configuration next = shownUntil(NodeChanges.knowing(mirrored, region.nodes()), Mission.NO_END);
    next = next.withRegionMap(next.regionMap().with(region).with(host));
    for (Placement.Node node : mirrored.placement().nodes()) {
      if (!node.isRevoked()
          && !region.nodes().contains(node)
          && !next.regionMap().runsOnRevokedHost(node.name())) {
        next = next.withSetting(FORMER_NODE + node.name(), node.host() + " " + node.peerPort());
      }
    }
    next = next.withPlacement(ontoStandIns(next.placement()));
    return Restores.begin(next, List.of(markOf(region.epoch())), LaterState.NONE, region.epoch())
        .audited(
            region.epoch(),
            new Order(
                "take-over " + region.epoch(),
                "the cluster",
                "taken-over",
                "region " + region.host() + " was ordered to run it"),
            region.nodes().stream()
                .filter(node -> !node.isRevoked())
                .map(node -> "+ node " + node.name())
                .toList());
  }

  /**
   * An earlier epoch may have shown the windows before this time as decided; 0 if there is none. It
   * has no end until the doubt has.
   */
  private static long shownUntilMs(Configuration configuration) {
    return Long.parseLong(configuration.settings().getOrDefault(SHOWN_UNTIL, "0"));
  }

  /**
   * The same by region, for this one and for those of its guests that have been taken over. A
   * neighbour may have shown Violations at this region's places.
   */
  public static Map<String, Long> shownUntilMsByRegion(Configuration configuration) {
    Mission mission = configuration.mission();
    Map<String, Long> times = new TreeMap<>();
    for (RegionMap.Region region : configuration.regionMap().regions()) {
      if (region.epoch() > 0 && region.name().equals(configuration.region())) {
        times.put(region.name(), shownUntilMs(configuration));
      } else if (region.epoch() > 0
          && IntStream.range(0, mission.agents().size())
              .mapToObj(mission::homeOfAgent)
              .anyMatch(region.name()::equals)) {
        times.put(region.name(), Math.max(mission.edgeFrom(region.epoch()), region.shownUntilMs()));
      }
    }
    return times;
  }

  /** By region of a guest, the end of the window in which it was last taken over. */
  public static Map<String, Long> othersLostUntilMs(Configuration configuration) {
    Map<String, Long> times = shownUntilMsByRegion(configuration);
    times.remove(configuration.region());
    times.replaceAll(
        (name, _) ->
            configuration
                .mission()
                .edgeFrom(configuration.regionMap().region(name).orElseThrow().epoch()));
    return times;
  }

  /** An earlier epoch turns out to have run on until that window's end. */
  public static Configuration mayHaveShownUntil(Configuration current, long untilMs) {
    return shownUntil(
        tellingNeighbours(current, untilMs), Math.max(shownUntilMs(current), untilMs));
  }

  static Configuration resumed(Configuration current, long nowMs) {
    long edgeMs = current.mission().edgeFrom(nowMs);
    if (shownUntilMs(current) != Mission.NO_END) {
      return current;
    }
    return StandInMoves.spreading(shownUntil(tellingNeighbours(current, edgeMs), edgeMs));
  }

  /** The placement's version rises too, since other regions take the entry with the higher one. */
  private static Configuration tellingNeighbours(Configuration current, long untilMs) {
    Placement next = current.placement().withNodes(current.placement().nodes());
    RegionMap.Region own = current.regionMap().region(current.region()).orElseThrow();
    return current
        .withPlacement(next)
        .withRegionMap(current.regionMap().with(own.placedBy(next).shownUntil(untilMs)));
  }

  /** The last order of an epoch that has heard of a later one. */
  public static Outcome stop(Configuration current, long nowMs) {
    return new Outcome(
        Restores.doubting(current, nowMs).withSetting(STOPPED, Long.toString(nowMs)),
        List.of("it decides no more"));
  }

  /** When this epoch was {@linkplain #stop stopped}, if it was. */
  public static OptionalLong stoppedMs(Configuration configuration) {
    return Stream.ofNullable(configuration.settings().get(STOPPED))
        .mapToLong(Long::parseLong)
        .findFirst();
  }

  private static Configuration shownUntil(Configuration current, long untilMs) {
    return current.withSetting(SHOWN_UNTIL, Long.toString(untilMs));
  }

  /** The {@code RestoreMark} that the epoch's first configuration has taken up. */
  public static long markOf(long epoch) {
    return epoch | 1;
  }

  /** The nodes of earlier epochs, which may yet come back and hand over what they had shown. */
  public static List<Placement.Node> formerNodes(Configuration configuration) {
    List<Placement.Node> nodes = new ArrayList<>();
    for (Placement.Node node : configuration.placement().nodes()) {
      String[] address =
          configuration.settings().getOrDefault(FORMER_NODE + node.name(), "").split(" ", -1);
      nodes.add(
          address.length < 2
              ? node.revoked()
              : new Placement.Node(
                  node.name(), node.site(), address[0], 0, Integer.parseInt(address[1]), 0));
    }
    return List.copyOf(nodes);
  }

  /** For a former node that is in the wrong hands. Empty if there is none of that name. */
  public static Optional<Outcome> distrust(Configuration current, String name) {
    return current.settings().getOrDefault(FORMER_NODE + name, "").isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Outcome(
                current.withSetting(FORMER_NODE + name, ""),
                List.of("- the certificates of " + name)));
  }

  private static Placement ontoStandIns(Placement old) {
    List<List<Integer>> squads =
        old.squadReplicas().stream().map(set -> standInsOf(set, old)).toList();
    Map<Integer, Membership> memberships = new TreeMap<>();
    for (int squad = 0; squad < squads.size(); squad++) {
      if (!squads.get(squad).isEmpty()) {
        memberships.put(squad, old.membership(squad).restoredOnto(squads.get(squad)));
      }
    }
    return new Placement(
        old.version(),
        old.nodes(),
        old.stripes(),
        squads,
        old.shardMembers().stream().map(set -> standInsOf(set, old)).toList(),
        standInsOf(old.controlMembers(), old),
        old.shardOfPlace(),
        memberships,
        old.addedShards().stream().map(set -> standInsOf(set, old)).toList());
  }

  /**
   * A member that was already revoked has no stand-in of its own, and any other takes its place.
   */
  private static List<Integer> standInsOf(List<Integer> members, Placement placement) {
    List<Placement.Node> nodes = placement.nodes();
    List<Integer> free =
        new ArrayList<>(
            IntStream.range(0, nodes.size())
                .filter(node -> !nodes.get(node).isRevoked())
                .boxed()
                .toList());
    List<Optional<Integer>> own =
        members.stream()
            .map(
                member ->
                    free.stream()
                        .filter(
                            node ->
                                node.equals(member)
                                    || nodes
                                        .get(node)
                                        .standsInFor()
                                        .equals(nodes.get(member).name()))
                        .findFirst())
            .toList();
    own.forEach(standIn -> standIn.ifPresent(free::remove));
    return own.stream().map(standIn -> standIn.orElseGet(free::removeFirst)).toList();
  }
}
