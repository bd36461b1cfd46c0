package jigsaw.control;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ConfigurationFile;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.api.configuration.Lineage;
import jigsaw.api.configuration.Order;
import jigsaw.consensus.Group;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.Restores;
import jigsaw.host.Disk;
import jigsaw.wire.Membership;
import jigsaw.wire.Placement;

/**
 * A backup's placement, with today's nodes where it has revoked ones. A squad or a group moves only
 * with a majority, so one that has lost two members to revocations could never get there by itself.
 * The members that are left stay, since their backups hold the data.
 *
 * @param backedUp the configuration that the backup holds
 * @param next the revision after it. Every node of one backup works out the same
 */
public record Substitutes(Configuration backedUp, Configuration next) {
  /**
   * Empty if every squad and group of the backup still has a majority.
   *
   * @param folders the backup's folders by name
   * @param latest the last placement that is known
   */
  public static Optional<Substitutes> plan(
      Function<String, Disk> folders, Configuration first, Placement latest) {
    if (NodeChanges.revoked(latest).size() < 2) {
      return Optional.empty();
    }
    Configuration backedUp = latestIn(folders, first);
    Configuration knowing = NodeChanges.knowing(backedUp, latest.nodes());
    Set<Integer> revoked = NodeChanges.revoked(knowing.placement());
    if (knowing
        .placement()
        .sets()
        .noneMatch(set -> set.stream().filter(revoked::contains).count() > 1)) {
      return Optional.empty();
    }
    Placement next = replace(knowing.placement(), revoked, latest);
    Order order =
        new Order(
            "substitutes " + next.sets().toList().hashCode(),
            "the cluster",
            "restore-nodes",
            "the backup's nodes have been revoked");
    List<String> changes =
        revoked.stream()
            .filter(backedUp.placement()::holdsAnything)
            .map(node -> "- node " + next.nodes().get(node).name())
            .toList();
    // With the backup's own date, since the restore's doubt begins at the last entry.
    return Optional.of(
        new Substitutes(
            backedUp,
            knowing.withPlacement(next).audited(Restores.lastOrderMs(backedUp), order, changes)));
  }

  /** The node's own copy may lag behind its log, whose revisions would then undo the next. */
  static Configuration latestIn(Function<String, Disk> folders, Configuration first) {
    Configuration copy =
        new ConfigurationFile(folders.apply(ControlSettings.GROUP_NAME), first).stored();
    ControlMachine log = new ControlMachine(first, (_, _) -> {}, _ -> {}, () -> {});
    Group.replay(folders, ControlSettings.GROUP_NAME, log);
    return log.committed().revision() > copy.revision() ? log.committed() : copy;
  }

  /** It is durable on return. */
  public void store(Disk folder, Configuration first) {
    new ConfigurationFile(folder, first).store(next);
  }

  private static Placement replace(Placement old, Set<Integer> revoked, Placement latest) {
    List<List<Integer>> squads = new ArrayList<>(old.squadReplicas());
    Map<Integer, Membership> memberships = new TreeMap<>(old.memberships());
    for (int squad = 0; squad < Math.min(squads.size(), latest.squadReplicas().size()); squad++) {
      Membership was = old.membership(squad);
      if (!Collections.disjoint(was.holders(), revoked)) {
        squads.set(squad, replace(was.members(), revoked, latest.squadReplicas().get(squad)));
        memberships.put(squad, was.restoredOnto(squads.get(squad)));
      }
    }
    return new Placement(
        old.version() + 1,
        old.nodes(),
        old.stripes(),
        List.copyOf(squads),
        IntStream.range(0, old.shardCount())
            .mapToObj(
                shard ->
                    replace(
                        old.shardMembers().get(shard),
                        revoked,
                        (shard < latest.shardCount() ? latest : old).shardMembers().get(shard)))
            .toList(),
        replace(old.controlMembers(), revoked, latest.controlMembers()),
        old.shardOfPlace(),
        memberships,
        old.addedShards());
  }

  /** A revoked member that has no successor yet stays, and is replaced like any other. */
  private static List<Integer> replace(
      List<Integer> members, Set<Integer> revoked, List<Integer> today) {
    Iterator<Integer> newcomers =
        today.stream()
            .filter(node -> !members.contains(node) && !revoked.contains(node))
            .iterator();
    List<Integer> next = new ArrayList<>(members);
    next.replaceAll(
        node -> revoked.contains(node) && newcomers.hasNext() ? newcomers.next() : node);
    return List.copyOf(next);
  }

  /** The latest that a node's data holds. */
  public static Lineage lineageIn(Function<String, Disk> folders, Configuration first) {
    return new Lineage(first, Substitutes.latestIn(folders, first));
  }
}
