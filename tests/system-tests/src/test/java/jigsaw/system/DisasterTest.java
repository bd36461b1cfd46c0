package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.FeedRecord;
import jigsaw.client.FeedSubscription;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.host.Dialer;
import jigsaw.host.Loop;
import jigsaw.local.LocalCluster;
import jigsaw.net.NettyHost;
import jigsaw.net.link.TlsDialer;
import jigsaw.wire.Cursor;
import jigsaw.wire.keys.KeyRing;
import jigsaw.wire.keys.RevokedKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * What three node processes say after more is lost than the promises allow for. One Violation is
 * safe before the loss, and one is only on what is lost.
 */
@Tag("slow")
class DisasterTest {
  private static final int SAFE = 0;
  private static final int LOST = 1;
  private static final int QUIET = 2;

  private final long first = System.currentTimeMillis() / Posts.WINDOW_MS - 6;
  private final Mission mission = Posts.mission(3, first * Posts.WINDOW_MS, Mission.NO_END);
  private final List<ScriptedAgent> agents = new ArrayList<>();

  @TempDir private Path temp;
  private Path dir;
  private LocalCluster cluster;
  private NettyHost host;

  @BeforeEach
  void decideTheFirstWindow() throws Exception {
    dir = temp.resolve("cluster");
    cluster = LocalCluster.create(dir, mission, 3, Ports.next());
    host = new NettyHost(temp, Throwable::printStackTrace);
    cluster.up();
    Dialer dialer = new TlsDialer(cluster.folder().trust(), cluster.folder().placement().nodes());
    Loop loop = host.newLoop("agents");
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      agents.add(new ScriptedAgent(mission, agent, dialer, loop));
    }
    breakBudget(SAFE, first);
    awaitAnswers(first, "violation", "clear", "clear");
    Jigsaw.succeed("cluster", "ready", "--cluster", dir);
  }

  @AfterEach
  void stop() {
    cluster.down();
    host.close();
  }

  @Test
  void twoDisksAreLostWhileTheThirdIsBehind() throws Exception {
    cluster.kill(2);
    decideTheSecondWindow();
    cluster.kill(0);
    cluster.kill(1);
    discardData(0);
    discardData(1);
    checkAftermath();
  }

  @Test
  void twoDisksAreLostWhileTheThirdIsUpToDate() throws Exception {
    decideTheSecondWindow();
    Jigsaw.succeed("cluster", "ready", "--cluster", dir);
    for (int node = 0; node < 2; node++) {
      cluster.kill(node);
      discardData(node);
    }
    cluster.up();
    awaitAnswers(first + 1, "violation", "violation", "clear");
    Jigsaw.Outcome kept = sealedEvidenceOf(LOST, first + 1);
    assertThat(kept.status()).as(kept.err()).isZero();
    assertThat(kept.out()).hasLineCount(1);
  }

  @Test
  void everyNodeIsRestoredFromABackup() throws Exception {
    Path backup = temp.resolve("backup");
    Jigsaw.succeed("cluster", "backup", backup, "--cluster", dir, "--reason", "a test");
    decideTheSecondWindow();
    Cursor lost = ClusterClient.connect(cluster.folder()).now();
    restoreAll(backup);
    cluster.up();
    assertThat(Jigsaw.succeed("status", "--cluster", dir)).contains("jigsaw cluster resume");
    order("cluster", "resume");
    assertThat(Jigsaw.succeed("status", "--cluster", dir)).doesNotContain("jigsaw cluster resume");
    checkAftermath();

    CompletableFuture<FeedRecord> decidedAgain = new CompletableFuture<>();
    try (FeedSubscription _ =
        ClusterClient.connect(cluster.folder())
            .watch(
                lost,
                record -> {
                  if (record.verdict().fromMs() == mission.startOf(first + 1)) {
                    decidedAgain.complete(record);
                  }
                })) {
      assertThat(decidedAgain).succeedsWithin(Duration.ofSeconds(30));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasRevokedStaysSoAfterARestore(boolean nodesForget) throws Exception {
    Path backup = temp.resolve("backup");
    order("cluster", "backup", backup);
    order("key", "revoke", leaderOf(QUIET).name, "--stolen", "-5s");
    order("cluster", "add", "n4", "--host", "127.0.0.9");
    order("cluster", "revoke", "n4");
    long lostVersion = cluster.folder().latestPlacement().version();
    RevokedKeys revoked = cluster.folder().revokedKeys();
    restoreAll(backup);
    for (int node = 0; node < 3 && nodesForget; node++) {
      Files.delete(cluster.folder().node(node).path().resolve("revoked-keys.bin"));
    }
    cluster.up();
    if (nodesForget) {
      order("cluster", "resume");
    }

    Instant deadline = Instant.now().plusSeconds(60);
    while (ClusterClient.connect(cluster.folder()).placement().nodes().size() < 4
        && Instant.now().isBefore(deadline)) {
      Thread.sleep(200);
    }
    ClusterClient client = ClusterClient.connect(cluster.folder());
    assertThat(revoked.byKey()).hasSize(1);
    assertThat(RevokedKeys.in(client.mission(), client.allKeys())).isEqualTo(revoked);
    assertThat(client.placement().nodes().get(3).isRevoked()).isTrue();
    assertThat(client.placement().version()).isGreaterThan(lostVersion);
  }

  @Test
  void ordersThatAreGivenAgainNameTheKeysThatTheRobotsHave() throws Exception {
    Path backup = temp.resolve("backup");
    order("cluster", "backup", backup);
    long stolenMs = System.currentTimeMillis() - 5000;
    order("key", "revoke", mission.agents().get(1).name(), "--stolen", stolenMs);
    List<KeyRing.Key> lost = rotateTwice();
    String successor = cluster.folder().latestMission().agents().get(1).key();
    restoreAll(backup);
    cluster.up();

    order("key", "revoke", mission.agents().get(1).name(), "--stolen", stolenMs);
    assertThat(rotateTwice())
        .extracting(KeyRing.Key::base64)
        .isEqualTo(lost.stream().map(KeyRing.Key::base64).toList());
    assertThat(cluster.folder().latestMission().agents().get(1).key()).isEqualTo(successor);
  }

  private List<KeyRing.Key> rotateTwice() throws Exception {
    order("key", "rotate", mission.agents().getFirst().name());
    order("key", "rotate", mission.agents().getFirst().name());
    ClusterClient client = ClusterClient.connect(cluster.folder());
    return client.allKeys().of(client.mission(), 0);
  }

  @Test
  void aNodeFolderThatStaysBehindFollowsTheCluster() throws Exception {
    order("cluster", "add", "n4", "--host", "127.0.0.9");
    order("cluster", "add", "n5", "--host", "127.0.0.10");
    order("cluster", "revoke", "n5");

    assertThat(cluster.folder().node(3).latestPlacement())
        .isEqualTo(cluster.folder().latestPlacement());
    OperatorTokens tokens = cluster.folder().node(3).tokens(Map.of());
    assertThat(tokens).isEqualTo(cluster.folder().node(0).tokens(Map.of()));
    assertThat(tokens.read()).isEqualTo(cluster.folder().readToken());
    assertThat(cluster.folder().node(4).tokens(Map.of()).read()).isNotEqualTo(tokens.read());
  }

  private void order(Object... words) throws Exception {
    Jigsaw.succeed(
        Stream.concat(Stream.of(words), Stream.of("--cluster", dir, "--reason", "a test"))
            .toArray());
  }

  private void restoreAll(Path backup) throws Exception {
    cluster.down();
    for (int node = 0; node < 3; node++) {
      discardData(node);
      String name = "n" + (node + 1);
      Jigsaw.succeed("cluster", "restore", backup.resolve(name), dir.resolve("nodes/" + name));
    }
  }

  private void decideTheSecondWindow() throws Exception {
    breakBudget(LOST, first + 1);
    awaitAnswers(first + 1, "violation", "violation", "clear");
  }

  private void checkAftermath() throws Exception {
    cluster.up();
    markAll(first + 2);
    awaitAnswers(first, "violation", "clear", "clear");
    awaitAnswers(first + 1, "violation", "unknown", "clear");
    Jigsaw.Outcome safe = sealedEvidenceOf(SAFE, first + 2);
    assertThat(safe.status()).as(safe.err()).isZero();
    assertThat(safe.out()).hasLineCount(1);
    Jigsaw.Outcome gone = sealedEvidenceOf(LOST, first + 2);
    // The replica that answers may hear of the loss a moment after its shard's leader.
    Instant deadline = Instant.now().plusSeconds(60);
    while (gone.status() == 0 && Instant.now().isBefore(deadline)) {
      gone = sealedEvidenceOf(LOST, first + 2);
    }
    assertThat(gone.status()).as(gone.err()).isEqualTo(4);
    assertThat(gone.out()).isEmpty();
    JsonNode reopened = Objects.requireNonNull(zones(first + 1).get(key(LOST, first + 1)));
    assertThat(reopened.get("missing").findValuesAsString("agent"))
        .containsOnly(leaderOf(LOST).name);
  }

  /** These agents seal only past windows, so after a loss nothing shows where their logs end. */
  private Jigsaw.Outcome sealedEvidenceOf(int post, long throughWindow) throws Exception {
    return Jigsaw.run(
        "evidence",
        "--cluster",
        dir,
        "--json",
        "--agent",
        leaderOf(post).name,
        "--to",
        mission.endOf(throughWindow));
  }

  private ScriptedAgent leaderOf(int post) {
    return agents.get(Posts.CREW * post);
  }

  private void breakBudget(int post, long window) {
    ScriptedAgent agent = leaderOf(post);
    Event emission = agent.emitAt(post, mission.startOf(window), 100);
    agent.untilAnswered(0, () -> agent.send(emission), () -> agent.ackedEvents().contains(1));
    markAll(window);
  }

  private void markAll(long window) {
    for (ScriptedAgent agent : agents) {
      agent.untilAnswered(0, () -> agent.mark(window), () -> agent.ackedWindows().contains(window));
    }
  }

  private void discardData(int node) throws IOException {
    Files.move(cluster.folder().node(node).data(), temp.resolve("lost-" + node));
  }

  private void awaitAnswers(long window, String... byPost) throws Exception {
    Instant deadline = Instant.now().plusSeconds(60);
    while (!answers(window).equals(List.of(byPost)) && Instant.now().isBefore(deadline)) {
      Thread.sleep(200);
    }
    assertThat(answers(window)).containsExactly(byPost);
  }

  private List<String> answers(long window) throws Exception {
    Map<Windows.Key, JsonNode> zones = zones(window);
    return Stream.of(SAFE, LOST, QUIET)
        .map(post -> zones.get(key(post, window)))
        .map(record -> record == null ? "none" : record.get("answer").asString())
        .toList();
  }

  private Map<Windows.Key, JsonNode> zones(long throughWindow) throws Exception {
    String lines =
        Jigsaw.run(
                "verdicts",
                "--cluster",
                dir,
                "--json",
                "--rule",
                "radio",
                "--to",
                mission.endOf(throughWindow))
            .out();
    return Windows.of(lines, Duration.ofMillis(Posts.WINDOW_MS));
  }

  private Windows.Key key(int post, long window) {
    return new Windows.Key(
        "radio", Posts.place(post), Instant.ofEpochMilli(mission.startOf(window)));
  }
}
