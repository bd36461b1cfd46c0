package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import jigsaw.client.NodeFolder;
import jigsaw.client.admin.NodeBackup;
import jigsaw.core.spec.Mission;
import jigsaw.local.LocalCluster;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link RestoreOntoSuccessorsTest} starts nodes from such data. */
class RestoreCommandTest {
  @Test
  void itPutsTheFoldersNodesInThePlaceOfTwoThatAreRevoked(@TempDir Path temp) throws Exception {
    LocalCluster.create(temp.resolve("c"), Posts.mission(1, 0, Mission.NO_END), 3, 0);
    NodeFolder node = NodeFolder.open(temp.resolve("c/nodes/n3"));
    Placement first = node.placement();
    List<Integer> today = List.of(2, 3, 4);
    node.remember(
        new Placement(
            9,
            List.of(
                first.nodes().get(0).revoked(),
                first.nodes().get(1).revoked(),
                first.nodes().get(2),
                SimulatedOperations.at(4),
                SimulatedOperations.at(5)),
            first.stripes(),
            List.of(today, today),
            List.of(today),
            today,
            first.shardOfPlace()));
    ByteArrayOutputStream zip = new ByteArrayOutputStream();
    NodeBackup.Archive archive = new NodeBackup.Archive(zip);
    archive.add(Path.of("control/configuration"), _ -> {});
    archive.finish();
    NodeBackup.unpack(new ByteArrayInputStream(zip.toByteArray()), temp.resolve("backup"));

    Jigsaw.Outcome outcome = Jigsaw.run("cluster", "restore", temp.resolve("backup"), node.path());

    assertThat(outcome.status()).isZero();
    assertThat(outcome.err()).contains("What n1, n2, n3 held goes to n3, n4, n5.");
    assertThat(node.data().resolve("control/configuration")).isNotEmptyFile();
  }
}
