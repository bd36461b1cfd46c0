package jigsaw.client.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.client.NodeFolder;
import jigsaw.client.folder.NodeHeap;
import jigsaw.core.bytes.Release;
import jigsaw.net.Authority;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeBackupTest {
  @Test
  void aBackupNeedsOneNodeOfEachSquadToStay() {
    assertThat(NodeBackup.mayMissASet(withSquadOn(3, 4, 5), withSquadOn(0, 1, 5))).isFalse();
    assertThat(NodeBackup.mayMissASet(withSquadOn(3, 4, 5), withSquadOn(0, 1, 2))).isTrue();
    assertThat(NodeBackup.mayMissASet(withSquadOn(), withSquadOn())).as("a guest").isFalse();
  }

  private static Placement withSquadOn(Integer... replicas) {
    List<Placement.Node> nodes =
        IntStream.range(0, 6)
            .mapToObj(i -> new Placement.Node("n" + i, "", "host", 1, 2, 3))
            .toList();
    List<Integer> members = List.of(0, 1, 2);
    return new Placement(
        1, nodes, 1, List.of(List.of(replicas)), List.of(members), members, List.of());
  }

  @Test
  void onlyAnUndamagedBackupIsRestoredAndNeverOverData(@TempDir Path temp) throws IOException {
    Placement.Node at = new Placement.Node("n1", "", "localhost", 1, 2, 3);
    NodeFolder node =
        NodeFolder.create(
            temp.resolve("n1"),
            at,
            Authority.create(),
            1,
            new NodeHeap(1280, 1280),
            Release.BASE_FORMAT);
    Files.writeString(Files.createDirectories(node.data().resolve("shard")).resolve("log"), "x");
    Path backup = temp.resolve("backup");
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    NodeBackup.Archive archive = new NodeBackup.Archive(sent);
    archive.add(Path.of("shard/log"), out -> out.write('x'));
    assertThatThrownBy(() -> unpack(sent, temp.resolve("half"))).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> NodeBackup.restore(temp.resolve("half"), node, _ -> {}))
        .hasMessageContaining("not a finished");
    archive.finish();
    unpack(sent, backup);
    assertThatThrownBy(() -> unpack(sent, backup)).hasMessageContaining("new folder");
    assertThatThrownBy(() -> NodeBackup.restore(backup, node, _ -> {}))
        .hasMessageContaining("in the way");

    Files.move(node.data(), temp.resolve("aside"));
    Files.writeString(backup.resolve("data/shard/log"), "y");
    assertThatThrownBy(() -> NodeBackup.restore(backup, node, _ -> {}))
        .hasMessageContaining("differs");
    assertThat(node.data()).doesNotExist();

    Files.writeString(backup.resolve("data/shard/log"), "x");
    NodeBackup.restore(backup, node, _ -> {});
    assertThat(node.data().resolve("shard/log")).hasContent("x");
  }

  private static void unpack(ByteArrayOutputStream sent, Path backup) throws IOException {
    NodeBackup.unpack(new ByteArrayInputStream(sent.toByteArray()), backup);
  }
}
