package jigsaw.control.placement;

import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.proto.RegionMessages;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.core.bytes.Release;
import jigsaw.core.region.Heirs;
import jigsaw.core.region.MissionFork;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.text.Unicode;
import jigsaw.schema.growth.StoredGrowth;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;

/**
 * A region of the roster is getting nodes of its own. They join the nodes that are its home, take
 * its squads, and get images of the Raft groups. Then the shard halts for one revision, and if the
 * images are whole by the next, that is the {@link RegionSplit}. The protocol is in
 * docs/internals/regions.md.
 *
 * @param rest what the nodes that stay will be called
 * @param nodes the new ones, by index
 * @param halt the revision at which the shard was last halted, or 0
 * @param split whether the split followed that
 */
public record Growth(String region, String rest, List<Integer> nodes, long halt, boolean split) {
  /** The action of the audit entry that ends it. */
  public static final String DONE = "region-added";

  static final String SETTING = "growth";

  /** It is set on nodes that got their region's name only because they needed one. */
  static final String BORROWED_NAME = "borrowed-name";

  /** The one that is under way. Draining or revoking a new node before the split calls it off. */
  public static Optional<Growth> in(Configuration configuration) {
    return Optional.ofNullable(configuration.settings().get(SETTING))
        .map(text -> RegionMessages.parse(StoredGrowth.parser(), Base64.getDecoder().decode(text)))
        .map(
            one ->
                new Growth(
                    one.getRegion(),
                    one.getRest(),
                    List.copyOf(one.getNodesList()),
                    one.getHalt(),
                    one.getSplit()))
        .filter(
            one ->
                one.split || Collections.disjoint(one.nodes, NodeChanges.drained(configuration)));
  }

  public static List<Integer> newNodes(Configuration configuration) {
    return in(configuration).map(Growth::nodes).orElse(List.of());
  }

  /** Any next revision ends the halt. */
  public static boolean isHalted(Configuration configuration) {
    return in(configuration).filter(one -> one.halt == configuration.revision()).isPresent();
  }

  /** The operator's order. */
  public static Administration.Change begin(String name, List<Placement.Node> added) {
    return (current, nowMs) -> {
      List<String> homed = MissionFork.regionsHomedIn(current.mission());
      refuseUnlessPossible(current, name, homed, added);
      String region = homed.get(Unicode.indexOf(homed, name));
      Configuration next = current.withoutSetting(SETTING);
      List<String> changes = new ArrayList<>();
      for (Placement.Node node : added) {
        Outcome joined = NodeChanges.add(node).applyTo(next, nowMs);
        next = joined.next();
        changes.addAll(joined.changes());
      }
      List<String> others = homed.stream().filter(other -> !other.equals(region)).toList();
      if (others.isEmpty()) {
        for (Placement.Node node :
            current.placement().nodes().stream().filter(one -> !one.isRevoked()).toList()) {
          next = NodeChanges.drain(node.name()).applyTo(next, nowMs).next();
          changes.add("- node " + node.name() + ", which is the home of no other region");
        }
        return new Outcome(next.withoutSetting(BORROWED_NAME), changes);
      }
      String rest = others.contains(current.region()) ? current.region() : others.getFirst();
      List<Integer> nodes =
          IntStream.range(current.placement().nodes().size(), next.placement().nodes().size())
              .boxed()
              .toList();
      changes.add("+ region " + region);
      if (!rest.equals(current.region())) {
        changes.add(
            "the nodes that were its home become region "
                + rest
                + ", the home of "
                + String.join(", ", others));
      }
      return new Outcome(new Growth(region, rest, nodes, 0, false).storedIn(next), changes);
    };
  }

