package jigsaw.cli.mission;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import jigsaw.cli.io.OrderOptions;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.mission.KeptPlaces;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "apply",
    description = "Makes the rules, places and roster those of the files, from a stated window.")
final class MissionApplyCommand implements Callable<Integer> {
  @Mixin private OrderOptions order = new OrderOptions();

  @Parameters(paramLabel = "MISSION", description = "The mission file, as it should be from then.")
  private Path file = Path.of("");

  @Option(
      names = "--from",
      paramLabel = "T",
      description = "Rounded up to a window's edge. By default, the first that is safely ahead.")
  private @Nullable String from;

  @Override
  public Integer call() {
    ClusterFolder folder = order.folder();
    Mission stated = MissionFiles.read(file, System.err::println);
    Mission current = ClusterClient.connect(folder).mission();
    Roster roster = new Roster(current);
    noteIgnoredKeys(stated, current, roster);
    List<String> keyless =
        stated.agents().stream()
            .filter(agent -> agent.key().isEmpty() && roster.agentNamed(agent.name()) < 0)
            .map(AgentSpec::name)
            .toList();
    ObjectNode fields = Json.MAPPER.createObjectNode();
    KeptPlaces places = KeptPlaces.of(current, stated);
    fields.set("files", MissionBundle.write(places.rest()));
    fields.set("kept", places.kept());
    if (from != null) {
      fields.put("from", order.time("--from", from));
    }
    order.keysFor(keyless, false).forEach(fields.putObject("keys")::put);
    order.sendAndKeep("mission-apply", fields);
    return 0;
  }

  /** Otherwise an operator could believe that editing the roster has replaced a stolen key. */
  private static void noteIgnoredKeys(Mission stated, Mission current, Roster roster) {
    for (AgentSpec row : stated.agents()) {
      int agent = roster.agentNamed(row.name());
      if (agent >= 0
          && !row.key().isEmpty()
          && !row.key().equals(current.agents().get(agent).key())) {
        System.err.printf(
            "note: the roster's key for %s is ignored; only 'jigsaw key rotate' and 'key revoke' change it%n",
            row.name());
      }
    }
  }
}
