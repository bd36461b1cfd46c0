package jigsaw.core.region;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.scope.Territory;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;

/**
 * What a region took with it when it was split off from another.
 *
 * @param from the region that had all this; empty for a cluster that had no regions
 * @param sites each a {@link FarSite#hash}
 */
public record SplitTerritory(
    String from,
    List<String> rosterRegions,
    List<String> squads,
    List<Long> sites,
    List<Territory.Post> posts) {
  /**
   * The slice's next version, in which all this is at home in that region. It reads every event as
   * before.
   */
  public Mission applyTo(Mission slice, String region) {
    return nextVersion(slice, rehomed(slice, slice.homes(), region));
  }

  Homes rehomed(Mission slice, Homes before, String region) {
    Map<String, String> ofRegion = new HashMap<>(before.ofRegion());
    rosterRegions.forEach(name -> ofRegion.put(name, region));
    Map<String, String> ofSquad = new HashMap<>(before.ofSquad());
    Set<String> taken = new HashSet<>(squads);
    IntStream.range(0, slice.agents().size())
        .mapToObj(slice::homeSquad)
        .filter(taken::contains)
        .forEach(squad -> ofSquad.put(squad, region));
    ofSquad.values().removeIf(before.own()::equals);
    Set<Long> named = new HashSet<>(sites);
    List<FarSite> farSites =
        before.farSites().stream()
            .map(
                site ->
                    site.home().equals(from) && named.contains(site.hash())
                        ? new FarSite(region, site.hash(), site.fromMs(), site.toMs())
                        : site)
            .toList();
    return new Homes(
        before.own(),
        ofRegion,
        ofSquad,
        before.copies(),
        farSites,
        before.inherited(),
        before.summed());
  }

  /** No order of the mission has made it, so the whole mission's version stays as it is. */
  static Mission nextVersion(Mission slice, Homes homes) {
    MissionHistory history = slice.history();
    return new Mission(
        slice.name(),
        slice.version() + 1,
        slice.startsMs(),
        slice.endsMs(),
        slice.windowMs(),
        slice.positionErrorM(),
        slice.agents(),
        slice.areas(),
        slice.rules(),
        new MissionHistory(
            Stream.concat(history.changesFromMs().stream(), Stream.of(Mission.NO_END)).toList(),
            history.services(),
            history.revocations()),
        slice.tolerance(),
        new Homes(
            homes.own(),
            homes.ofRegion(),
            homes.ofSquad(),
            Stream.concat(homes.copies().stream(), Stream.of(slice.changeNumber() + 1)).toList(),
            homes.farSites(),
            homes.inherited(),
            homes.summed()));
  }

  /** No third region's territory changes. */
  public Territory applyTo(Territory territory, String region) {
    Map<String, List<Territory.Post>> all = new HashMap<>(territory.posts());
    all.computeIfPresent(
        from, (_, had) -> had.stream().filter(post -> !posts.contains(post)).toList());
    all.put(region, posts);
    return new Territory(all);
  }
}
