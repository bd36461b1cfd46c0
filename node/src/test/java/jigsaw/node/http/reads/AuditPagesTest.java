package jigsaw.node.http.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jigsaw.api.configuration.Order;
import jigsaw.client.RefusedException;
import jigsaw.control.admin.Outcome;
import jigsaw.files.text.Json;
import jigsaw.node.http.ScriptedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditPagesTest {
  @Test
  void aPageBeginsAfterARevision(@TempDir Path temp) throws IOException {
    try (ScriptedCluster cluster = new ScriptedCluster(temp)) {
      for (int note = 0; note < 5; note++) {
        Order order = new Order("note " + note, "me", "note", "to see");
        cluster.nodes.forEach(
            node ->
                node.commitChange(
                    (current, _) -> new Outcome(current.audited(0, order, List.of()), List.of())));
      }

      List<String> all = cluster.client.audit();
      assertThat(all).hasSize(5);
      long second = Json.MAPPER.readTree(all.get(1)).path("revision").asLong();
      assertThat(cluster.client.audit(second, 2)).isEqualTo(all.subList(2, 4));
      assertThatThrownBy(() -> cluster.client.audit(0, 0)).isInstanceOf(RefusedException.class);
    }
  }
}
