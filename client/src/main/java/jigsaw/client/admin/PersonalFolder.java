package jigsaw.client.admin;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.region.RegionMap;
import jigsaw.client.ClusterFolder;
import jigsaw.client.SettingsFolder;
import jigsaw.core.scope.Territory;
import jigsaw.core.scope.WithheldMission;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.InputException;
import jigsaw.wire.Placement;

/**
 * A cluster folder for one person: their token, and where the nodes are. It names no agent and no
 * place, so commands learn from the nodes what the token may see.
 */
public final class PersonalFolder {
  private PersonalFolder() {}

  public static void requireEmpty(Path path) {
    String[] held = path.toFile().list();
    if (held == null ? Files.exists(path) : held.length > 0) {
      throw new InputException(path.toString(), 0, "it must be a new or an empty folder");
    }
  }

  public static void write(ClusterFolder cluster, Path path, String token) {
    requireEmpty(path);
    ClusterFolder own = ClusterFolder.toFill(path);
    own.write(SettingsFolder.AUTHORITY, cluster.trust().pem());
    own.write(SettingsFolder.READ_TOKEN, token + "\n");
    own.useAdminToken(token);
    if (cluster.spansRegions()) {
      own.write(
          SettingsFolder.REGION_MAP,
          new RegionMap(cluster.latestRegionMap().regions(), Territory.NONE).encode());
      cluster.parts().forEach(part -> own.region(part.region()).writeFirst(nodesOf(part)));
    }
    Mission none =
        own.spansRegions() ? own.parts().getFirst().mission() : nodesOf(cluster).mission();
    own.writeFirst(
        new Configuration(
            none.withHomes(new Homes("", none.homes().ofRegion(), Map.of())), only(cluster)));
  }

  private static Configuration nodesOf(ClusterFolder part) {
    return new Configuration(
        WithheldMission.excerpt(part.latestMission(), (_, _) -> false), only(part));
  }

  private static Placement only(ClusterFolder part) {
    return new Placement(
        part.spansRegions() ? 1 : part.latestPlacement().version(),
        part.latestNodes(),
        1,
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }
}
