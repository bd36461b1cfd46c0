package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import jigsaw.core.spec.Mission;
import jigsaw.local.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class BackupCommandTest {
  @Test
  void theNodesThatRunAreCopiedAndTheDeadOneIsNamed(@TempDir Path temp) throws Exception {
    Path dir = temp.resolve("cluster");
    Path backup = temp.resolve("backup");
    long startsMs = System.currentTimeMillis() / Posts.WINDOW_MS * Posts.WINDOW_MS;
    LocalCluster cluster =
        LocalCluster.create(dir, Posts.mission(3, startsMs, Mission.NO_END), 3, Ports.next());
    try {
      cluster.up();
      Jigsaw.succeed("cluster", "ready", "--cluster", dir);
      cluster.kill(0);

      Jigsaw.Outcome outcome =
          Jigsaw.run("cluster", "backup", backup, "--cluster", dir, "--reason", "a test");

      assertThat(outcome.status()).isEqualTo(4);
      assertThat(outcome.err()).contains("n1 is no finished backup");
      assertThat(backup.resolve("n2/SHA256SUMS")).exists();
      assertThat(backup.resolve("n3/SHA256SUMS")).exists();
    } finally {
      cluster.down();
    }
  }
}
