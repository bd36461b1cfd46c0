package jigsaw.cli.doctor;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import jigsaw.cli.doctor.Finding.Level;
import jigsaw.cli.io.ClusterOption;
import jigsaw.cli.io.Output;
import jigsaw.cli.io.PagedList;
import jigsaw.client.ClusterClient;
import jigsaw.client.NodeFolder;
import jigsaw.client.UnreachableException;
import jigsaw.core.bytes.Release;
import jigsaw.files.text.InputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "doctor",
    description = {
      "Checks a machine or a cluster, and says what to put right.",
      "With --cluster it checks every node, and which steps of an upgrade are left. Otherwise it checks this machine, under this shell's limits. Exits 1 if it finds a problem."
    })
public final class DoctorCommand implements Callable<Integer> {
  private static final int STANDARD_AGENTS = 6000;
  private static final int MOST_AGENTS = 1_000_000;

  /** The nodes' use of CPU is measured over this time. */
  private static final Duration WATCHED = Duration.ofSeconds(3);

  @Parameters(
      paramLabel = "NODE_DIR",
      arity = "0..1",
      description = "The folder of the node that this machine is for. It need not be running.")
  private @Nullable Path node;

  @Option(
      names = "--agents",
      paramLabel = "N",
      description =
          "With no folder: check this machine and the present folder's disk for a node with that many agents (default: 6000).")
  private @Nullable Integer agents;

  @ArgGroup(exclusive = false)
  private @Nullable ClusterOption cluster;

  @Option(names = "--json", description = "Print one JSON record for each finding.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Finding> findings = findings();
    findings.sort(Comparator.comparing(Finding::level));
    try (Output out = new Output()) {
      if (json) {
        findings.forEach(finding -> out.data(finding.toJson().toString()));
      } else {
        lines(findings).forEach(out::text);
      }
    }
    return findings.stream().anyMatch(finding -> finding.level() == Level.PROBLEM) ? 1 : 0;
  }

  private List<Finding> findings() throws IOException, InterruptedException {
    if (agents != null && (node != null || cluster != null)) {
      throw new InputException("--agents", 0, "leave it out, since the folder lists the agents");
    }
    if (agents != null && (agents < 1 || agents > MOST_AGENTS)) {
      throw new InputException("--agents", 0, "give a number from 1 to " + MOST_AGENTS);
    }
    List<Finding> findings = new ArrayList<>();
    if (node != null) {
      findings.addAll(ThisMachine.checkFor(NodeFolder.open(node)));
    } else if (cluster == null) {
      Path here = Path.of("").toAbsolutePath();
      findings.addAll(ThisMachine.checkFor(agents == null ? STANDARD_AGENTS : agents, here));
    }
    if (cluster != null) {
      findings.addAll(check(ClusterClient.connect(cluster.folder())));
    }
    return findings;
  }

  private static List<Finding> check(ClusterClient client) throws InterruptedException {
    // The roll call is work for the nodes, so it comes before their use of CPU is measured.
    Optional<List<JsonNode>> agents = rollCall(client);
    long startNanos = System.nanoTime();
    JsonNode before = client.status(client.region(), 1);
    Thread.sleep(WATCHED);
    Duration between = Duration.ofNanos(System.nanoTime() - startNanos);
    JsonNode status = client.status(client.region(), 1);
    List<Finding> findings = new ArrayList<>(ClusterChecks.of(before, status, between));
    findings.addAll(UpgradeChecks.of(status, agents, Release.current()));
    return findings;
  }

  /** The nodes that are left can still be checked while a shard or a region gives no roll call. */
  private static Optional<List<JsonNode>> rollCall(ClusterClient client) {
    List<JsonNode> agents = new ArrayList<>();
    try {
      JsonNode partial =
          PagedList.forEach(
              client, "agents", List.of(), page -> page.path("agents").forEach(agents::add));
      return Optional.of(agents).filter(_ -> ClusterClient.isWhole(partial));
    } catch (UnreachableException noShardAnswers) {
      return Optional.empty();
    }
  }

  /** Subjects share a line if they have passed the same check, or have the same finding. */
  static List<String> lines(List<Finding> findings) {
    Map<List<Object>, List<Finding>> alike = new LinkedHashMap<>();
    for (Finding one : findings) {
      String found = one.level() == Level.OK ? "" : one.found();
      List<Object> key = List.of(one.level(), one.check(), found, one.advice());
      alike.computeIfAbsent(key, _ -> new ArrayList<>()).add(one);
    }
    return alike.values().stream().map(DoctorCommand::line).toList();
  }

  private static String line(List<Finding> alike) {
    Finding first = alike.getFirst();
    String head =
        "%-11s  %s (%s)"
            .formatted(
                first.level().name().replace('_', ' '),
                first.check(),
                UpgradeChecks.listed(alike.stream().map(Finding::subject).toList()));
    if (first.level() != Level.OK) {
      return head + ": " + first.found() + Output.DETAIL + first.advice();
    }
    boolean agree = alike.stream().allMatch(one -> one.found().equals(first.found()));
    return agree ? head + ": " + first.found() : head;
  }
}
