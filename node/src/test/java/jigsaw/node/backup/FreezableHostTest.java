package jigsaw.node.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import jigsaw.client.admin.NodeBackup;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.net.NettyHost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreezableHostTest {
  @Test
  void aBackupHoldsTheFilesAsTheyWereWhateverHappensToThem(@TempDir Path temp) throws IOException {
    Path data = Files.createDirectory(temp.resolve("data"));
    byte[] old = new byte[200_000];
    new Random(1).nextBytes(old);
    List<String> names = List.of("overwritten", "cut", "grown", "deleted", "replaced", "reused");
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    try (NettyHost real = new NettyHost(data)) {
      FreezableHost host = new FreezableHost(real, data);
      Disk disk = host.disk("folder");
      names.forEach(name -> disk.replace(name, old));
      real.disk("unwatched").replace("state", old);
      try (DiskFile overwritten = disk.open("overwritten");
          FrozenData frozen = host.freeze()) {
        assertThatThrownBy(host::freeze).hasMessageContaining("under way");
        overwritten.write(60_000, ByteBuffer.allocate(80_000));
        disk.delete("deleted");
        disk.replace("replaced", new byte[1]);
        disk.replace("new", new byte[1]);
        real.disk("unwatched").replace("state", new byte[1]);
        disk.rename("reused", "renamed");
        try (DiskFile cut = disk.open("cut");
            DiskFile grown = disk.open("grown");
            DiskFile renamed = disk.open("renamed")) {
          cut.truncate(70_000);
          grown.write(old.length, ByteBuffer.allocate(10));
          renamed.write(0, ByteBuffer.allocate(10));
        }
        NodeBackup.Archive zip = new NodeBackup.Archive(archive);
        frozen.addTo(zip);
        zip.keepAlive();
        zip.finish();
      }
      host.freeze().close();
    }

    NodeBackup.unpack(new ByteArrayInputStream(archive.toByteArray()), temp.resolve("backup"));
    Path copy = temp.resolve("backup/data");
    names.forEach(name -> assertThat(copy.resolve("folder/" + name)).hasBinaryContent(old));
    assertThat(copy.resolve("unwatched/state")).hasBinaryContent(old);
    assertThat(copy.resolve("folder").toFile().list()).hasSameSizeAs(names);
  }
}
