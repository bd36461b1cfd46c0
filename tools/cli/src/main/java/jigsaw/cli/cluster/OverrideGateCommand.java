package jigsaw.cli.cluster;

import java.util.concurrent.Callable;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.RegionOption;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.client.admin.AdminClient;
import jigsaw.client.admin.GateClient;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "override-gate",
    description =
        "Lets restarted nodes serve without the dead node that they wait for. Without --accept-loss, only says what may be lost.")
final class OverrideGateCommand implements Callable<Integer> {
  private static final String COST =
      """
      Without those nodes, the others cannot tell whether their own disks are up to date.
      If those disks are intact, nothing is lost. If one was emptied or restored from a backup:
        - the latest verdicts may be Unknown again until the squads have reported their evidence anew;
        - feed cursors from before may skip or repeat records, so readers must start from the start;
        - the latest orders and mission changes may be undone;
        - acknowledged events that no remaining disk holds are gone, and what they block stays Unknown.
      The awaited nodes must be stopped, not merely cut off. They may be started again later.""";

  @Mixin private RegionOption cluster = new RegionOption();

  @Option(names = "--accept-loss", description = "End the waits.")
  private boolean acceptLoss;

  @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the audit log.")
  private String reason = "an awaited node is gone";

  @Override
  public Integer call() {
    if (cluster.folder().spansRegions()) {
      throw new InputException("--region", 0, "say which region's groups are meant");
    }
    GateClient client = new GateClient(cluster.folder());
    GateClient.Survey survey = client.survey();
    try (Output out = new Output()) {
      if (survey.waits().isEmpty()) {
        out.text("No node waits at the start-up gate.");
        return 0;
      }
      for (GateClient.Wait wait : survey.waits()) {
        out.text(
            "%s waits for %s in group %s."
                .formatted(wait.node(), String.join(", ", wait.awaited()), wait.group()));
      }
      refuseIfAwaitedRuns(survey);
      COST.lines().forEach(out::text);
      if (!acceptLoss) {
        out.text("Nothing has been changed. To go ahead, add --accept-loss.");
        return 0;
      }
      for (String node : survey.waits().stream().map(GateClient.Wait::node).distinct().toList()) {
        client.override(node).forEach(outcome -> out.text(node + ": " + outcome));
      }
    }
    putOnRecord();
    return 0;
  }

  /** Only afterwards, as the control group may be one that waited. */
  private void putOnRecord() {
    try {
      new AdminClient(cluster.folder())
          .commit(
              "gate-override",
              Json.MAPPER.createObjectNode(),
              System.getProperty("user.name"),
              reason);
    } catch (UnreachableException | RefusedException e) {
      System.err.println("The override is not in the audit log: " + e.getMessage());
    }
  }

  private static void refuseIfAwaitedRuns(GateClient.Survey survey) {
    for (GateClient.Wait wait : survey.waits()) {
      for (String awaited : wait.awaited()) {
        if (survey.running().contains(awaited)) {
          throw new InputException(
              awaited,
              0,
              "it is running, so it may be deciding verdicts; let it start, repair its link to "
                  + wait.node()
                  + ", or stop it");
        }
      }
    }
  }
}
