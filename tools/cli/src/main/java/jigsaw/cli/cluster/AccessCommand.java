package jigsaw.cli.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.cli.io.OrderOptions;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.ReadOptions;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.admin.PersonalFolder;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.operator.access.People;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "access",
    description = "Gives people tokens of their own, or single sign-on.",
    subcommands = {
      AccessCommand.Add.class,
      AccessCommand.Remove.class,
      AccessCommand.Confirm.class,
      AccessCommand.Oidc.class,
      AccessCommand.Grant.class,
      AccessCommand.Revoke.class,
      AccessCommand.Holders.class
    })
public final class AccessCommand {

  @Command(
      name = "add",
      description =
          "Makes a named token, and prints it once. Each --region confines it to that region of the roster.")
  static final class Add implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "What the audit log will call its holder.")
    private String name = "";

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        required = true,
        description = "viewer, operator or admin.")
    private String role = "";

    @Option(
        names = "--folder",
        paramLabel = "DIR",
        description = "Also write a cluster folder for its holder, which names no agent or place.")
    private @Nullable Path folder;

    @Mixin private OrderOptions order = new OrderOptions();

    @Override
    public Integer call() {
      List<String> regions = order.takeRegions();
      // Its holder's folder may not have heard of a revocation.
      String token =
          OperatorTokens.newTokenByNames(
              ClusterClient.connect(order.folder().whole(), order.folder().region())
                  .nodes()
                  .stream());
      ObjectNode fields =
          Json.MAPPER
              .createObjectNode()
              .put("name", name)
              .put("role", role)
              .put("sha256", OperatorTokens.sha256(token));
      regions.forEach(fields.putArray("regions")::add);
      if (folder != null) {
        PersonalFolder.requireEmpty(folder);
      }
      order.sendAndPrint("access-add", fields, "token", token);
      if (folder != null && !order.dryRun()) {
        PersonalFolder.write(order.folderOnly(), folder, token);
      }
      return 0;
    }
  }

  @Command(name = "remove", description = "Ends a named token, and its streams.")
  static final class Remove implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The name.")
    private String name = "";

    @Mixin private OrderOptions order = new OrderOptions();

    @Override
    public Integer call() {
      order.sendEverywhere("access-remove", Json.MAPPER.createObjectNode().put("name", name));
      return 0;
    }
  }

  @Command(
      name = "confirm",
      description =
          "Restores names that a restore or take-over has suspended, each with its old token.")
  static final class Confirm implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "As 'access list' gives it.")
    private List<String> names = new ArrayList<>();

    @Option(
        names = "--group",
        paramLabel = "GROUP",
        description = "A group of single sign-on. Give it once for each.")
    private List<String> groups = new ArrayList<>();

    @Mixin private OrderOptions order = new OrderOptions();

    @Override
    public Integer call() {
      if (names.isEmpty() && groups.isEmpty()) {
        throw new InputException("access confirm", 0, "give a NAME or a --group");
      }
      ObjectNode fields = Json.MAPPER.createObjectNode();
      Stream.concat(names.stream(), groups.stream().map(People::nameOfGroup))
          .forEach(fields.putArray("names")::add);
      order.send("access-confirm", fields);
      return 0;
    }
  }

  @Command(
      name = "oidc",
      description =
          "Lets people sign in through an OpenID Connect provider. It ends all earlier such sessions.")
  static final class Oidc implements Callable<Integer> {
    @Parameters(
        paramLabel = "ISSUER",
        description = "The provider's issuer, such as https://id.example.com/realms/field, or off.")
    private String issuer = "";

    @Option(
        names = "--client-id",
        paramLabel = "ID",
        description = "The public client that the provider has for this cluster.")
    private String clientId = "";

    @Mixin private OrderOptions order = new OrderOptions();

    @Override
    public Integer call() {
      ObjectNode fields = Json.MAPPER.createObjectNode();
      if (issuer.equals("off") != clientId.isEmpty()) {
        throw new InputException("--client-id", 0, "give it with an issuer, and not with off");
      }
      order.sendEverywhere(
          "access-oidc",
          clientId.isEmpty() ? fields : fields.put("issuer", issuer).put("client_id", clientId));
      return 0;
    }
  }

  @Command(
      name = "grant",
      description =
          "Gives a role to all whom the provider puts in a group. Each --region confines it to that region of the roster.")
  static final class Grant implements Callable<Integer> {
    @Option(
        names = "--group",
        paramLabel = "GROUP",
        required = true,
        description = "As the claim 'groups' has it.")
    private String group = "";

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        required = true,
        description = "viewer, operator or admin.")
    private String role = "";

    @Mixin private OrderOptions order = new OrderOptions();

    @Override
    public Integer call() {
      ObjectNode fields = Json.MAPPER.createObjectNode().put("name", group).put("role", role);
      order.takeRegions().forEach(fields.putArray("regions")::add);
      order.send("access-grant", fields);
      return 0;
    }
  }

  @Command(
      name = "revoke",
      description = "Takes a group's role away, also from those who are signed in.")
  static final class Revoke implements Callable<Integer> {
    @Option(names = "--group", paramLabel = "GROUP", required = true, description = "The group.")
    private String group = "";

    @Mixin private OrderOptions order = new OrderOptions();

    @Override
    public Integer call() {
      order.sendEverywhere(
          "access-remove", Json.MAPPER.createObjectNode().put("name", People.nameOfGroup(group)));
      return 0;
    }
  }

  @Command(name = "list", description = "Prints the names that hold no more than you do.")
  static final class Holders implements Callable<Integer> {
    @Mixin private ReadOptions cluster = new ReadOptions();

    @Option(names = "--json", description = "Print one JSON record a line.")
    private boolean json;

    @Override
    public Integer call() {
      ClusterFolder folder = SuspendedAccess.withWidestToken(cluster.folder());
      JsonNode access =
          ClusterClient.connect(folder, cluster.connect().region()).document("access");
      Map<String, List<String>> suspended =
          folder.spansRegions() ? SuspendedAccess.regionsByName(folder) : Map.of();
      try (Output out = new Output()) {
        for (JsonNode person : access.path("people")) {
          List<String> where = suspended.getOrDefault(person.path("name").asString(), List.of());
          if (!where.isEmpty()) {
            where.forEach(
                ((ObjectNode) person).put("suspended", true).putArray("suspended_in")::add);
          }
          if (json) {
            out.data(person.toString());
          } else {
            String regions =
                person
                    .path("regions")
                    .valueStream()
                    .map(JsonNode::asString)
                    .collect(Collectors.joining(", "));
            out.text(
                "%-24s  %-8s  %s"
                    .formatted(
                        person.path("name").asString(),
                        person.path("role").asString(),
                        (regions.isEmpty() ? "all regions" : regions) + stateOf(person, where)));
          }
        }
      }
      return 0;
    }

    private static String stateOf(JsonNode person, List<String> suspendedIn) {
      if (person.has("token_ended")) {
        return "; its token has ended, so add it again";
      }
      return person.has("suspended")
          ? "; suspended%s until 'access confirm'"
              .formatted(suspendedIn.isEmpty() ? "" : " in " + String.join(", ", suspendedIn))
          : "";
    }
  }
}
