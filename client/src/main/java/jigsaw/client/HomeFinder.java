package jigsaw.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import jigsaw.core.change.MissionItem;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.InputException;
import jigsaw.wire.Placement;

/**
 * Finds the region of an agent or a node. It asks the cluster only if the folder does not know the
 * name. A folder that stands for one region, or for a cluster with none, is its own answer.
 */
public final class HomeFinder {
  private HomeFinder() {}

  /** It is refused if two agents that still serve have the name. */
  public static ClusterFolder ofAgent(ClusterFolder folder, String name) {
    ClusterFolder home = ofAgents(folder, List.of(name)).firstEntry().getKey();
    // A part that is older than a split has the same agent, and so the same key.
    SequencedMap<String, ClusterFolder> byKey = new LinkedHashMap<>();
    for (ClusterFolder part : folder.spansRegions() ? folder.parts() : List.<ClusterFolder>of()) {
      Mission slice = part.latestMission();
      int agent = new Roster(slice).agentNamed(name);
      if (agent >= 0 && !slice.isGuest(agent) && !slice.service(agent).leaves()) {
        byKey.putIfAbsent(slice.agents().get(agent).key(), part);
      }
    }
    if (byKey.size() > 1) {
      throw new RefusedException(
          MissionParts.wayOutOfNamesakes(
              MissionItem.ofAgent(name),
              byKey.values().stream().map(ClusterFolder::region).toList()));
    }
    return byKey.isEmpty() ? home : byKey.firstEntry().getValue();
  }

  /** The region's own part, unless the agent proves to be another's or nobody's. */
  public static ClusterFolder ofAgentIn(ClusterFolder region, String name) {
    if (!region.region().isEmpty()
        && !homes(region.latestMission()).test(name)
        && !homes(ClusterClient.connect(region).mission()).test(name)) {
      throw new InputException(name, 0, region.region() + " has no agent of that name");
    }
    return region;
  }

  /** As {@link #ofAgent}, but one region's part is looked at before any other is read. */
  public static ClusterFolder ofAgentLikelyIn(ClusterFolder region, String name) {
    return !region.region().isEmpty() && homes(region.latestMission()).test(name)
        ? region
        : ofAgent(region.whole(), name);
  }

  /** As {@link #ofAgents} of the whole cluster, but that region's own come before namesakes. */
  public static SequencedMap<ClusterFolder, List<String>> ofAgentsLikelyIn(
      ClusterFolder region, Collection<String> names) {
    Predicate<String> isOwn =
        region.region().isEmpty() ? _ -> false : homes(region.latestMission());
    SequencedMap<ClusterFolder, List<String>> found =
        ofAgents(region.whole(), names.stream().filter(isOwn.negate()).toList());
    names.stream()
        .filter(isOwn)
        .forEach(name -> found.computeIfAbsent(region, _ -> new ArrayList<>()).add(name));
    return found;
  }

  /** The names, grouped by their homes. */
  public static SequencedMap<ClusterFolder, List<String>> ofAgents(
      ClusterFolder folder, Collection<String> names) {
    return find(
        folder,
        names,
        "the roster has no agent of that name",
        part -> homes(part.latestMission()),
        client -> homes(client.mission()));
  }

  public static ClusterFolder ofSquad(ClusterFolder folder, String name) {
    return find(
            folder,
            List.of(name),
            "the roster has no squad of that name",
            part -> homesSquad(part.latestMission()),
            client -> homesSquad(client.mission()))
        .firstEntry()
        .getKey();
  }

  public static ClusterFolder ofNode(ClusterFolder folder, String name) {
    return ofNodes(folder, List.of(name)).firstEntry().getKey();
  }

  public static SequencedMap<ClusterFolder, List<String>> ofNodes(
      ClusterFolder folder, Collection<String> names) {
    return find(
        folder,
        names,
        "the cluster has no node of that name",
        part -> places(part.latestPlacement()),
        client -> places(client.placement()));
  }

  private static Predicate<String> homes(Mission slice) {
    Roster roster = new Roster(slice);
    return name -> roster.agentNamed(name) >= 0 && !slice.isGuest(roster.agentNamed(name));
  }

  private static Predicate<String> homesSquad(Mission slice) {
    return name ->
        IntStream.range(0, slice.agents().size())
            .anyMatch(
                agent ->
                    Unicode.same(slice.agents().get(agent).squad(), name) && !slice.isGuest(agent));
  }

  private static Predicate<String> places(Placement placement) {
    return name -> placement.indexOf(name) >= 0;
  }

  private static SequencedMap<ClusterFolder, List<String>> find(
      ClusterFolder folder,
      Collection<String> names,
      String ifUnknown,
      Function<ClusterFolder, Predicate<String>> kept,
      Function<ClusterClient, Predicate<String>> told) {
    SequencedMap<ClusterFolder, List<String>> found = new LinkedHashMap<>();
    if (!folder.spansRegions()) {
      found.put(folder, List.copyOf(names));
      return found;
    }
    List<ClusterFolder> parts = folder.parts();
    Set<String> left = new LinkedHashSet<>(names);
    UnreachableException away = null;
    for (Function<ClusterFolder, Predicate<String>> source :
        List.of(kept, told.<ClusterFolder>compose(ClusterClient::connect))) {
      for (int part = 0; part < parts.size() && !left.isEmpty(); part++) {
        try {
          for (String name : left.stream().filter(source.apply(parts.get(part))).toList()) {
            found.computeIfAbsent(parts.get(part), _ -> new ArrayList<>()).add(name);
            left.remove(name);
          }
        } catch (UnreachableException e) {
          away = e;
        }
      }
    }
    if (!left.isEmpty()) {
      throw away != null ? away : new InputException(left.iterator().next(), 0, ifUnknown);
    }
    return found;
  }
}
