package jigsaw.cli.shift;

import jigsaw.cli.io.TimeOption;
import jigsaw.client.ClusterClient;
import picocli.CommandLine.Parameters;

/** The words that name one verdict. */
final class VerdictAddress {
  @Parameters(index = "0", paramLabel = "RULE", description = "The rule, which may be limits.")
  String rule = "";

  @Parameters(index = "1", paramLabel = "PLACE", description = "The place; in limits, the agent.")
  String place = "";

  @Parameters(
      index = "2",
      paramLabel = "TIME",
      description = "A time in the window: " + TimeOption.FORMS)
  private String time = "";

  long timeMs(ClusterClient cluster) {
    return TimeOption.parse("TIME", time, cluster::nowMs);
  }
}
