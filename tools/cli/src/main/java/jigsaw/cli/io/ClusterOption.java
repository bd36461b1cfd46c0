package jigsaw.cli.io;

import java.nio.file.Path;
import jigsaw.client.ClusterFolder;
import picocli.CommandLine.Option;

/** The option by which every client command finds its cluster. */
public final class ClusterOption {
  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      required = true,
      description = "The folder that 'cluster up' or 'cluster init' wrote, or a copy of it.")
  private Path path = Path.of("");

  public ClusterFolder folder() {
    return ClusterFolder.open(path);
  }
}
