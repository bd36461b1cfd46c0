package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import jigsaw.client.folder.OperatorTokens;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * West and far have nodes, and west's serve the east too. Ada is an admin, Wendy one of the west,
 * and Fay one of far.
 */
@Tag("slow")
class NamedTokenTest {
  @TempDir private Path temp;
  @TempDir private Path pockets;

  private final HttpServer pager =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final String pagerAddress = "http://localhost:" + pager.getAddress().getPort();

  NamedTokenTest() throws IOException {}

  @AfterEach
  void stop() {
    pager.stop(0);
  }

  @Test
  void aTokenStaysItsOwnersAndEndsEverywhere() throws Exception {
    Mission mission = Borderland.mission().endingAt(Field.START_MS + 20_000);
    try (RunningRegions regions =
        new RunningRegions(temp.resolve("c"), mission, List.of("west", "far"))) {
      regions.up();
      pager.start();
      String ada = add("ada", "admin");
      add("wendy", "admin --region west");
      as("ada", 0, "alerts add pager " + pagerAddress + " --region east --reason -");
      wendyKeepsToTheWest();

      for (String order :
          List.of(
              "access add bob --role viewer --folder " + temp.resolve("bob"),
              "cluster backup " + temp.resolve("backup") + " --node n1 --accept-loss",
              "cluster add n7 --host 127.0.0.1 --region far --base-port " + Ports.next(),
              "key renew-tokens")) {
        as("ada", 0, order + " --who bob --reason -");
      }
      assertThat(as("ada", 0, "audit").out()).contains("backup by ada").doesNotContain("by bob");
      as("ada", 2, "cluster revoke n7 --reason -");
      requireInNoFile(ada);
      assertThat(temp.resolve("c/nodes/n7/secrets/admin.sha256"))
          .content(StandardCharsets.ISO_8859_1)
          .doesNotContain(OperatorTokens.sha256(ada));
      assertThat(Files.getPosixFilePermissions(temp.resolve("c/nodes/n1/data")))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));

      regions.cutOff("far");
      assertThat(as("", 4, "access remove wendy --reason -").err()).contains("has not reached");
      regions.heal();
      as("", 0, "cluster revoke n7 --reason -");
      for (String region : List.of("west", "far")) {
        as("ada", 2, "audit --region " + region);
        assertThat(as("", 0, "access list --region " + region).out())
            .contains("ada")
            .doesNotContain("wendy");
      }
      add("fay", "admin --region far");
      assertThat(as("fay", 2, "access add ada --role operator --region far --reason -").err())
          .contains("may not remove ada");
      as("fay", 0, "alerts add fays " + pagerAddress + " --region far --reason -");
      assertThat(as("fay", 0, "alerts list --region far").out()).contains("fays");
      assertThat(add("ada", "admin")).as("it names the revoked node").contains(".");
    }
  }

  @Test
  void aPersonOfOneRegionNeedNotNameIt() throws Exception {
    try (RunningRegions regions =
        new RunningRegions(temp.resolve("c"), Borderland.mission(), List.of("west", "far"))) {
      regions.up();
      add("fay", "admin --region far");
      for (String command : List.of("audit", "alerts list", "mission plans")) {
        as("fay", 0, command + " --region far");
        assertThat(as("fay", 0, command).err()).contains("leaves out west");
      }
    }
  }

  private void wendyKeepsToTheWest() throws Exception {
    Path files = pockets.resolve("files");
    as("wendy", 0, "mission export " + files + " --region west");
    assertThat(files.resolve("roster.csv")).content().contains("w-1").doesNotContain("e-1");
    assertThat(
            as(
                    "wendy",
                    2,
                    "explain %s border %d --share far"
                        .formatted(Borderland.mission().rules().getFirst().name(), Field.START_MS))
                .err())
        .contains("may not see the agents of far");
    as("wendy", 0, "key rotate w-1 --region west --reason -");
    as("wendy", 2, "alerts add hers " + pagerAddress + " --region west --reason -");
    as("ada", 0, "alerts add hers " + pagerAddress + " --region west --reason -");
    assertThat(as("wendy", 0, "alerts list --region west").out())
        .contains("hers")
        .doesNotContain("east");
    for (String other :
        List.of(
            "evidence --agent e-1",
            "verdicts --place east",
            "audit",
            "key rotate e-1 --region west --reason -",
            "alerts remove pager --region west --reason -")) {
      as("wendy", 2, other);
    }
  }

  private void requireInNoFile(String token) throws IOException {
    Files.walkFileTree(
        temp,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            try {
              assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains(token))
                  .as("%s", file)
                  .isFalse();
              return FileVisitResult.CONTINUE;
            } catch (IOException e) {
              return visitFileFailed(file, e);
            }
          }

          // Nodes replace their files meanwhile.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            return e instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, e);
          }
        });
  }

  private String add(String name, String rights) throws Exception {
    String token = as("", 0, "access add " + name + " --reason - --role " + rights).out().strip();
    Files.writeString(pockets.resolve(name), token);
    return token;
  }

  private Jigsaw.Outcome as(String name, int status, String command) throws Exception {
    Jigsaw.Outcome outcome = run(name, command);
    assertThat(outcome.status()).as("%s: %s", command, outcome).isEqualTo(status);
    return outcome;
  }

  /** With no name, it sends the folder's tokens. */
  private Jigsaw.Outcome run(String name, String command) throws Exception {
    List<Object> words = new ArrayList<>(List.of(command.split(" ", -1)));
    words.addAll(List.of("--cluster", temp.resolve("c")));
    if (!name.isEmpty()) {
      words.addAll(List.of("--token-file", pockets.resolve(name)));
    }
    return Jigsaw.run(words.toArray());
  }
}
