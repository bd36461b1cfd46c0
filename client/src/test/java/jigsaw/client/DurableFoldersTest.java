package jigsaw.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import jigsaw.net.SpoolLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder outlasts a power cut only if the one above is synced. The JVM records its syncs. */
class DurableFoldersTest {
  private interface Work {
    void run() throws IOException;
  }

  @Test
  void aNewSpoolIsSyncedIntoEveryFolderAbove(@TempDir Path temp) throws IOException {
    Path robots = temp.resolve("robots");

    assertThat(syncedBy(() -> new SpoolLock(robots.resolve("d-1")).close(), temp))
        .contains(robots, temp);
  }

  @Test
  void soIsOneThatAnotherProgramMadeAndLinked(@TempDir Path temp) throws IOException {
    Path card = temp.resolve("card");
    Path home = Files.createDirectory(temp.resolve("home"));
    Path spool = Files.createDirectories(card.resolve("spool"));
    Path link = Files.createSymbolicLink(home.resolve("spool"), spool);

    assertThat(syncedBy(() -> new SpoolLock(link).close(), temp)).contains(spool, card, home, temp);
  }

  private static List<Path> syncedBy(Work work, Path temp) throws IOException {
    Path file = temp.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      work.run();
      recording.stop();
      recording.dump(file);
    }
    return RecordingFile.readAllEvents(file).stream()
        .map(event -> event.getString("path"))
        .filter(Objects::nonNull)
        .map(Path::of)
        .toList();
  }
}
