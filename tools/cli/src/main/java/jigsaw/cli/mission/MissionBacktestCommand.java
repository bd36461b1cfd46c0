package jigsaw.cli.mission;

import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Locale;
import java.util.concurrent.Callable;
import jigsaw.cli.io.ClusterOption;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.TimeOption;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.RefusedException;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Times;
import jigsaw.operator.explain.LatestWindow;
import jigsaw.operator.proof.Backtest;
import jigsaw.operator.proof.ProofTerms;
import jigsaw.operator.proof.RegionTerms;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backtest",
    description =
        "Prints what a mission's rules would have said of a cluster's stored evidence. It changes nothing, and exits as check does.")
public final class MissionBacktestCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Parameters(paramLabel = "MISSION", description = "The mission file with the rules to try.")
  private Path missionFile = Path.of("");

  @Option(
      names = "--from",
      paramLabel = "T",
      required = true,
      description = "Begin with this time's window: " + TimeOption.FORMS)
  private String from = "";

  @Option(
      names = "--to",
      paramLabel = "T",
      description =
          "End with the last window that begins before this time (default: the latest to have ended).")
  private String to = "";

  @Option(
      names = "--json",
      description = "Prints every verdict record, Clear ones too, as JSON Lines.")
  private boolean json;

  @Override
  public Integer call() {
    Mission stated =
        MissionFiles.read(
            missionFile,
            note -> System.err.println(Output.printable("note: " + note)),
            rule ->
                !MissionItems.of(
                        StatedMission.latest(ClusterClient.connect(cluster.folder()).mission()))
                    .hasTermsOf(rule));
    ClusterFolder folder = cluster.folder();
    ClusterClient client = ClusterClient.connect(folder);
    X509Certificate authority = folder.trust().certificate();
    if (client.mission().homes().isSlice()) {
      throw new RefusedException(
          "a backtest reads every region's logs, so it needs the whole cluster's folder");
    }
    ProofTerms terms =
        client.mission().homes().equals(Homes.NONE)
            ? ProofTerms.of(client, authority)
            : new RegionTerms(client, authority).ofAllAgents();
    Mission ran = terms.mission();
    if (stated.windowMs() != ran.windowMs()) {
      throw new InputException(
          missionFile.toString(),
          0,
          "'window' must be the cluster's, by which the logs are sealed");
    }
    long fromMs =
        ran.startOf(
            ran.windowOf(
                Math.max(ran.startsMs(), TimeOption.parse("--from", from, client::nowMs))));
    long toMs =
        Math.min(
            ran.edgeFrom(TimeOption.parse("--to", to, client, Mission.NO_END)),
            LatestWindow.of(ran, client.nowMs()).toMs());
    if (toMs <= fromMs) {
      throw new InputException(
          "--from", 0, "no window of the cluster's mission has ended in that period");
    }
    System.err.printf(
        Locale.ROOT,
        "Judging %s to %s by the logs of %,d agents.%n",
        Times.format(fromMs),
        Times.format(toMs),
        ran.agents().size());
    Backtest backtest = new Backtest(terms, stated, fromMs, toMs);
    return CheckCommand.print(backtest.mission(), backtest.run(client), json);
  }
}
