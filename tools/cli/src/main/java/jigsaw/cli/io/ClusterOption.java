package jigsaw.cli.io;

import java.nio.file.Path;
import jigsaw.client.ClusterFolder;
import jigsaw.client.Credential;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option by which every client command finds its cluster. */
public final class ClusterOption {
  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      required = true,
      description = "The folder that 'cluster up' or 'cluster init' wrote, or a copy of it.")
  private Path path = Path.of("");

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Use the token in this file, in place of the folder's.")
  private @Nullable Path tokenFile;

  private @Nullable Credential token;

  public ClusterFolder folder() {
    if (tokenFile != null && token == null) {
      token = Credential.inFile(tokenFile);
    }
    return token == null ? ClusterFolder.open(path) : ClusterFolder.open(path).withToken(token);
  }
}
