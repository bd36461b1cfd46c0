package jigsaw.cli.agent;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import jigsaw.agent.RobotAgent;
import jigsaw.cli.io.OrderOptions;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterFolder;
import jigsaw.client.HomeFinder;
import jigsaw.client.JoinToken;
import jigsaw.client.Joining;
import jigsaw.client.admin.WholeMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.Durations;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.TextFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** The two steps by which a robot joins a fleet with a key that never leaves it. */
final class JoinCommands {
  private JoinCommands() {}

  @Command(
      name = "join-token",
      description = "Prints a token by which each of these agents can join once.")
  static final class Invite implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();

    @Parameters(paramLabel = "AGENT")
    private List<String> agents = new ArrayList<>();

    @Option(
        names = "--squad",
        paramLabel = "SQUAD",
        description = "All its agents too. May be repeated.")
    private List<String> squads = new ArrayList<>();

    @Option(
        names = "--valid",
        paramLabel = "LENGTH",
        description = "For how long, up to 30d. Default: 24h. 0s only ends their earlier tokens.")
    private String valid = "24h";

    @Override
    public Integer call() {
      long validMs;
      try {
        validMs = Durations.parse(valid);
      } catch (IllegalArgumentException e) {
        throw new InputException("--valid", 0, String.valueOf(e.getMessage()));
      }
      List<String> names = named(WholeMission.bestKnown(order.folder()));
      JoinToken token =
          JoinToken.create(
              order.folder(), HomeFinder.ofAgentsLikelyIn(order.folder(), names).keySet());
      ObjectNode fields =
          Json.MAPPER
              .createObjectNode()
              .put("sha256", token.digest())
              .put("valid_s", validMs / 1000);
      names.forEach(fields.putArray("agents")::add);
      order.sendAndPrint("join-token", fields, "token", token.text());
      return 0;
    }

    private List<String> named(Mission mission) {
      List<String> names = new ArrayList<>(agents);
      for (String squad : squads) {
        List<String> members =
            IntStream.range(0, mission.agents().size())
                .filter(agent -> !mission.service(agent).leaves())
                .mapToObj(mission.agents()::get)
                .filter(agent -> Unicode.same(agent.squad(), squad))
                .map(agent -> agent.name())
                .toList();
        if (members.isEmpty()) {
          throw new InputException("--squad", 0, "no agent serves in a squad named " + squad);
        }
        names.addAll(members);
      }
      if (names.isEmpty()) {
        throw new InputException("join-token", 0, "name some agents, or a --squad");
      }
      return names.stream().distinct().toList();
    }
  }

  @Command(
      name = "enrol",
      description = "On a robot: makes its key, and fetches all that its agent needs.")
  static final class Enrol implements Callable<Integer> {
    @Parameters(paramLabel = "AGENT", description = "Its name on the roster.")
    private String agent = "";

    @Option(
        names = "--join-token",
        paramLabel = "TOKEN",
        required = true,
        description = "What 'agent join-token' printed, or @FILE.")
    private String token = "";

    @Option(
        names = "--cluster",
        paramLabel = "DIR",
        description = "The folder to write. Default: cluster.")
    private Path folder = Path.of("cluster");

    @Option(
        names = "--spool",
        paramLabel = "DIR",
        description = "As for 'agent run', if the robot already has a log there.")
    private @Nullable Path spool;

    @Override
    public Integer call() {
      JoinToken parsed;
      try {
        parsed =
            JoinToken.parse(
                token.startsWith("@") ? TextFile.read(Path.of(token.substring(1))) : token);

      } catch (IllegalArgumentException e) {
        throw new InputException("--join-token", 0, String.valueOf(e.getMessage()));
      }
      Path home = spool != null ? spool : ClusterFolder.toFill(folder).defaultSpool(agent);
      Joining.enrol(parsed, agent, folder, home.resolve(RobotAgent.SPOOL));
      System.err.println(
          Output.printable(
              "%s has joined. Next: jigsaw agent run %s --cluster %s"
                  .formatted(agent, agent, folder)));
      return 0;
    }
  }
}
