package jigsaw.cli.agent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import jigsaw.agent.RobotAgent;
import jigsaw.agent.SensorRecord;
import jigsaw.agent.Trouble;
import jigsaw.cli.io.OrderOptions;
import jigsaw.client.AgentKeyFiles;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.HomeFinder;
import jigsaw.client.UnreachableException;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Json;
import jigsaw.wire.keys.SigningKey;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "import",
    description = "Delivers what a lost or retired agent's spool holds, or a sensor's own record.")
final class AgentImportCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  @Mixin private OrderOptions order = new OrderOptions();

  @Parameters(index = "0", paramLabel = "AGENT")
  private String name = "";

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FOLDER|FILE",
      description =
          "The folder that the robot gave its agent library, which is written to. Or a CSV or .tlog for each of its sensors of one kind.")
  private List<Path> paths = new ArrayList<>();

  @Mixin private SensorImport sensors = new SensorImport();

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description = "Holds the agent's private key, if the cluster's folder does not.")
  private @Nullable Path keyFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    for (Path path : paths) {
      if (!Files.exists(path)) {
        throw new InputException(path.toString(), 0, "no such file or folder");
      }
    }
    if (paths.size() == 1 && !Files.isRegularFile(paths.getFirst())) {
      return deliverSpool(paths.getFirst());
    }
    ClusterFolder home = HomeFinder.ofAgent(order.folderOnly(), name);
    RobotAgent.Enrolment robot = new LocalEnrolment(name, keyFile, null).from(home);
    SensorRecord record = sensors.read(paths, robot, home);
    if (!order.dryRun()) {
      sensors.deliver(record, robot, home);
    }
    return 0;
  }

  private int deliverSpool(Path folder) throws IOException, InterruptedException {
    order.atHomeOf(name);
    ClusterFolder cluster = order.folder();
    ClusterClient client = ClusterClient.connect(cluster);
    int agent = endedLog(client.mission());
    if (!Files.isDirectory(folder.resolve(RobotAgent.SPOOL))) {
      throw new InputException(folder.toString(), 0, "holds no " + RobotAgent.SPOOL + "/");
    }
    ObjectNode fields = Json.MAPPER.createObjectNode().put("agent", name);
    if (order.dryRun()) {
      order.send("agent-import", fields);
      return 0;
    }
    CompletableFuture<String> trouble = new CompletableFuture<>();
    CompletableFuture<String> gone = new CompletableFuture<>();
    try (RobotAgent robot =
        RobotAgent.recovered(
            new RobotAgent.Enrolment(
                client.keys().withNewestKeys(client.mission()),
                client.placement(),
                cluster.trust(),
                name,
                key(cluster, client, agent)),
            agent,
            folder,
            found -> (isLoss(found) ? gone : trouble).complete(found.message()))) {
      order.send("agent-import", fields);
      for (long left = PATIENCE.toSeconds();
          !robot.awaitAcknowledged(Duration.ofSeconds(1));
          left--) {
        if (trouble.isDone()) {
          throw new InputException(folder.toString(), 0, trouble.join());
        } else if (left == 0) {
          throw new UnreachableException("the cluster has not taken all of it; run this again");
        }
      }
      if (gone.isDone()) {
        throw new InputException(folder.toString(), 0, gone.join());
      }
    } catch (MalformedException | IllegalArgumentException e) {
      throw new InputException(folder.toString(), 0, String.valueOf(e.getMessage()));
    }
    System.err.println("All that the spool held is durable.");
    return 0;
  }

  private static boolean isLoss(Trouble trouble) {
    return trouble.kind() == Trouble.Kind.GONE || trouble.kind() == Trouble.Kind.DAMAGED;
  }

  private SigningKey key(ClusterFolder cluster, ClusterClient client, int agent)
      throws IOException {
    AgentSpec row = client.keys().withNewestKeys(client.mission()).agents().get(agent);
    SigningKey key =
        SigningKey.fromBase64(
            keyFile != null
                ? AgentKeyFiles.secretIn(keyFile, row)
                : cluster.agentSecrets(List.of(row)).getFirst());
    if (keyFile == null && !key.publicBase64().equals(row.key())) {
      throw new InputException(
          name,
          0,
          "this folder lacks its latest key. If it joined by token, give --key-file with secrets/agents.keys from the robot's own folder");
    }
    return key;
  }

  /** The latest log of that name whose service has ended. */
  private int endedLog(Mission mission) {
    int agent = new Roster(mission).agentNamed(name);
    while (agent >= 0 && !mission.service(agent).leaves()) {
      agent = mission.service(agent).earlierLog();
    }
    if (agent < 0) {
      throw new InputException(name, 0, "no lost or retired agent has that name");
    }
    return agent;
  }
}
