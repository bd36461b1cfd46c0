package jigsaw.cli.io;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.HomeFinder;
import jigsaw.client.UnreachableException;
import jigsaw.client.admin.AdminClient;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.core.spec.Roster;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.wire.keys.RevokedKeys;
import jigsaw.wire.keys.SigningKey;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What every command that changes a cluster takes, and how it is sent. */
public final class OrderOptions {
  /**
   * So many agents, places or keys fit one request and one entry of the log. More go as several
   * orders.
   */
  public static final int MOST_ITEMS = 15_000;

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "Why, for the audit log. Needed unless this is a dry run.")
  private String reason = "";

  @Option(names = "--who", paramLabel = "NAME", description = "Who; by default, your user name.")
  private String who = System.getProperty("user.name");

  @Option(names = "--dry-run", description = "Show what would change, and change nothing.")
  private boolean dryRun;

  @Option(names = "--json", description = "Print the audit entry as JSON.")
  private boolean json;

  @Option(
      names = "--region",
      paramLabel = "R",
      description = "Give it to that region's nodes, and for that region.")
  private List<String> regions = new ArrayList<>();

  @Option(names = RepeatCommand.PLANNED, hidden = true)
  private boolean planned;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command = CommandSpec.create();

  private final RepeatCommand repeat = new RepeatCommand();
  private String shunned = "";
  private @Nullable ClusterFolder chosen;

  /** The folder of the region that the order is about, or else of the whole cluster. */
  public ClusterFolder folder() {
    if (!dryRun && reason.isBlank()) {
      throw new InputException("--reason", 0, "say why, for the audit log");
    }
    return chosen != null ? chosen : addressed();
  }

  private ClusterFolder addressed() {
    if (regions.size() > 1) {
      throw new InputException("--region", 0, "give it once");
    }
    return regions.isEmpty() ? cluster.folder() : cluster.folder().region(regions.getFirst());
  }

  /** For a use of the command that gives no order, and so needs no reason. */
  public ClusterFolder folderOnly() {
    return cluster.folder();
  }

  /** Orders go to that region from now on. */
  public void in(ClusterFolder region) {
    chosen = region;
    if (!region.region().isEmpty()) {
      regions.clear();
    }
  }

  /** Orders go to that region during the task, and then as they did before. */
  public void within(ClusterFolder region, Runnable task) {
    ClusterFolder before = chosen;
    List<String> typed = List.copyOf(regions);
    in(region);
    task.run();
    chosen = before;
    regions = new ArrayList<>(typed);
  }

  /**
   * Orders are for the agent's home from now on. If --region names another, its nodes pass them on.
   */
  public void atHomeOf(String agent) {
    chosen = HomeFinder.ofAgentLikelyIn(folder(), agent);
  }

  public void atHomeOfSquad(String squad) {
    chosen = HomeFinder.ofSquad(folder().whole(), squad);
  }

  public void atHomeOfNode(String node) {
    chosen = HomeFinder.ofNode(folder().whole(), node);
  }

  /** Runs the task with orders about each region in turn, or about the one that --region names. */
  public void inEachRegion(Runnable task) {
    for (ClusterFolder part : folder().parts()) {
      in(part);
      task.run();
    }
  }

  /** For an order whose own terms name regions, and which goes to those. */
  public List<String> takeRegions() {
    List<String> taken = List.copyOf(regions);
    if (taken.size() > 1) {
      regions.clear();
    }
    return taken;
  }

  private AdminClient client() {
    return new AdminClient(
        regions.isEmpty() ? folder() : folder().region(regions.getFirst()), shunned);
  }

  private ObjectNode withRegion(ObjectNode fields) {
    // A squad's home takes its order, but members who came from other squads keep their own homes.
    // Two regions may have an agent of one name, and only a person can say which is meant.
    boolean findsItsHomes = fields.has("squad") || fields.has("agent") || fields.has("agents");
    String implied = findsItsHomes ? "" : folder().region();
    String region = regions.isEmpty() ? implied : regions.getFirst();
    return region.isEmpty() || fields.has("region") ? fields : fields.put("region", region);
  }

  /** Orders go to other nodes than this one from now on. */
  public void shun(String node) {
    shunned = node;
  }

  /** A time for an order, fixed now so that a second try means the same. */
  public String time(String option, String text) {
    String time;
    try {
      time = Times.format(Times.parseRecent(text, () -> ClusterClient.connect(folder()).nowMs()));
    } catch (IllegalArgumentException e) {
      throw new InputException(option, 0, String.valueOf(e.getMessage()));
    }
    repeat.fix(option, time);
    return time;
  }

  /** The command that repeats the order gets this option too. */
  public void repeatWith(String option, String value) {
    repeat.add(option, value);
  }

  public boolean json() {
    return json;
  }

  public boolean dryRun() {
    return dryRun;
  }

  /**
   * Makes a key pair for each agent's present log, and returns the public keys. The folder keeps
   * the private ones.
   */
  public Map<String, String> newKeys(List<String> agents) {
    return newKeys(logNumbers(ClusterClient.connect(folder()), agents, false));
  }

  private Map<String, String> newKeys(Map<String, Integer> logNumbers) {
    SecureRandom random = new SecureRandom();
    Map<String, SigningKey> keys = new LinkedHashMap<>();
    Map<String, Integer> logsByKey = new LinkedHashMap<>();
    logNumbers.forEach(
        (agent, log) -> {
          SigningKey key = SigningKey.generate(random);
          keys.put(agent, key);
          logsByKey.put(key.publicBase64(), log);
        });
    if (!dryRun && !keys.isEmpty()) {
      folder().agentKeys().keepLogs(logsByKey);
      // Before the order, since a key that the cluster expects must never be one that nobody has.
      folder().agentKeys().keep(keys);
    }
    return keys.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, key -> key.getValue().publicBase64()));
  }

  /**
   * The same, but an order that is given again after a restore gets the keys that it first had,
   * since the robots have those.
   *
   * @param nextLog whether the order gives each agent a new log
   */
  public Map<String, String> keysFor(List<String> agents, boolean nextLog) {
    Map<String, String> keys = new HashMap<>();
    if (!agents.isEmpty()) {
      ClusterClient client = ClusterClient.connect(folder());
      if (client.document("node").has("restore_doubt")) {
        keys.putAll(unusedKeys(client, agents, nextLog));
      }
      List<String> keyless = agents.stream().filter(agent -> !keys.containsKey(agent)).toList();
      keys.putAll(newKeys(logNumbers(client, keyless, nextLog)));
    }
    return keys;
  }

  /** See {@link jigsaw.client.AgentKeyFiles#unused}. */
  public Map<String, String> unusedKeys(
      ClusterClient client, List<String> agents, boolean nextLog) {
    return folder()
        .agentKeys()
        .unused(logNumbers(client, agents, nextLog), client.allKeys().everyKey(client.mission()));
  }

  private static Map<String, Integer> logNumbers(
      ClusterClient client, List<String> agents, boolean nextLog) {
    Roster roster = new Roster(client.mission());
    Map<String, Integer> numbers = new LinkedHashMap<>();
    for (String name : agents) {
      int agent = roster.agentNamed(name);
      numbers.put(name, agent < 0 ? 1 : client.mission().logNumber(agent) + (nextLog ? 1 : 0));
    }
    return numbers;
  }

  /**
   * Revokes again the keys that a restore has brought back, and returns a client that knows it. The
   * folder may be the only one that has survived with a revocation.
   */
  public ClusterClient recallRevokedKeys() {
    return recallRevokedKeys(ClusterClient.connect(folder()).requireConfirmed());
  }

  /** The same for the agents that this client sees. */
  public ClusterClient recallRevokedKeys(ClusterClient client) {
    RevokedKeys keys = folder().revokedKeys();
    if (keys.unknownTo(client.mission(), client.allKeys()).isEmpty()) {
      return client;
    }
    ObjectNode entry =
        send("keys-recall", Json.MAPPER.createObjectNode().put("keys", keys.encode()));
    return ClusterClient.connect(folder(), entry.path("revision").asLong());
  }

  public void backUp(int node, Path backup, boolean acceptLoss) {
    if (!dryRun) {
      new AdminClient(folder()).backUp(node, backup, who, reason, acceptLoss);
    }
  }

  /** What the order would change. It prints nothing, and fails as the order would. */
  public ObjectNode rehearse(String action, ObjectNode fields) {
    return client().dryRun(action, withRegion(fields));
  }

  /** Sends the order, prints what it changed, and returns that. */
  public ObjectNode send(String action, ObjectNode fields) {
    AdminClient client = client();
    if (planned) {
      requirePlan(client.dryRun(action, withRegion(fields)));
    }
    ObjectNode answer =
        dryRun
            ? client.dryRun(action, withRegion(fields))
            : client.commit(action, withRegion(fields), who, reason);
    try (Output out = new Output()) {
      if (json) {
        out.data(answer.toString());
      } else if (dryRun) {
        out.text("A dry run: nothing has been changed." + AuditText.changesOf(answer));
      } else {
        out.text(AuditText.describe(answer));
      }
    }
    if (!dryRun) {
      repeat
          .linesFor(command, AuditText.changesOf(answer))
          .forEach(
              line ->
                  System.err.println("To repeat it after a restore: " + Output.printable(line)));
    }
    return answer;
  }

  /** Only the operator knows whether a lost plan's cancellation was lost with it. */
  private static void requirePlan(ObjectNode rehearsed) {
    if (!RepeatCommand.makesPlan(AuditText.changesOf(rehearsed))) {
      throw new InputException(
          RepeatCommand.PLANNED,
          0,
          "this plan's time has come, so it would apply at once, and could not be cancelled. If it"
              + " was cancelled, skip it and its cancellation. If not, leave this option out");
    }
  }

  /** The same for an order that ends somebody's access. */
  public void sendEverywhere(String action, ObjectNode fields) {
    requireEverywhere(send(action, fields));
  }

  /**
   * Names the regions that an end of access has not reached. Without --region, that is a failure.
   */
  public void requireEverywhere(ObjectNode entry) {
    String unreached =
        entry
            .path("unreached_regions")
            .valueStream()
            .map(JsonNode::asString)
            .collect(Collectors.joining(", "));
    if (unreached.isEmpty()) {
      return;
    }
    String told =
        "It is in force, but has not reached %s. What it ends works on there until the link returns, and then ends by itself."
            .formatted(unreached);
    if (regions.isEmpty()) {
      throw new UnreachableException(told);
    }
    System.err.println(Output.printable(told));
  }

  /**
   * One step of a command whose output is another order's entry.
   *
   * @return whether it was given, which it is not if a dry run shows no change
   */
  public boolean sendUnlessIdle(String action, ObjectNode fields) {
    return sendUnlessIdle(action, fields, entry -> folder().catchUp(entry));
  }

  /** The same, with what is to be done in place of bringing the folder up to date. */
  public boolean sendUnlessIdle(String action, ObjectNode fields, Consumer<ObjectNode> keep) {
    ObjectNode entry = client().dryRun(action, withRegion(fields));
    if (entry.path("changes").isEmpty()) {
      return false;
    }
    String told = action + ":" + AuditText.changesOf(entry);
    if (!dryRun) {
      entry = client().commit(action, withRegion(fields), who, reason);
      keep.accept(entry);
      told = AuditText.describe(entry);
    }
    told.lines().map(Output::printable).forEach(System.err::println);
    return !dryRun;
  }

  /** The same for an order that makes a secret. That alone is the output, unless it is JSON. */
  public void sendAndPrint(String action, ObjectNode fields, String name, String secret) {
    if (dryRun) {
      send(action, fields);
      return;
    }
    ObjectNode entry = client().commit(action, withRegion(fields), who, reason);
    AuditText.describe(entry).lines().map(Output::printable).forEach(System.err::println);
    try (Output out = new Output()) {
      out.data(json ? entry.put(name, secret).toString() : secret);
    }
  }

  /** The same for an order that also puts these tokens in force, which the folder keeps. */
  public ObjectNode sendWithTokens(String action, ObjectNode fields, String admin, String read) {
    putTokens(fields, admin, read);
    return dryRun
        ? send(action, fields)
        : folder().replaceTokens(admin, read, () -> send(action, fields));
  }

  /** An order of tokens alone that completes another, whose entry is the command's output. */
  public ObjectNode sendQuietlyWithTokens(String action, String admin, String read) {
    ObjectNode fields = putTokens(Json.MAPPER.createObjectNode(), admin, read);
    AdminClient client = client();
    return folder()
        .replaceTokens(admin, read, () -> client.commit(action, withRegion(fields), who, reason));
  }

  private static ObjectNode putTokens(ObjectNode fields, String admin, String read) {
    return fields.put("admin_sha256", OperatorTokens.sha256(admin)).put("read", read);
  }

  /** The same for an order that changes the mission, keys or nodes, which the folder keeps. */
  public ObjectNode sendAndKeep(String action, ObjectNode fields) {
    ObjectNode entry = send(action, fields);
    if (!dryRun) {
      folder().catchUp(entry);
    }
    return entry;
  }
}
