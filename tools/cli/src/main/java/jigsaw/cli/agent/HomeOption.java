package jigsaw.cli.agent;

import jigsaw.client.ClusterFolder;
import jigsaw.client.HomeFinder;
import picocli.CommandLine.Option;

/** Says which agent is meant, if both sides of a cut have given out its name. */
final class HomeOption {
  @Option(
      names = "--region",
      paramLabel = "R",
      description =
          "The agent's region. Needed only if two regions each have an agent of that name.")
  private String region = "";

  /** The part of the folder that is for the agent's home. */
  ClusterFolder find(ClusterFolder folder, String agent) {
    return region.isEmpty()
        ? HomeFinder.ofAgent(folder, agent)
        : HomeFinder.ofAgentIn(folder.region(region), agent);
  }
}
