package jigsaw.cli.agent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import jigsaw.cli.io.ClusterOption;
import jigsaw.cli.io.OrderOptions;
import jigsaw.cli.io.TimeOption;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.HomeFinder;
import jigsaw.client.NodeFolder;
import jigsaw.client.UnreachableException;
import jigsaw.client.folder.GivenRevocation;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.net.Authority;
import jigsaw.wire.Placement;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "key",
    description = "Replaces keys, tokens and certificates while the cluster runs.",
    subcommands = {
      KeyCommand.Rotate.class,
      KeyCommand.Revoke.class,
      KeyCommand.Clears.class,
      KeyCommand.RenewTokens.class,
      KeyCommand.RenewCertificate.class
    })
public final class KeyCommand {
  private KeyCommand() {}

  private static ClusterClient clientAt(ClusterFolder folder, ObjectNode entry) {
    return ClusterClient.connect(folder, entry.path("revision").asLong());
  }

  @Command(name = "rotate", description = "Gives agents new keys. Their old markers stay valid.")
  static final class Rotate implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();

    @Parameters(paramLabel = "AGENT", description = "A key pair is made for each, in the folder.")
    private List<String> agents = new ArrayList<>();

    @Option(
        names = "--keys",
        paramLabel = "FILE",
        description = "A line 'PUBLIC_KEY AGENT' for each agent that made its own.")
    private @Nullable Path file;

    @Option(
        names = "--grace",
        paramLabel = "SECONDS",
        description = "How long the old keys still open links. Default: a day.")
    private @Nullable Long graceS;

    @Option(
        names = "--until",
        paramLabel = "T",
        description = "For a repeat after a restore: when the grace ends, whatever its length.")
    private @Nullable String until;

    @Override
    public Integer call() throws IOException {
      ObjectNode fields = Json.MAPPER.createObjectNode();
      ObjectNode keys = fields.putObject("keys");
      List<String> lines = file == null ? List.of() : Files.readAllLines(file);
      for (int i = 0; i < lines.size(); i++) {
        String[] pair = lines.get(i).strip().split(" ", 2);
        if (pair.length == 2) {
          keys.put(pair[1], pair[0]);
        } else if (!lines.get(i).isBlank()) {
          throw new InputException(String.valueOf(file), i + 1, "expected 'PUBLIC_KEY AGENT'");
        }
      }
      HomeFinder.ofAgentsLikelyIn(order.folder(), agents)
          .forEach(
              (home, own) ->
                  order.within(
                      home, () -> order.keysFor(withoutLaterKeys(own), false).forEach(keys::put)));
      if (!agents.isEmpty() && keys.isEmpty()) {
        return 0;
      }
      if (until != null) {
        fields.put("until", order.time("--until", until));
      }
      List<Map.Entry<String, JsonNode>> all = List.copyOf(keys.properties());
      for (int first = 0; first == 0 || first < all.size(); first += OrderOptions.MOST_ITEMS) {
        ObjectNode page = fields.putObject("keys");
        all.stream()
            .skip(first)
            .limit(OrderOptions.MOST_ITEMS)
            .forEach(key -> page.set(key.getKey(), key.getValue()));
        order.sendAndKeep("key-rotate", graceS == null ? fields : fields.put("grace_s", graceS));
      }
      return 0;
    }

