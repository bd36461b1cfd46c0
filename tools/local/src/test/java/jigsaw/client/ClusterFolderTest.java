package jigsaw.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.FormatSetting;
import jigsaw.api.configuration.Lineage;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.core.bytes.Release;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.InputException;
import jigsaw.local.LocalCluster;
import jigsaw.net.Authority;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.SigningKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFolderTest {
  private static final AgentSpec AGENT =
      new AgentSpec("d-1", "s", "r", null, 20, List.of(), 0, 5, AgentSpec.NO_AREA, "");
  private static final Mission MISSION =
      new Mission("m", 1, 0, Mission.NO_END, 10_000, 30, List.of(AGENT), List.of(), List.of());

  @TempDir private Path temp;

  @Test
  void aMovedFolderHoldsMatchingKeys() throws IOException {
    create(MISSION);
    ClusterFolder moved = ClusterFolder.open(Files.move(temp.resolve("c"), temp.resolve("moved")));

    assertThat(SigningKey.fromBase64(moved.agentSecrets().getFirst()).publicBase64())
        .isEqualTo(moved.node(2).mission().agents().getFirst().key());
    assertThat(moved.node(2).index()).isEqualTo(2);
    assertThat(moved.node(2).readToken()).isEqualTo(moved.readToken());
    assertThat(moved.adminToken()).isNotEqualTo(moved.readToken());
    assertThat(moved.node(2).bindHost()).isEqualTo("127.0.0.1");
  }

  @Test
  void aNewClusterStartsInTheNewestFormatAndSoDoItsStandIns() {
    int later = Release.current().newestFormat() + 1;
    new Release("a later one", later).run(() -> create(MISSION));
    NodeFolder node = ClusterFolder.open(temp.resolve("c")).node(0);
    Configuration first = node.firstConfiguration();
    Lineage mirrored = Lineage.decode(new Lineage(first, first).encode());

    assertThat(
            List.of(
                first,
                mirrored.latest(),
                ClusterFolder.open(temp.resolve("c")).firstConfiguration(),
                node.standIn(temp.resolve("s"), "s1", mirrored).firstConfiguration()))
        .map(FormatSetting::of)
        .containsOnly(later);
    assertThat(node.settingsFile()).content().contains("\nformat=2\n");
  }

  @Test
  void aRenewedCertificateIsUsedOnlyByItsOwnNode() throws IOException {
    ClusterFolder folder = create(MISSION);
    Object first = folder.node(0).identity().certificate();
    folder.node(0).renewIdentity(folder.authority(), folder.placement());
    assertThat(folder.node(0).identity().certificate()).isNotEqualTo(first);

    String file = "secrets/renewed.pem";
    Files.copy(folder.node(0).path().resolve(file), folder.node(1).path().resolve(file));
    assertThatThrownBy(folder.node(1)::identity).hasMessageContaining("not a certificate for n2");
    folder.node(2).renewIdentity(Authority.create(), folder.placement());
    assertThatThrownBy(folder.node(2)::identity).hasMessageContaining("of this cluster");
  }

  @Test
  void secretsAreForTheOwnerAlone() throws IOException {
    try (Stream<Path> files = Files.walk(create(MISSION).path())) {
      List<Path> secrets =
          files.filter(file -> file.toString().matches(".*\\.(key|keys|token)")).toList();
      assertThat(secrets).hasSize(4 + 3 * 2);
      for (Path secret : secrets) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
            .isEqualTo("rw-------");
      }
    }
  }

  @Test
  void anOlderNodesAdminTokenGivesWayToItsDigest() throws IOException {
    ClusterFolder folder = create(MISSION);
    Path secrets = folder.node(0).path().resolve("secrets");
    OperatorTokens tokens = folder.node(0).tokens(Map.of());
    Files.delete(secrets.resolve("admin.sha256"));
    Files.writeString(secrets.resolve("admin.token"), folder.adminToken() + "\n");

    assertThat(folder.node(0).tokens(Map.of())).isEqualTo(tokens);
    assertThat(secrets.resolve("admin.token")).doesNotExist();
    assertThat(folder.node(0).tokens(Map.of())).isEqualTo(tokens);
  }

  @Test
  void aRostersOwnKeyIsKeptAndItsSecretIsAskedFor() {
    String key = SigningKey.generate(new SecureRandom()).publicBase64();
    ClusterFolder folder = create(MISSION.withAgents(List.of(AGENT.withKey(key))));

    assertThat(folder.mission().agents().getFirst().key()).isEqualTo(key);
    assertThatThrownBy(folder::agentSecrets).hasMessageContaining("no private key for d-1");
  }

  @Test
  void onlyTheSameMissionCountsAsRunning() {
    ClusterFolder folder = create(MISSION);

    assertThat(folder.runs(MISSION)).isTrue();
    assertThat(folder.runs(folder.mission())).isTrue();
    assertThat(folder.runs(MISSION.withAgents(List.of(AGENT.withKey("other"))))).isFalse();
    assertThat(folder.runs(MISSION.withAgents(List.of(AGENT, AGENT)))).isFalse();
  }

  @Test
  void aNodesSettingsAreReadAndChecked() throws IOException {
    NodeFolder node = create(MISSION).node(0);
    Path settings = node.path().resolve("node.properties");
    Files.writeString(
        settings, "heartbeat_ms=120\ndial.n2=127.0.0.1:9\n", StandardOpenOption.APPEND);
    assertThat(node.controlSettings().group().heartbeatMs()).isEqualTo(120);
    assertThat(node.peerDetours())
        .hasEntrySatisfying("n2", to -> assertThat(to.getPort()).isEqualTo(9));

    Files.writeString(
        settings, "replace_after_s=soon\ndial.n3=nowhere\n", StandardOpenOption.APPEND);
    assertThatThrownBy(node::controlSettings)
        .hasMessageContaining("node.properties: 'replace_after_s'");
    assertThatThrownBy(node::peerDetours).hasMessageContaining("'dial.n3' must be HOST:PORT");
  }

  @Test
  void keysThatAreKeptSideBySideAreAllKept() throws IOException {
    ClusterFolder folder = create(MISSION);
    IntStream.range(0, 40)
        .mapToObj(
            agent ->
                CompletableFuture.runAsync(
                    () ->
                        ClusterFolder.open(folder.path())
                            .agentKeys()
                            .keep(Map.of("a" + agent, SigningKey.generate(new SecureRandom()))),
                    task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(Files.readAllLines(folder.path().resolve("secrets/agents.keys"))).hasSize(41);
  }

  @Test
  void noFlippedBitChangesWhatTheKeyLogSays() throws Exception {
    ClusterFolder folder = create(MISSION);
    SigningKey key = SigningKey.generate(new SecureRandom());
    folder.agentKeys().keepLogs(Map.of(key.publicBase64(), 2));
    folder.agentKeys().keep(Map.of("x", key));
    Path file = folder.path().resolve("key-logs.txt");
    byte[] whole = Files.readAllBytes(file);

    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] = (byte) (damaged[at] ^ 1);
      Files.write(file, damaged);
      Map<String, String> unused = new HashMap<>();
      Throwable refusal =
          catchThrowable(() -> unused.putAll(folder.agentKeys().unused(Map.of("x", 2), Set.of())));
      if (refusal == null) {
        assertThat(unused).containsValue(key.publicBase64());
      } else {
        assertThat(refusal).hasMessageContaining("key-logs.txt");
      }
    }
  }

  @Test
  void anUnusedKeyIsOnlyForTheLogThatItWasMadeFor() {
    ClusterFolder folder = create(MISSION);
    SigningKey key = SigningKey.generate(new SecureRandom());
    folder.agentKeys().keepLogs(Map.of(key.publicBase64(), 2));
    folder.agentKeys().keep(Map.of("x", key));

    assertThat(folder.agentKeys().unused(Map.of("x", 1), Set.of())).isEmpty();
    assertThat(folder.agentKeys().unused(Map.of("x", 2), Set.of()))
        .containsValue(key.publicBase64());
  }

  @Test
  void aRepeatedOrderTakesTheKeyThatWasInForceAndNotThatOfARefusedTry() {
    ClusterFolder folder = create(MISSION);
    List<SigningKey> tries =
        Stream.generate(() -> SigningKey.generate(new SecureRandom())).limit(3).toList();
    tries.forEach(key -> folder.agentKeys().keep(Map.of("d-1", key)));
    String carriedOut = tries.get(1).publicBase64();

    assertThatThrownBy(
            () ->
                folder
                    .agentKeys()
                    .unused(Map.of("d-1", 1), Set.of(folder.mission().agents().getFirst().key())))
        .hasMessageContaining("3 new keys for d-1");
    folder.agentKeys().keepInForce(MISSION.withAgents(List.of(AGENT.withKey(carriedOut))));

    assertThat(folder.agentKeys().unused(Map.of("d-1", 1), Set.of())).containsValue(carriedOut);
  }

  @Test
  void aJoinedKeyOutlastsNewsOfTheRestoredCluster() {
    ClusterFolder folder = create(MISSION);
    Mission restored = folder.mission();
    String first = restored.agents().getFirst().key();
    folder.agentKeys().keepInForce(MISSION.withAgents(List.of(AGENT.withKey("joined"))));
    folder.agentKeys().keepInForce(restored);

    assertThat(folder.agentKeys().lostJoins(restored, Set.of(first)))
        .isEqualTo(Map.of("d-1", "joined"));
    assertThat(folder.agentKeys().lostJoins(restored, Set.of(first, "joined"))).isEmpty();
  }

  @Test
  void aPlacementOfANewHistoryForgetsNoNodeAndNoRevocation() {
    ClusterFolder folder = create(MISSION);
    Placement first = folder.placement();
    List<Placement.Node> lost = new ArrayList<>(first.nodes());
    lost.set(1, lost.get(1).revoked());
    lost.add(new Placement.Node("n4", "", "d", 1, 2, 3));
    folder.remember(first.withNodes(lost));

    folder.remember(first.withVersion(1_800_000_000_000L));

    assertThat(folder.latestPlacement().version()).isEqualTo(1_800_000_000_000L);
    assertThat(folder.latestPlacement().nodes()).isEqualTo(lost);
  }

  @Test
  void aDamagedFileIsNamed() throws IOException {
    Path dir = create(MISSION).path();
    Files.writeString(dir.resolve("ca.pem"), "rubbish");

    assertThatThrownBy(() -> ClusterFolder.open(dir).trust())
        .isInstanceOf(InputException.class)
        .hasMessageContaining("ca.pem: not a PEM certificate");
  }

  @Test
  void aStalePidFileStopsNoProcess() throws Exception {
    ClusterFolder folder = create(MISSION);
    Process bystander = new ProcessBuilder("sleep", "60").start();
    try {
      Files.createFile(folder.node(0).path().resolve("lock"));
      Files.writeString(folder.node(0).path().resolve("pid"), bystander.pid() + "\n");

      Files.move(folder.node(1).path(), temp.resolve("elsewhere"));

      new LocalCluster(folder).down();

      assertThat(bystander.isAlive()).isTrue();
      assertThat(folder.node(0).path().resolve("pid")).doesNotExist();
    } finally {
      bystander.destroy();
    }
  }

  /** A node keeps new tokens under the folder's monitor, and then waits for a turn too. */
  @Test
  void aTurnAtWritingNeedsNoOtherLock() throws InterruptedException {
    ClusterFolder folder = ClusterFolder.open(create(MISSION).path());
    Thread writer =
        Thread.ofPlatform().daemon().unstarted(() -> folder.inTurn(folder::latestPlacement));
    synchronized (folder) {
      writer.start();
      assertThat(writer.join(Duration.ofSeconds(10))).isTrue();
    }
  }

  @Test
  void aKeyThatWasAddedIsTakenUpUnlessTheFolderMadeItForAnOrder() {
    AgentKeyFiles keys = create(MISSION).agentKeys();
    SigningKey added = SigningKey.generate(new SecureRandom());
    keys.keep(Map.of("d-1", added));
    assertThat(keys.lastGiven("d-1")).contains(added.secretBase64());

    keys.keepLogs(Map.of(added.publicBase64(), 1));
    assertThat(keys.lastGiven("d-1")).isEmpty();
  }

  private ClusterFolder create(Mission mission) {
    return LocalCluster.create(temp.resolve("c"), mission, 3, 0).folder();
  }
}
