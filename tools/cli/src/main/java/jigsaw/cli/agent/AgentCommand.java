package jigsaw.cli.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import jigsaw.cli.io.OrderOptions;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "agent",
    description =
        "Shows, enrols or runs an agent, suspends or ends its service, or imports its spool.",
    subcommands = {
      AgentViews.Show.class,
      AgentViews.Roll.class,
      JoinCommands.Invite.class,
      JoinCommands.Enrol.class,
      AgentRunCommand.class,
      StandDownCommands.Suspend.class,
      StandDownCommands.Resume.class,
      AgentCommand.Lose.class,
      AgentCommand.Retire.class,
      AgentImportCommand.class,
      AgentCommand.Reenrol.class
    })
public final class AgentCommand {
  private AgentCommand() {}

  private static ObjectNode fields(String agent, @Nullable String from, OrderOptions order) {
    ObjectNode fields = Json.MAPPER.createObjectNode().put("agent", agent);
    return from == null ? fields : fields.put("from", order.time("--from", from));
  }

  /** Adds what --at gives, if anything. */
  static ObjectNode withPosition(ObjectNode fields, List<Double> at) {
    if (!at.isEmpty() && at.size() != 2) {
      throw new InputException("--at", 0, "give a latitude and a longitude, such as 53.99,-1.54");
    }
    return at.isEmpty() ? fields : fields.put("lat", at.getFirst()).put("lon", at.getLast());
  }

  @Command(
      name = "lose",
      description =
          "Stops waiting for an agent. What it could have touched stays Unknown, as lost.")
  static final class Lose implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();

    @Parameters(paramLabel = "AGENT")
    private String agent = "";

    @Option(
        names = "--from",
        paramLabel = "T",
        required = true,
        description = "From when it can have done nothing more. Later Clears rest on this.")
    private String from = "";

    @Override
    public Integer call() {
      order.atHomeOf(agent);
      order.send("agent-lose", fields(agent, from, order));
      return 0;
    }
  }

  @Command(
      name = "retire",
      description = "Takes an agent out of service. Its evidence up to then is still awaited.")
  static final class Retire implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();

    @Parameters(paramLabel = "AGENT")
    private String agent = "";

    @Option(
        names = "--from",
        paramLabel = "T",
        description =
            "From when it does nothing more. By default, the first window that is safely ahead.")
    private @Nullable String from;

    @Override
    public Integer call() {
      order.atHomeOf(agent);
      order.send("agent-retire", fields(agent, from, order));
      return 0;
    }
  }

  @Command(
      name = "reenrol",
      description = "Gives an agent a new log and key, after a wiped spool or two accounts.")
  static final class Reenrol implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();

    @Parameters(paramLabel = "AGENT")
    private String agent = "";

    @Option(
        names = "--from",
        paramLabel = "T",
        description = "When the new log begins. By default, the first window that is safely ahead.")
    private @Nullable String from;

    @Option(
        names = "--key",
        paramLabel = "KEY",
        description = "Its new public key in base64. By default a pair is made in the folder.")
    private @Nullable String key;

    @Option(
        names = "--at",
        paramLabel = "LAT,LON",
        split = ",",
        description = "Where it is then. Without this it could be anywhere until it is heard.")
    private List<Double> at = new ArrayList<>();

    @Override
    public Integer call() {
      order.atHomeOf(agent);
      ObjectNode fields = withPosition(fields(agent, from, order), at);
      fields.put("key", key != null ? key : order.keysFor(List.of(agent), true).get(agent));
      order.sendAndKeep("agent-reenrol", fields);
      return 0;
    }
  }
}