  private static void refuseUnlessPossible(
      Configuration current, String name, List<String> homed, List<Placement.Node> added) {
    Set<String> named =
        current.regionMap().regions().stream()
            .flatMap(region -> region.nodes().stream())
            .map(Placement.Node::name)
            .collect(Collectors.toSet());
    List<String> hosted =
        current.regionMap().regions().stream()
            .filter(other -> other.host().equals(current.region()))
            .map(other -> other.name())
            .filter(other -> !other.equals(current.region()))
            .toList();
    String cause = "";
    if (in(current).isPresent()) {
      cause =
          "region "
              + in(current).get().region
              + " is still being added; finish that first, or drain one of its nodes to call it off";
    } else if (Unicode.contains(current.regionMap().names(), name)
        && !(Unicode.contains(homed, name) && current.settings().containsKey(BORROWED_NAME))) {
      cause = "region " + name + " already has nodes of its own";
    } else if (!Unicode.contains(homed, name)) {
      cause =
          "these nodes are the home of no region named '"
              + name
              + "', only of "
              + String.join(", ", homed);
    } else if (homed.size() == 1 && !current.regionMap().isRegional()) {
      cause =
          "the roster has no other region; to change the nodes, use 'cluster add' and 'cluster drain'";
    } else if (added.size() < PlacementPlanner.COPIES) {
      cause = "a region needs at least three nodes";
    } else if (!current.mission().homes().summed().isEmpty()) {
      cause = "regions sum up a zone, whose totals cannot be divided afterwards";
    } else if (added.stream().map(Placement.Node::name).anyMatch(named::contains)) {
      cause = "another region has a node of one of those names";
    } else if (current.placement().shardCount() > 1 && homed.size() > 1) {
      cause =
          "its home has "
              + current.placement().shardCount()
              + " shards, and only nodes with one can be split";
    } else if (Restores.doubtSinceMs(current).isPresent()) {
      cause = "its home may have lost orders; run 'cluster resume' first";
    } else if (current.placement().nodes().stream()
        .anyMatch(node -> node.isStandIn() && !node.isRevoked())) {
      cause = "its home has been taken over; run 'cluster hand-back' first";
    } else if (Unicode.same(name, current.region()) && !hosted.isEmpty()) {
      cause =
          "its home runs stand-ins, and is known as their host by that name; run 'cluster hand-back %s' first"
              .formatted(hosted.getFirst());
    } else if (!current.plans().isEmpty()) {
      cause =
          "its home has planned changes of the mission; cancel them, and plan them again afterwards";
    }
    if (!cause.isEmpty()) {
      throw new RefusedChangeException(cause);
    }
  }

  /** The split looks for both its sides in the roster, by the names that they had at the order. */
  public static void refuseRenaming(Configuration current, Mission after) {
    Growth growth = in(current).filter(one -> !one.split).orElse(null);
    if (growth == null) {
      return;
    }
    Heirs was = new Heirs(current.mission());
    Heirs is = new Heirs(after);
    for (RosterRegion side : RosterRegion.named(List.of(growth.region, growth.rest))) {
      if (was.of(side).contains(side) && !is.of(side).contains(side)) {
        throw new RefusedChangeException(
            "region %s cannot be renamed while 'cluster add-region %s' is under way; finish that first"
                .formatted(side.name(), growth.region));
      }
    }
  }

  /**
   * The new region's members of each Raft group. Each gets the image of the present member in its
   * position.
   */
  public List<Integer> members() {
    return nodes.subList(0, PlacementPlanner.COPIES);
  }

  MissionFork fork(Configuration current) {
    // Both sides go by the stored format, since one may have split under an earlier release.
    boolean byHeirs = FormatSetting.of(current) >= Release.OLDEST_WRITTEN_FORMAT;
    return new MissionFork(
        current.mission(), current.regionMap().territory(), region, rest, byHeirs);
  }

