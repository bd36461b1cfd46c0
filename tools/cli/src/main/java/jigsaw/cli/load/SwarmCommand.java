package jigsaw.cli.load;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import jigsaw.cli.io.ClusterOption;
import jigsaw.client.ClusterFolder;
import jigsaw.files.text.InputException;
import jigsaw.files.trace.TraceReader;
import jigsaw.swarm.play.PlayReport;
import jigsaw.swarm.play.Swarm;
import jigsaw.swarm.play.SwarmOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "swarm",
    description = "Plays a trace into a cluster, through real agents behind the fault proxy.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:All is acknowledged, except at agents whose links end jammed or deaf.",
      "2:The trace is bad and none of it was sent, or the cluster rejected some of it.",
      "4:No node took a connection in the first 10 s, or awaited agents had no link for 60 s."
    },
    footer = "JIGSAW_SWARM_JAVA_OPTIONS adds Java options for the agents' processes.")
public final class SwarmCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Parameters(paramLabel = "TRACE", description = "JSON Lines in time order, plain or gzipped.")
  private Path trace = Path.of("");

  @Option(
      names = "--processes",
      paramLabel = "N",
      description = "How many processes host the agents, up to 1000. Default: one for each 7,500.")
  private @Nullable Integer processes;

  @Option(
      names = "--acks",
      paramLabel = "FILE",
      description =
          "Gets a JSON line for each acknowledgement, as it comes: its agent, first, last and at (epoch ms). Expired events get none.")
  private @Nullable Path acks;

  @Option(
      names = "--unless-breach",
      description = "Agents leave out each action that they know would break a rule.")
  private boolean unlessBreach;

  @Override
  public Integer call() {
    if (processes != null && (processes < 1 || processes > SwarmOptions.MAX_PROCESSES)) {
      throw new ParameterException(
          spec.commandLine(),
          "--processes is " + processes + ", not 1 to " + SwarmOptions.MAX_PROCESSES);
    }
    PrintWriter err = spec.commandLine().getErr();
    ClusterFolder folder = cluster.folder();
    SwarmOptions options =
        new SwarmOptions(
            processes == null ? 0 : processes, acks, err::println, false, unlessBreach);
    PlayReport report;
    try (TraceReader lines = TraceReader.open(trace, folder.mission(), err::println)) {
      report = Swarm.play(folder, lines, options);
    }
    err.println(report.describe());
    if (!report.problems().isEmpty()) {
      throw new InputException(
          trace.toString(),
          0,
          "the cluster did not take all of it; " + report.problems().getFirst());
    }
    return 0;
  }
}
