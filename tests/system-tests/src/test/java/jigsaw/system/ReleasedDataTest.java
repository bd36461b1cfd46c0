package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.spec.MissionCodec;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every release must open what the earlier ones wrote. Never write a released fixture again. */
class ReleasedDataTest {
  private static final Path FIXTURES = Path.of("src/test/releases");

  static List<Path> releases() throws IOException {
    try (Stream<Path> zips = Files.list(FIXTURES)) {
      return zips.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aReleasesDataAndSpoolOpenWhole(Path zip) throws IOException {
    open(zip);
  }

  /** With {@code -Drelease=VERSION}, this keeps what it writes as that release's fixture. */
  @Test
  void thisVersionsDataAndSpoolOpenWhole(@TempDir Path temp) throws IOException {
    String release = System.getProperty("release");
    Path zip = release == null ? temp.resolve("now.zip") : FIXTURES.resolve(release + ".zip");
    ReleaseFixture.write(zip);
    open(zip);
  }

  /** A node rebuilds a checkpoint or ledger that it cannot read, and only its log tells. */
  private static void open(Path zip) throws IOException {
    PrintStream err = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
    try (FileSystem files = FileSystems.newFileSystem(zip)) {
      resumeFrom(files.getPath("/"));
    } finally {
      System.setErr(err);
    }
    assertThat(log.toString(StandardCharsets.UTF_8))
        .doesNotContain("damage", "unusable", "cannot be read", "another history", "repairing");
    // Each takes as long as a snapshot, so none may come for each entry or query.
    assertThat(
            log.toString(StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.contains("has migrated")))
        .hasSizeLessThanOrEqualTo(2 * StoredRun.NODES);
  }

  /** The other two nodes start empty, so that none can make up for what the first fails to read. */
  private static void resumeFrom(Path kept) throws IOException {
    StoredRun run =
        new StoredRun(
            new Configuration(
                MissionCodec.decode(Files.readAllBytes(kept.resolve("mission.bin"))),
                Placement.read(new ByteReader(Files.readAllBytes(kept.resolve("placement.bin"))))));
    run.world.runFor(ReleaseFixture.LENGTH_MS);
    StoredRun.load(kept.resolve("data"), run.world.machine(0));
    StoredRun.load(kept.resolve("robot"), run.robots);
    run.startNodes();
    run.world.runFor(5000);

    assertThat(run.evidence()).isNotEmpty().isEqualTo(lines(kept, "evidence"));
    assertThat(run.feed())
        .startsWith(lines(kept, "feed").toArray(String[]::new))
        .anyMatch(record -> record.contains("\"clear\""))
        .anyMatch(record -> record.contains("\"violation\""));
    assertThat(run.node().control().current().audit().toString()).contains(ReleaseFixture.REASON);

    run.startAgents();
    run.world.runFor(5000);
    assertThat(run.evidence()).containsAll(lines(kept, "unsent"));
    assertThat(run.troubles).isEmpty();
  }

  private static List<String> lines(Path kept, String name) throws IOException {
    List<String> lines = Files.readAllLines(kept.resolve(name + ".jsonl"));
    assertThat(lines).as(name).isNotEmpty();
    return lines;
  }
}
