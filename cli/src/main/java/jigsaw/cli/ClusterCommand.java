package jigsaw.cli;

import picocli.CommandLine.Command;

@Command(
    name = "cluster",
    description = "Makes, starts and stops a cluster.",
    subcommands = {
      ClusterUpCommand.class,
      ClusterDownCommand.class,
      ClusterInitCommand.class,
      OverrideGateCommand.class
    })
final class ClusterCommand {}