  /**
   * By squad that has a replica on the wrong side, those nodes of the right one that it is not on.
   */
  private Map<Integer, List<Integer>> misplaced(Configuration current) {
    Mission mission = current.mission();
    Roster roster = new Roster(mission);
    List<Integer> drained = NodeChanges.drained(current);
    List<Integer> staying =
        IntStream.range(0, current.placement().nodes().size())
            .filter(node -> !nodes.contains(node) && !drained.contains(node))
            .boxed()
            .toList();
    Map<Integer, List<Integer>> misplaced = new TreeMap<>();
    for (int squad = 0, leaving = 0; squad < roster.squadCount(); squad++) {
      boolean leaves =
          mission.agents().get(roster.members(squad).getFirst()).region().equals(region);
      List<Integer> side = new ArrayList<>(leaves ? nodes : staying);
      // Each squad starts at another node, which spreads the replicas and the primaries.
      Collections.rotate(side, leaves ? leaving++ : squad);
      List<Integer> replicas = current.placement().squadReplicas().get(squad);
      if (!side.containsAll(replicas)) {
        side.removeAll(replicas);
        misplaced.put(squad, side);
      }
    }
    return misplaced;
  }

  /** The next placement, in which up to so many squads begin to move one replica to their side. */
  public Optional<Placement> moving(
      Configuration current, Set<Integer> live, Set<Integer> full, int most) {
    Placement placement = current.placement();
    Map<Integer, Membership> begun = new TreeMap<>();
    misplaced(current)
        .forEach(
            (squad, free) -> {
              Membership now = placement.membership(squad);
              Optional<Integer> to =
                  free.stream()
                      .filter(node -> live.contains(node) && !full.contains(node))
                      .findFirst();
              if (to.isPresent() && begun.size() < most && live.containsAll(now.members())) {
                int from =
                    now.members().stream()
                        .filter(node -> nodes.contains(node) != nodes.contains(to.get()))
                        .findFirst()
                        .orElseThrow();
                begun.put(squad, now.begin(from, to.get()));
              }
            });
    return begun.isEmpty() ? Optional.empty() : Optional.of(placement.withMemberships(begun));
  }

  /** What must end before the shard halts, for a person; or empty. */
  public String awaited(Configuration current, long nowMs) {
    int squads = misplaced(current).size();
    if (squads > 0) {
      return squads + (squads == 1 ? " squad has" : " squads have") + " yet to move";
    } else if (current.placement().hasMoves()
        || NodeChanges.hasPlannedMoves(NodeChanges.withRebalancing(current, false))) {
      return "another node's work is being moved";
    } else if (Restores.doubtSinceMs(current).isPresent()) {
      return "orders may have been lost, and 'cluster resume' is awaited";
    } else if (!current.plans().isEmpty()) {
      return "a change of the mission is planned";
    }
    return nowMs <= current.mission().latestOrderedFromMs()
            || current.settings().keySet().stream()
                .anyMatch(name -> name.startsWith(RegionSplit.PENDING_ORDER))
        ? "a change of the mission is under way"
        : "";
  }

  /** What it waits for now, for a person. */
  public String progress(Configuration current, long nowMs) {
    String awaited =
        split
            ? "all its nodes must be up for its first start, and so must any partner of the old ones"
            : awaited(current, nowMs);
    return awaited.isEmpty()
        ? "verdicts and orders are being copied, for which every old and new node must be up, and so must any partner"
        : awaited;
  }

  /** Has the shard take no input until the next revision. */
  public static Outcome halt(Configuration current, long nowMs) {
    Growth growth =
        in(current)
            .filter(one -> !one.split && one.awaited(current, nowMs).isEmpty())
            .orElseThrow(() -> new RefusedChangeException("no region is ready to be split off"));
    return new Outcome(
        new Growth(growth.region, growth.rest, growth.nodes, current.revision() + 1, false)
            .storedIn(current),
        List.of());
  }

  Configuration storedIn(Configuration configuration) {
    StoredGrowth stored =
        StoredGrowth.newBuilder()
            .setRegion(region)
            .setRest(rest)
            .addAllNodes(nodes)
            .setHalt(halt)
            .setSplit(split)
            .build();
    return configuration.withSetting(
        SETTING, Base64.getEncoder().encodeToString(stored.toByteArray()));
  }
}
