package jigsaw.cli.io;

import java.util.List;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options by which a command that only reads finds its cluster, and narrows its answer. */
public final class ReadOptions {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--region",
      paramLabel = "R",
      description = "Only this region's agents, and the places that are its own or in their reach.")
  private String region = "";

  public ClusterFolder folder() {
    return cluster.folder();
  }

  /** A misspelt region would pass for calm. */
  public ClusterClient connect() {
    ClusterClient client = ClusterClient.connect(folder(), region);
    // The nodes of a regional cluster have refused it already.
    if (region.isEmpty() || folder().spansRegions()) {
      return client;
    }
    List<String> known = MissionSplit.regionsOf(client.mission());
    if (Unicode.indexOf(known, region) < 0) {
      throw new InputException("--region", 0, Spelling.unknown("region", region, known));
    }
    return client;
  }
}
