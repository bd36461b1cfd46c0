package jigsaw.cli.cluster;

import jigsaw.local.Layout;
import picocli.CommandLine.Option;

/** The option by which a new cluster is sized to its machines' cores. */
final class StripesOption {
  @Option(
      names = "--stripes",
      paramLabel = "N",
      description =
          "For a new cluster: how many threads and journals each node splits its squads into."
              + " Default: ${DEFAULT-VALUE}.")
  private int count = Layout.DEFAULT_STRIPES;

  int count() {
    return count;
  }
}
