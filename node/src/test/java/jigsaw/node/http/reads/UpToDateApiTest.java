package jigsaw.node.http.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.consensus.GroupStatus;
import jigsaw.evidence.query.CopyCheck;
import jigsaw.local.Settling;
import jigsaw.node.http.HttpApiTest;
import jigsaw.node.http.ScriptedCluster;
import jigsaw.node.http.request.ScriptedNode;
import jigsaw.shard.ShardMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the API does on a node's word that it holds all that was acknowledged. */
class UpToDateApiTest {
  private static final CopyCheck BEHIND = CopyCheck.lacking("it missed a minute");
  private static final List<GroupStatus> SETTLED =
      Stream.of(ControlSettings.GROUP_NAME, ShardMember.groupName(0))
          .map(
              name ->
                  new GroupStatus(
                      name, true, 1, 7, 9, List.of(0, 1, 2), List.of(), "", false, List.of()))
          .toList();

  @Test
  void unreadOldEvidenceHoldsUpAWipeAndNoRestart(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      cluster.nodes.forEach(node -> node.groups = SETTLED);
      cluster.nodes.getFirst().oldEvidence = CopyCheck.lacking("it is still reading");
      Duration patience = Duration.ofMillis(100);

      assertThatNoException().isThrownBy(() -> Settling.await(cluster.folder, patience, List.of()));
      assertThatThrownBy(() -> Settling.awaitWhole(cluster.folder, patience))
          .hasMessageContaining("n1: it is still reading");
      assertThatThrownBy(() -> Settling.await(cluster.folder, patience, List.of("n3")))
          .hasMessageContaining("n1: it is still reading");
      assertThat(get(cluster, "ready").body()).contains("503", "it is still reading");
    }
  }

  @Test
  void aNodeThatHasFallenBehindIsNotReady(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      ScriptedNode node = cluster.nodes.getFirst();
      node.groups = SETTLED;
      assertThat(get(cluster, "ready").statusCode()).isEqualTo(200);

      node.copies = BEHIND;

      assertThat(get(cluster, "ready").body()).contains("503", "it missed a minute");
      assertThat(get(cluster, "metrics").body()).contains("jigsaw_ready 0.0");
    }
  }

  @Test
  void aNodeThatIsBehindIsBackedUpOnlyIfTheOrderAcceptsThat(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      assertThat(post(cluster, "backup", "").statusCode()).isEqualTo(200);

      cluster.nodes.getFirst().copies = BEHIND;

      assertThat(post(cluster, "backup", "").body()).contains("503", "--accept-loss");
      assertThat(post(cluster, "backup", ",'accept_loss':true").statusCode()).isEqualTo(200);
    }
  }

  @Test
  void aBackupCopiesNothingUntilTheJournalsAreWrittenAnew(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      CompletableFuture<Boolean> rewritten =
          new CompletableFuture<Boolean>().completeOnTimeout(true, 2, TimeUnit.SECONDS);
      cluster.nodes.getFirst().journalsRewritten = rewritten;

      assertThat(post(cluster, "backup", "").statusCode()).isEqualTo(200);
      assertThat(rewritten).isDone();
    }
  }

  @Test
  void aNodeThatNoOtherCanStandInForIsRevokedOnlyIfTheOrderAcceptsThat(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      assertThat(post(cluster, "admin/node-revoke", ",'name':'n2'").body())
          .contains("409", "only copy");
      assertThat(post(cluster, "admin/node-revoke", ",'name':'n2','accept_loss':true").body())
          .contains("revision", "accepted: n2 may have the only copy");
    }
  }

  private static HttpResponse<String> get(ScriptedCluster cluster, String target) {
    return HttpApiTest.send(cluster, "GET", target, cluster.folder.readToken(), "");
  }

  private static HttpResponse<String> post(ScriptedCluster cluster, String target, String fields) {
    String body = "{'who':'me','reason':'a test'" + fields + "}";
    return HttpApiTest.send(
        cluster, "POST", target, cluster.folder.adminToken(), body.replace('\'', '"'));
  }
}
