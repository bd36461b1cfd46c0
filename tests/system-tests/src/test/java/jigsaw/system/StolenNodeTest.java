package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.agent.AgentSettings;
import jigsaw.agent.RobotAgent;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.RefusedException;
import jigsaw.client.admin.AdminClient;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.host.Dialer;
import jigsaw.host.Link;
import jigsaw.host.Loop;
import jigsaw.local.LocalCluster;
import jigsaw.net.NettyHost;
import jigsaw.net.link.TlsDialer;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.ToAgent;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, of which n1 is stolen and revoked. */
@Tag("slow")
class StolenNodeTest {
  private final long first = System.currentTimeMillis() / Posts.WINDOW_MS - 1;
  private final Mission mission = Posts.mission(1, first * Posts.WINDOW_MS, Mission.NO_END);

  @TempDir private Path temp;
  private Path dir;
  private LocalCluster cluster;

  @BeforeEach
  void start() throws Exception {
    dir = temp.resolve("cluster");
    cluster = LocalCluster.create(dir, mission, 3, Ports.next());
    cluster.up();
    Jigsaw.succeed("cluster", "ready", "--cluster", dir);
  }

  @AfterEach
  void stop() {
    cluster.down();
  }

  @Test
  void theThiefHasNoAdminTokenAndIsSentNoMoreByPrometheus() throws Exception {
    ClusterFolder folder = cluster.folder();
    String before = folder.adminToken();
    try (Stream<Path> secrets = Files.list(dir.resolve("nodes/n1/secrets"))) {
      assertThat(secrets).noneMatch(file -> textOf(file).contains(before));
    }
    String address = ":" + folder.placement().nodes().getFirst().httpPort();
    assertThat(textOf(dir.resolve("prometheus-targets.json"))).contains(address);

    revoke();

    assertThat(textOf(dir.resolve("prometheus-targets.json"))).doesNotContain(address);
    String after = folder.adminToken();
    Files.writeString(dir.resolve("secrets/admin.token"), before);
    assertThatThrownBy(this::order).isInstanceOf(RefusedException.class);
    // As if the revocation's answer had been lost.
    Files.writeString(dir.resolve("secrets/admin.token.1.new"), after);
    order();
    assertThat(folder.adminToken()).isEqualTo(after);
  }

  @Test
  void theReadTokenInItsFolderStopsWorking() throws Exception {
    ClusterClient thief = new ClusterClient(cluster.folder());

    revoke();

    assertThatThrownBy(() -> thief.documentOf(1, "time")).isInstanceOf(RefusedException.class);
    Jigsaw.succeed("audit", "--cluster", dir);
  }

  @Test
  void tokensFromAFolderThatMissedTheRevocationStillNameThatNode() throws Exception {
    revoke();
    Files.delete(dir.resolve("latest-placement.bin"));

    Jigsaw.succeed("key", "renew-tokens", "--cluster", dir, "--reason", "somebody left");

    assertThat(cluster.folder().readToken()).endsWith(".0");
    assertThat(cluster.folder().adminToken()).endsWith(".0");
  }

  @Test
  void aRenewalIsInTheAuditLogOnce() throws Exception {
    Jigsaw.succeed("key", "renew-tokens", "--cluster", dir, "--reason", "somebody left");
    order();
    Jigsaw.succeed("cluster", "ready", "--cluster", dir);

    assertThat(Jigsaw.succeed("audit", "--cluster", dir)).containsOnlyOnce("tokens-renew");
  }

