package jigsaw.cli.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import jigsaw.cli.io.OrderOptions;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Values;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** The commands that stand agents down and resume them. */
final class StandDownCommands {
  private StandDownCommands() {}

  /** Whom an order is for, and from when. */
  static final class Chosen {
    @Parameters(paramLabel = "AGENT", arity = "0..*")
    private List<String> agents = new ArrayList<>();

    @Option(
        names = "--squad",
        paramLabel = "S",
        description = "All of this squad, in place of agents' names.")
    private @Nullable String squad;

    @Option(
        names = "--from",
        paramLabel = "T",
        description = "From when. By default, the first window that is safely ahead.")
    private @Nullable String from;

    /** Addresses the order too. */
    ObjectNode fieldsFor(OrderOptions order) {
      if (agents.isEmpty() == (squad == null)) {
        throw new InputException("AGENT", 0, "give either agents' names or --squad");
      }
      ObjectNode fields = Json.MAPPER.createObjectNode();
      if (squad != null) {
        order.atHomeOfSquad(squad);
        fields.put("squad", squad);
      } else {
        order.atHomeOf(agents.getFirst());
        agents.forEach(fields.putArray("agents")::add);
      }
      return from == null ? fields : fields.put("from", order.time("--from", from));
    }
  }

  @Command(
      name = "stand-down",
      description =
          "Takes agents out of service until they are resumed. They may be carried anywhere, and what they still report counts.")
  static final class Suspend implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();
    @Mixin private Chosen chosen = new Chosen();

    @Option(
        names = "--unheard",
        description = "Also agents whose markers are overdue. You know that they have stopped.")
    private boolean unheard;

    @Override
    public Integer call() {
      order.send("agent-stand-down", chosen.fieldsFor(order).put("unheard", unheard));
      return 0;
    }
  }

  @Command(
      name = "resume",
      description =
          "Has agents that are stood down or stored serve again, with the same key and log.")
  static final class Resume implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();
    @Mixin private Chosen chosen = new Chosen();

    @Option(
        names = "--at",
        paramLabel = "LAT,LON",
        split = ",",
        description = "Their new base. By default, each one's last sealed fix.")
    private List<Double> at = new ArrayList<>();

    @Option(
        names = "--radius",
        paramLabel = "DISTANCE",
        description = "How far from that they may be by then. Default: 500m.")
    private @Nullable String radius;

    @Override
    public Integer call() {
      ObjectNode fields = AgentCommand.withPosition(chosen.fieldsFor(order), at);
      if (radius != null) {
        try {
          fields.put("radius", (long) Math.ceil(Values.metres(radius)));
        } catch (IllegalArgumentException e) {
          throw new InputException("--radius", 0, String.valueOf(e.getMessage()));
        }
      }
      order.send("agent-resume", fields);
      return 0;
    }
  }
}