    /** A lost rotation whose key has been revoked since leaves nothing to do. */
    private List<String> withoutLaterKeys(List<String> named) {
      LostRevocations lost = LostRevocations.of(order.folder());
      List<String> done = new ArrayList<>(named.stream().filter(lost::concern).toList());
      if (!done.isEmpty()) {
        ClusterClient client = order.recallRevokedKeys();
        done.removeAll(order.unusedKeys(client, done, false).keySet());
      }
      done.forEach(
          agent ->
              System.err.printf(
                  "%s gets no further key, since one was revoked after the backup. For a new one, run 'jigsaw cluster resume' first.%n",
                  agent));
      return named.stream().filter(agent -> !done.contains(agent)).toList();
    }
  }

  @Command(
      name = "revoke",
      description = "Replaces a stolen key, and lists the Clears that rested on it.")
  static final class Revoke implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();

    @Parameters(paramLabel = "AGENT")
    private String agent = "";

    @Option(
        names = "--stolen",
        paramLabel = "T",
        required = true,
        description = "The earliest time at which another may have had it.")
    private String stolen = "";

    @Option(
        names = "--key",
        paramLabel = "KEY",
        description = "Its new public key in base64. By default a pair is made in the folder.")
    private @Nullable String key;

    @Override
    public Integer call() {
      order.atHomeOf(agent);
      String since = order.time("--stolen", stolen);
      long stolenMs = Times.parse(since);
      ClusterClient client =
          LostRevocations.of(order.folder())
              .repeatedBy(agent, stolenMs, TimeOption.isRelative(stolen), key)
              .map(this::repeat)
              .orElseGet(() -> give(stolenMs));
      Mission mission = client.mission();
      long revokedMs =
          mission.trustedUntilMsSince(
              mission.changeNumber() - 1, new Roster(mission).agentNamed(agent));
      new RestingClears(agent, Math.min(revokedMs, stolenMs), order.json())
          .print(order.folder(), client)
          .ifPresent(lack -> System.err.println("note: " + lack));
      return 0;
    }

    private ClusterClient give(long stolenMs) {
      String next = key != null ? key : order.newKeys(List.of(agent)).get(agent);
      ObjectNode fields = Json.MAPPER.createObjectNode().put("agent", agent).put("key", next);
      ObjectNode entry =
          order.sendAndKeep("key-revoke", fields.put("stolen", Times.format(stolenMs)));
      if (!order.dryRun()) {
        long atMs = Times.parse(entry.path("at").asString());
        order
            .folder()
            .keep(new GivenRevocation(agent, stolenMs, Objects.requireNonNull(next), atMs));
      }
      return clientAt(order.folder(), entry);
    }

    private ClusterClient repeat(GivenRevocation lost) {
      ClusterClient client = order.recallRevokedKeys();
      System.err.printf(
          "This is the order of %s again, so %s gets no further key.%n",
          Times.format(lost.atMs()), agent);
      return client;
    }
  }

  @Command(name = "clears", description = "Lists the Clears that rest on an agent's signature.")
  static final class Clears implements Callable<Integer> {
    @Mixin private ClusterOption cluster = new ClusterOption();
    @Mixin private HomeOption home = new HomeOption();

    @Parameters(paramLabel = "AGENT")
    private String agent = "";

    @Option(names = "--from", paramLabel = "T", required = true, description = "Since when.")
    private String from = "";

    @Option(names = "--json", description = "Print verdict records.")
    private boolean json;

    @Override
    public Integer call() {
      ClusterClient client = ClusterClient.connect(home.find(cluster.folder(), agent));
      new RestingClears(agent, TimeOption.parse("--from", from, client::nowMs), json)
          .print(cluster.folder(), client)
          .ifPresent(
              lack -> {
                throw new UnreachableException(lack);
              });
      return 0;
    }
  }

  @Command(name = "renew-tokens", description = "Replaces both tokens, at once and on every node.")
  static final class RenewTokens implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();

    @Override
    public Integer call() {
      List<Placement.Node> nodes = ClusterClient.connect(order.folder()).nodes();
      String admin = order.folder().newToken(nodes);
      String read = order.folder().newToken(nodes);
      order.requireEverywhere(
          order.sendWithTokens("tokens-renew", Json.MAPPER.createObjectNode(), admin, read));
      return 0;
    }
  }

  @Command(
      name = "renew-certificate",
      description = "Writes a new key and certificate into a node's folder.")
  static final class RenewCertificate implements Callable<Integer> {
    @Mixin private OrderOptions order = new OrderOptions();

    @Parameters(paramLabel = "NODE")
    private String name = "";

    @Override
    public Integer call() {
      ClusterFolder folder = order.folder();
      int index = folder.latestPlacement().indexOf(name);
      if (index < 0) {
        throw new InputException(name, 0, "the cluster has no node of that name");
      }
      NodeFolder node = folder.node(index);
      Authority authority = folder.authority();
      order.send("certificate-renew", Json.MAPPER.createObjectNode().put("name", name));
      if (!order.dryRun()) {
        node.renewIdentity(authority, folder.latestPlacement());
      }
      return 0;
    }
  }
}
