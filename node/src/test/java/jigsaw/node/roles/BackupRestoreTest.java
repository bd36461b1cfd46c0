package jigsaw.node.roles;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Lineage;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NodeFolder;
import jigsaw.client.admin.NodeBackup;
import jigsaw.core.sample.Borderland;
import jigsaw.local.NewFolders;
import jigsaw.net.FileDisk;
import jigsaw.regions.mirror.RegionOrigin;
import jigsaw.regions.mirror.SealedFile;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupRestoreTest {
  @TempDir private Path temp;

  @Test
  void aStandInsBackupGoesIntoItsOwnHostsDataAndNoOthers() throws IOException {
    SequencedMap<String, List<Placement.Node>> nodes = new LinkedHashMap<>();
    for (String region : Borderland.REGIONS) {
      nodes.put(
          region,
          Stream.of(1, 2, 3)
              .map(i -> new Placement.Node(region + i, "s", region + i, 1, 2, 3))
              .toList());
    }
    ClusterFolder cluster = NewFolders.ofCluster(temp.resolve("c"), Borderland.mission(), nodes, 1);
    Path backup = backupOf("west1@east1", cluster.region("west"));
    NodeFolder host = cluster.region("east").node(0);

    assertThat(BackupRestore.onto(host, backup)).isEmpty();

    assertThat(host.data().resolve("mirrors/west1/data/control/restored")).exists();
    assertThat(host.data().resolve("mirrors/west1/fitted")).exists();
    assertThat(host.data().resolve(DataIdentity.FOLDER)).doesNotExist();
    assertThatThrownBy(() -> BackupRestore.onto(host, backup)).hasMessageContaining("in the way");
    assertThatThrownBy(() -> BackupRestore.onto(cluster.region("east").node(1), backup))
        .hasMessageContaining("region west");
  }

  private Path backupOf(String name, ClusterFolder region) throws IOException {
    Path data = temp.resolve("data");
    Configuration first = region.firstConfiguration();
    new DataIdentity(region.trust().clusterId(), name)
        .mark(new FileDisk(data.resolve(DataIdentity.FOLDER)));
    SealedFile.write(
        new FileDisk(data.resolve(RegionOrigin.FOLDER)),
        "first",
        new Lineage(first, first).encode());
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    NodeBackup.Archive archive = new NodeBackup.Archive(sent);
    for (String file : List.of("node/identity", "region/first")) {
      archive.add(Path.of(file), out -> Files.copy(data.resolve(file), out));
    }
    archive.finish();
    NodeBackup.unpack(new ByteArrayInputStream(sent.toByteArray()), temp.resolve(name));
    return temp.resolve(name);
  }
}
