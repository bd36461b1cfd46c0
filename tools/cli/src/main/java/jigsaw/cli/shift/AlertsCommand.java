package jigsaw.cli.shift;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import jigsaw.cli.io.OrderOptions;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.RegionOption;
import jigsaw.client.UnreachableException;
import jigsaw.client.admin.AlertTests;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.TextFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "alerts",
    description = "Sets where alerts go.",
    subcommands = {
      AlertsCommand.Add.class,
      AlertsCommand.Remove.class,
      AlertsCommand.Routes.class,
      AlertsCommand.Test.class
    })
public final class AlertsCommand {
  @Command(
      name = "add",
      description =
          "Adds a route, or replaces the one with that name. With --region, which may be repeated, it is only for those regions' agents.")
  static final class Add implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "NAME", description = "The route's name.")
    private String name = "";

    @Parameters(
        index = "1",
        paramLabel = "URL",
        description = "The webhook, or Alertmanager's base address.")
    private String url = "";

    @Option(
        names = "--format",
        paramLabel = "F",
        description = "webhook (the default) or alertmanager.")
    private String format = "webhook";

    @Option(names = "--rule", paramLabel = "R", description = "Only this rule; may be repeated.")
    private List<String> rules = new ArrayList<>();

    @Option(
        names = "--unknown-after",
        paramLabel = "TIME",
        description = "How long an Unknown at risk waits before it can page (default: 60s).")
    private String unknownAfter = "60s";

    @Option(
        names = "--heartbeat",
        paramLabel = "TIME",
        description = "The time between heartbeats (default: 60s).")
    private String heartbeat = "60s";

    @Option(
        names = "--hold",
        paramLabel = "TIME",
        description = "How long an alert fires at least (default: 6m for alertmanager, else 0s).")
    private @Nullable String hold;

    @Option(
        names = "--near-limit",
        description = "Also send a warning for each place that comes near its limit.")
    private boolean nearLimit;

    @Option(
        names = "--header",
        paramLabel = "'NAME: VALUE'",
        description = "Sent with each message; may be repeated.")
    private List<String> headers = new ArrayList<>();

    @Option(
        names = "--secret-file",
        paramLabel = "FILE",
        description = "Signs each message with the text in this file.")
    private @Nullable Path secretFile;

    @Option(
        names = "--proxy",
        paramLabel = "http://HOST:PORT",
        description = "Sends through this proxy.")
    private String proxy = "";

    @Mixin private OrderOptions order = new OrderOptions();

    @Override
    public Integer call() {
      ObjectNode route =
          Json.MAPPER.createObjectNode().put("name", name).put("url", url).put("format", format);
      rules.forEach(route.putArray("rules")::add);
      order.takeRegions().forEach(route.putArray("regions")::add);
      if (hold != null) {
        route.put("hold", hold);
      }
      if (nearLimit) {
        route.put("near_limit", true);
      }
      addReceiverOptions(route);
      order.send(
          "alerts-add", route.put("unknown_after", unknownAfter).put("heartbeat", heartbeat));
      return 0;
    }

    private void addReceiverOptions(ObjectNode route) {
      ObjectNode byName = route.put("proxy", proxy).putObject("headers");
      for (String header : headers) {
        String[] parts = header.split(":", 2);
        if (parts.length < 2 || byName.has(parts[0].strip())) {
          throw new InputException(
              "--header", 0, "write each as 'NAME: VALUE', and each name once");
        }
        byName.put(parts[0].strip(), parts[1].strip());
      }
      if (secretFile != null) {
        route.put("secret", TextFile.read(secretFile).strip());
      }
    }
  }

  @Command(name = "remove", description = "Removes a route.")
  static final class Remove implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The route's name.")
    private String name = "";

    @Mixin private OrderOptions order = new OrderOptions();

    @Override
    public Integer call() {
      order.send("alerts-remove", Json.MAPPER.createObjectNode().put("name", name));
      return 0;
    }
  }

  @Command(name = "test", description = "Sends a test alert to a route, and says if it arrived.")
  static final class Test implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The route's name.")
    private String name = "";

    @Option(
        names = "--severity",
        paramLabel = "S",
        description = "warning (the default) or critical.")
    private String severity = "warning";

    @Mixin private RegionOption cluster = new RegionOption();

    @Override
    public Integer call() {
      JsonNode outcome = AlertTests.send(cluster.folder(), name, severity);
      String node = outcome.path("node").asString();
      if (!outcome.path("delivered").asBoolean()) {
        throw new UnreachableException(
            "%s could not deliver the test alert to %s: %s"
                .formatted(node, name, outcome.path("failure").asString()));
      }
      try (Output out = new Output()) {
        out.text(Output.printable(name + " has taken a test alert from " + node + "."));
      }
      return 0;
    }
  }

  @Command(name = "list", description = "Prints each route as a line of JSON.")
  static final class Routes implements Callable<Integer> {
    @Mixin private RegionOption cluster = new RegionOption();

    @Override
    public Integer call() {
      try (Output out = new Output()) {
        cluster.gather(
            client -> client.document("alerts").path("routes").valueStream(),
            routes -> routes.forEach(route -> out.data(route.toString())));
      }
      return 0;
    }
  }
}