  @Test
  void anotherNodesWitnessIsNamedAsTheCause() throws Exception {
    cluster.kill(0);
    Path witness = dir.resolve("nodes/n1/witness");
    try (Stream<Path> files = Files.list(dir.resolve("nodes/n2/witness"))) {
      for (Path file : files.toList()) {
        Files.copy(file, witness.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }

    assertThat(Jigsaw.run("node", dir.resolve("nodes/n1")).err()).contains(witness + ": is marked");
  }

  @Test
  void aFolderThatMissedTheRevocationDoesNotAwaitThatNode() throws Exception {
    revoke();
    cluster.kill(0);
    Files.delete(dir.resolve("latest-placement.bin"));

    cluster.up();

    assertThat(cluster.running()).containsExactly(1, 2);
  }

  @Test
  void anAgentThatKnowsOnlyNodesThatAreGoneReachesTheNewOne() throws Exception {
    ClusterFolder folder = cluster.folder();
    addSpare("n4");
    revoke();
    Jigsaw.succeed("cluster", "ready", "--cluster", dir);
    IntStream.range(0, 3).forEach(cluster::kill);

    try (NettyHost host = new NettyHost(temp, Throwable::printStackTrace)) {
      Dialer dialer = new TlsDialer(folder.trust(), folder.placement().nodes()).knowing(1);
      Loop loop = host.newLoop("agent");
      CompletableFuture<ToAgent> told = new CompletableFuture<>();
      loop.execute(() -> call(dialer, loop, told));

      // The only node that runs has judged its Hello. Alone, it can soon take no evidence.
      assertThat(told.get(20, TimeUnit.SECONDS))
          .matches(
              answer ->
                  answer instanceof ToAgent.Welcome
                      || (answer instanceof ToAgent.Refused refused
                          && refused.cause() == ToAgent.Refused.Cause.BUSY));
    }
  }

  @Test
  void aRobotFollowsAMovedFromThePortThatASpareHasTakenOver() throws Exception {
    Placement enrolled = cluster.folder().placement();
    addSpare("n4");
    revoke();
    Jigsaw.succeed("cluster", "ready", "--cluster", dir);
    // The squads now live on n2, n3 and n4, so n5 can only send a robot on.
    addSpare("n5");
    int port = enrolled.nodes().getFirst().agentPort();
    // Any node of this machine may take the port, so all but n5 are stopped until it has.
    IntStream.range(0, 4).forEach(cluster::kill);
    ScriptedAgent.await(
        () -> {
          try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
          } catch (IOException refused) {
            return false;
          }
        });
    cluster.up();
    Placement onlyThatPort =
        enrolled
            .withNodes(
                enrolled.nodes().stream()
                    .map(
                        n ->
                            new Placement.Node(
                                n.name(), n.site(), n.host(), port, n.peerPort(), n.httpPort()))
                    .toList())
            .withVersion(enrolled.version());

    try (RobotAgent robot =
        new RobotAgent(
            new RobotAgent.Enrolment(
                mission, onlyThatPort, cluster.folder().trust(), "a0", Posts.key(0)),
            temp.resolve("spool"),
            AgentSettings.DEFAULT,
            _ -> {})) {
      robot.position(Posts.outsideLatE7(0) / 1e7, Posts.LON_E7 / 1e7);

      assertThat(robot.awaitAcknowledged(Duration.ofSeconds(45))).isTrue();
    }
    assertThat(Jigsaw.succeed("evidence", "--agent", "a0", "--json", "--cluster", dir))
        .contains("\"position\"");
  }

  private void addSpare(String name) throws IOException, InterruptedException {
    Jigsaw.succeed(
        "cluster",
        "add",
        name,
        "--host",
        "127.0.0.1",
        "--base-port",
        Ports.next(),
        "--cluster",
        dir,
        "--reason",
        "a spare");
    cluster.up();
  }

  private void call(Dialer dialer, Loop loop, CompletableFuture<ToAgent> told) {
    dialer.dial(
        0,
        loop,
        link ->
            link.send(
                Posts.key(0).hello(mission.name(), "a0", loop.wallMs(), link.binding()).encode()),
        new Link.Handler() {
          @Override
          public void onFrame(byte[] frame) {
            told.complete(ToAgent.decode(frame));
          }

          @Override
          public void onClose() {
            loop.schedule(100_000, () -> call(dialer, loop, told));
          }
        });
  }

  @Test
  void aRevocationBringsBackNoTokenThatWasReplacedWhileItWaited() throws Exception {
    String first = cluster.folder().adminToken();
    FutureTask<Void> revocation =
        new FutureTask<>(
            () -> {
              revoke();
              return null;
            });
    Thread.ofPlatform().start(revocation);
    while (cluster.folder().adminToken().equals(first) && !revocation.isDone()) {
      Thread.sleep(50);
    }
    String replaced = cluster.folder().adminToken();

    Jigsaw.succeed("key", "renew-tokens", "--cluster", dir, "--reason", "leaked");
    revocation.get();

    assertThat(cluster.folder().adminToken()).isNotEqualTo(replaced);
    order();
  }

  private void revoke() throws IOException, InterruptedException {
    Jigsaw.succeed("cluster", "revoke", "n1", "--cluster", dir, "--reason", "stolen");
  }

  private void order() {
    new AdminClient(cluster.folder())
        .commit("restart", Json.MAPPER.createObjectNode(), "me", "a test");
  }

  private static String textOf(Path file) {
    return contentOf(file.toFile());
  }
}
