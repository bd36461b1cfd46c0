package jigsaw.node.http.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jigsaw.client.ClusterClient;
import jigsaw.client.RefusedException;
import jigsaw.client.UnreachableException;
import jigsaw.client.admin.AdminClient;
import jigsaw.control.placement.NodeChanges;
import jigsaw.files.text.Json;
import jigsaw.node.http.ScriptedCluster;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first node is cut off from the control group, so its configuration may be old. */
class ConfirmedAnswersTest {
  @Test
  void nothingIsAnsweredFromACopyThatMayBeOld(@TempDir Path temp) throws IOException {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      ClusterClient client = cluster.client;
      cluster.nodes.getFirst().cutOff = true;

      for (String route : List.of("audit", "configuration", "map", "alerts")) {
        assertThatThrownBy(() -> client.documentOf(0, route), route).hasMessage("it is cut off");
      }
      assertThatThrownBy(() -> client.documentOf(0, "verdicts", "rule", "new"))
          .hasMessage("it is cut off");
      assertThatThrownBy(() -> client.documentOf(1, "verdicts", "rule", "new"))
          .isInstanceOf(RefusedException.class);
      assertThat(client.documentOf(0, "map", "unconfirmed", "true").path("confirmed").asBoolean())
          .isFalse();
    }
  }

  @Test
  void commandsPassOverItAndStillConnectWhenNoNodeCanConfirm(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      cluster.prefer(0);
      cluster.nodes.getFirst().cutOff = true;
      ClusterClient.connect(cluster.folder).requireConfirmed();

      cluster.nodes.forEach(node -> node.cutOff = true);
      ClusterClient client = ClusterClient.connect(cluster.folder);
      assertThatThrownBy(client::requireConfirmed).isInstanceOf(UnreachableException.class);
    }
  }

  @Test
  void anOrderIsNotRefusedForWhatTheNodeHasYetToHearOf(@TempDir Path temp) {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      cluster.prefer(0);
      AdminClient admin = new AdminClient(cluster.folder);
      ScriptedNode node = cluster.nodes.getFirst();
      Placement.Node added = new Placement.Node("n4", "", "h", 1, 2, 3);
      // The node may ask for the latest more than once.
      node.hearsOfLatest =
          () -> {
            synchronized (added) {
              if (node.current().placement().indexOf("n4") < 0) {
                node.commitChange(NodeChanges.add(added));
              }
            }
          };

      assertThat(
              admin
                  .commit("node-drain", Json.MAPPER.createObjectNode().put("name", "n4"), "a", "b")
                  .toString())
          .contains("- node n4");
    }
  }
}
