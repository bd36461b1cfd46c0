package jigsaw.cli.agent;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jigsaw.cli.cluster.NodeCommand;
import jigsaw.cli.io.ClusterOption;
import jigsaw.cli.io.OrderOptions;
import jigsaw.cli.io.Output;
import jigsaw.client.ClusterClient;
import jigsaw.core.spec.Mission;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.gateway.MqttGateway;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "gateway",
    description = "Monitors robots that only publish MQTT, with nothing installed on them.",
    subcommands = {GatewayCommand.Run.class, GatewayCommand.Reenrol.class})
public final class GatewayCommand {
  private GatewayCommand() {}

  @Command(
      name = "run",
      description =
          "Runs the agents of every roster row that names this gateway, and signs for them.")
  static final class Run implements Callable<Integer> {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Parameters(paramLabel = "FILE", description = "Its name, broker, spool and topics, in YAML.")
    private Path file = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
      MqttGateway gateway = new MqttGateway(file, cluster.folder(), Run::say);
      CompletableFuture<Void> ended = new CompletableFuture<>();
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    gateway.stop();
                    ended.join();
                  }));
      try {
        gateway.run();
        return 0;
      } catch (MqttGateway.FailedException e) {
        say(
            "Stopping, because it can record nothing more until it is started again: "
                + e.getMessage());
        return NodeCommand.TRY_AGAIN;
      } finally {
        ended.complete(null);
      }
    }

    private static void say(String message) {
      System.err.println(Output.printable(message));
    }
  }

  @Command(
      name = "reenrol",
      description = "Gives all of a gateway's robots new logs and keys, after its spool is lost.")
  static final class Reenrol implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();

    @Parameters(paramLabel = "NAME", description = "The gateway's, as the roster has it.")
    private String name = "";

    @Option(
        names = "--from",
        paramLabel = "T",
        description = "When the new logs begin. By default, the first window that is safely ahead.")
    private @Nullable String from;

    private int enrolled;

    @Override
    public Integer call() {
      ObjectNode fields = Json.MAPPER.createObjectNode();
      if (from != null) {
        fields.put("from", order.time("--from", from));
      }
      order.inEachRegion(() -> enrolAgain(fields));
      if (enrolled == 0) {
        throw new InputException(name, 0, "no robot in service has that gateway on the roster");
      }
      return 0;
    }

    private void enrolAgain(ObjectNode common) {
      Mission mission = ClusterClient.connect(order.folder()).mission();
      List<String> robots =
          IntStream.range(0, mission.agents().size())
              .filter(agent -> !mission.isGuest(agent) && !mission.service(agent).leaves())
              .mapToObj(mission.agents()::get)
              .filter(row -> row.hasGateway() && Unicode.same(row.gateway(), name))
              .map(row -> row.name())
              .toList();
      if (!order.folder().region().isEmpty()) {
        // A restore is of one region, and the others' robots must then keep their logs.
        order.repeatWith("--region", order.folder().region());
      }
      for (int first = 0; first < robots.size(); first += OrderOptions.MOST_ITEMS) {
        ObjectNode fields = common.deepCopy();
        int last = Math.min(robots.size(), first + OrderOptions.MOST_ITEMS);
        order.keysFor(robots.subList(first, last), true).forEach(fields.putObject("keys")::put);
        order.sendAndKeep("gateway-reenrol", fields);
      }
      enrolled += robots.size();
    }
  }
}
