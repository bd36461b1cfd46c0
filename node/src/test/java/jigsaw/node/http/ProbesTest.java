package jigsaw.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jigsaw.api.configuration.ControlSettings;
import jigsaw.consensus.GroupStatus;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.evidence.query.TierStatus;
import jigsaw.node.http.request.ScriptedNode;
import jigsaw.shard.ShardMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProbesTest {
  @Test
  void theyNeedNoTokenAndFollowTheNodeFromItsStartUntilItHasCaughtUp(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      ScriptedNode node = cluster.nodes.getFirst();
      node.groups =
          Stream.of(ControlSettings.GROUP_NAME, ShardMember.groupName(0))
              .map(
                  name ->
                      new GroupStatus(
                          name, true, 1, 7, 9, List.of(0, 1, 2), List.of(), "", false, List.of()))
              .toList();
      node.awaited = List.of("shard 0 has no leader");
      assertThat(statuses(cluster, "GET")).containsExactly(200, 503, 503);
      assertThat(statuses(cluster, "HEAD")).containsExactly(200, 503, 503);

      node.awaited = List.of();
      node.tier = tierWith(new SquadStatus(0, false, 2, false));
      assertThat(statuses(cluster, "GET")).containsExactly(200, 200, 503);

      node.tier = tierWith(new SquadStatus(0, true, 3, false));
      assertThat(statuses(cluster, "GET")).containsExactly(200, 200, 200);
    }
  }

  private static TierStatus tierWith(SquadStatus squad) {
    return new TierStatus(List.of(), List.of(squad), false, Map.of());
  }

  private static List<Integer> statuses(ScriptedCluster cluster, String method) {
    List<HttpResponse<String>> answers =
        Stream.of("/livez", "/healthz", "/readyz")
            .map(path -> HttpApiTest.sendTo(cluster, method, path, "", ""))
            .toList();
    assertThat(answers).allSatisfy(answer -> assertThat(answer.body()).isEmpty());
    return answers.stream().map(HttpResponse::statusCode).toList();
  }
}
