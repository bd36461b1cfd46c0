package jigsaw.node.roles;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.consensus.Group;
import jigsaw.control.Substitutes;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.placement.RegionSplit;
import jigsaw.files.text.InputException;
import jigsaw.host.Disk;
import jigsaw.wire.Placement;

/**
 * A copy of a backup, before any node has started from it.
 *
 * @param folders its folders, by name
 * @param first the configuration that the cluster was created with
 */
public record RestoredData(Function<String, Disk> folders, long clusterId, Configuration first) {
  /**
   * If the backup's own nodes can no longer serve, puts their {@link Substitutes} into its
   * placement and its Raft logs. A revoked node's backup then becomes the given node's.
   *
   * @param latest the last placement that the node knows
   * @return what a person should know of it
   * @throws InputException if the node could not use that backup. Discard the copy then
   */
  public List<String> fitTo(Placement latest, String nodeName) {
    requireNoSplitSince(latest, nodeName);
    Optional<Substitutes> plan = Substitutes.plan(folders, first, latest);
    if (plan.isEmpty()) {
      requireOwn(nodeName, latest);
      return List.of();
    }
    Placement next = plan.get().next().placement();
    Set<Integer> revoked = NodeChanges.revoked(next);
    plan.get().store(folders.apply(ControlSettings.GROUP_NAME), first);
    PlacedGroups.of(next)
        .forEach(
            (group, members) ->
                Group.restoreOnto(
                    folders, group, members.stream().filter(n -> !revoked.contains(n)).toList()));
    Placement old = plan.get().backedUp().placement();
    Disk identity = folders.apply(DataIdentity.FOLDER);
    for (int owner : revoked) {
      if (new DataIdentity(clusterId, next.nodes().get(owner).name()).owns(identity)) {
        requireSuccessor(nodeName, owner, old, next);
        new DataIdentity(clusterId, nodeName).mark(identity);
      }
    }
    requireOwn(nodeName, latest);
    return describe(old, next, revoked);
  }

  /** Its places would have two owners. */
  private void requireNoSplitSince(Placement latest, String nodeName) {
    List<Placement.Node> departed =
        latest.nodes().stream().filter(Placement.Node::hasDeparted).toList();
    if (!departed.isEmpty()
        && !RegionSplit.published(Substitutes.lineageIn(folders, first).latest())
            .nodes()
            .containsAll(departed)) {
      throw new InputException(
          nodeName,
          0,
          "cannot take a backup from before 'cluster add-region'. Use a later one. Or stop every region, and deploy all nodes from the copy of the cluster's folder that was kept with this one");
    }
  }

  private void requireOwn(String nodeName, Placement latest) {
    Disk identity = folders.apply(DataIdentity.FOLDER);
    for (Placement.Node other : latest.nodes()) {
      if (!other.name().equals(nodeName)
          && new DataIdentity(clusterId, other.name()).owns(identity)) {
        String advice =
            other.isRevoked()
                ? "Restore the nodes that are left from their own backups. If they have none, deploy"
                    + " all nodes from the copy of the cluster's folder that was kept with this one"
                : "Restore it to " + other.name();
        throw new InputException(
            nodeName, 0, "cannot take the backup of %s. %s".formatted(other.name(), advice));
      }
    }
  }

  /** Any other node would erase the evidence, as that of squads which have moved away. */
  private static void requireSuccessor(String nodeName, int owner, Placement old, Placement next) {
    List<List<Integer>> before = old.sets().toList();
    List<List<Integer>> after = next.sets().toList();
    List<Integer> successors =
        IntStream.range(0, before.size())
            .filter(set -> before.get(set).contains(owner))
            .boxed()
            .flatMap(set -> after.get(set).stream())
            .distinct()
            .toList();
    if (!successors.contains(next.indexOf(nodeName))) {
      throw new InputException(
          nodeName,
          0,
          "takes over nothing that this backup holds; restore it to one of "
              + names(successors, next));
    }
  }

  private static List<String> describe(Placement old, Placement next, Set<Integer> revoked) {
    List<List<Integer>> before = old.sets().toList();
    List<List<Integer>> after = next.sets().toList();
    List<String> lines = new ArrayList<>();
    for (int set = 0; set < before.size(); set++) {
      String was = names(before.get(set), next);
      String is = names(after.get(set), next);
      if (revoked.containsAll(before.get(set))) {
        lines.add(
            "What %s held goes to %s. One of these needs the backup of one of those."
                .formatted(was, is));
      } else if (!was.equals(is)) {
        lines.add("What %s held goes to %s.".formatted(was, is));
      }
    }
    return lines.stream().distinct().toList();
  }

  private static String names(List<Integer> nodes, Placement placement) {
    return nodes.stream()
        .sorted()
        .map(node -> placement.nodes().get(node).name())
        .collect(Collectors.joining(", "));
  }
}
