package jigsaw.api.region;

import java.util.List;
import jigsaw.core.region.SplitTerritory;
import jigsaw.core.scope.Territory;
import jigsaw.schema.atlas.StoredPost;
import jigsaw.schema.atlas.StoredSecession;

/**
 * How a region came from another while the cluster ran.
 *
 * @param stayed whether it has the old nodes, and not the new ones
 * @param position the two regions' feeds are the same up to here
 * @param placementVersion the last that they share
 */
public record SplitRecord(
    SplitTerritory taken, boolean stayed, long position, long placementVersion) {
  StoredSecession stored() {
    return StoredSecession.newBuilder()
        .setFrom(taken.from())
        .addAllRosterRegions(taken.rosterRegions())
        .addAllSquads(taken.squads())
        .addAllSites(taken.sites())
        .addAllPosts(
            taken.posts().stream()
                .map(
                    at -> StoredPost.newBuilder().setLatE7(at.latE7()).setLonE7(at.lonE7()).build())
                .toList())
        .setStayed(stayed)
        .setPosition(position)
        .setPlacementVersion(placementVersion)
        .build();
  }

  static SplitRecord of(StoredSecession stored) {
    return new SplitRecord(
        new SplitTerritory(
            stored.getFrom(),
            List.copyOf(stored.getRosterRegionsList()),
            List.copyOf(stored.getSquadsList()),
            List.copyOf(stored.getSitesList()),
            stored.getPostsList().stream()
                .map(at -> new Territory.Post(at.getLatE7(), at.getLonE7()))
                .toList()),
        stored.getStayed(),
        stored.getPosition(),
        stored.getPlacementVersion());
  }
}
