package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import jigsaw.client.ClusterClient;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.sample.Borderland;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.text.Times;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** An order for two regions is carried out in both, or in neither. */
@Tag("slow")
class PartialOrderTest {
  private static final List<String> HOMES = List.of("west", "far");

  @TempDir private Path scratch;
  private Path file;

  @BeforeEach
  void writeMission() throws Exception {
    file = MissionFiles.write(Borderland.mission(), scratch.resolve("files"));
    edit(file, "starts: .*", "starts: " + Times.format(System.currentTimeMillis()));
  }

  /** It changes west and east. East's part needs far, which only west can reach. */
  @Test
  void itChangesNeither() throws Exception {
    try (RunningRegions regions = regions(Borderland.REGIONS)) {
      regions.up();
      edit(file.resolveSibling("roster.csv"), "(?m)^(w-1,.*),300,", "$1,200,");
      edit(file.resolveSibling("roster.csv"), "(?m)^(e-1,.*),300,", "$1,30000,");
      regions.cutOff("far");
      regions.heal(Set.of("west", "far"));

      Jigsaw.Outcome outcome =
          Jigsaw.run("mission", "apply", file, "--reason", "test", "--cluster", regions.dir());

      assertThat(outcome.status()).as(outcome.err()).isEqualTo(4);
      assertThat(Jigsaw.succeed("audit", "--region", "west", "--cluster", regions.dir()))
          .as(outcome.err())
          .doesNotContain("~ agent w-1");
    }
  }

  @Test
  @ExpectedToFail(
      value = "nothing takes up the rest of an order that a cut has interrupted",
      withExceptions = MultipleFailuresError.class)
  void oneThatIsCutBetweenItsCommitsEndsAlikeInBoth() throws Exception {
    try (RunningRegions regions = regions(HOMES)) {
      regions.up();
      ClusterClient client = new ClusterClient(regions.folder());
      LongSupplier done = () -> HOMES.stream().filter(home -> hasTheOrder(client, home)).count();
      // A node's first order is so slow that both commits would be under way by the cut.
      assertThat(retain(regions, "60d", "warm").status()).isZero();
      assertThat(done.getAsLong()).isZero();
      regions.delay("far", 500);
      FutureTask<Jigsaw.Outcome> order = new FutureTask<>(() -> retain(regions, "30d", "storm"));
      Thread.startVirtualThread(order);
      while (!order.isDone() && done.getAsLong() == 0) {
        Thread.sleep(10);
      }
      regions.sever("far");
      Jigsaw.Outcome outcome = order.get();
      assumeTrue(done.getAsLong() == 1, "the cut missed the commits: " + outcome.err());
      assertThat(outcome.status()).as(outcome.err()).isEqualTo(4);

      regions.heal();
      Thread.sleep(15_000);

      long homesThatHaveIt = done.getAsLong();
      assertSoftly(bug -> bug.assertThat(homesThatHaveIt).isIn(0L, 2L));
    }
  }

  private static Jigsaw.Outcome retain(RunningRegions regions, String keep, String reason)
      throws Exception {
    return Jigsaw.run("retention", keep, "--reason", reason, "--cluster", regions.dir());
  }

  /** It asks that region's own node, so that no slow link is in the way. */
  private static boolean hasTheOrder(ClusterClient client, String home) {
    int node = HOMES.indexOf(home) * PlacementPlanner.MIN_NODES;
    try (BufferedReader audit = client.open(node, "audit", "region", home)) {
      return audit.lines().anyMatch(entry -> entry.contains("storm"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private RunningRegions regions(List<String> names) throws Exception {
    return new RunningRegions(scratch.resolve("cluster"), MissionFiles.read(file), names);
  }

  private static void edit(Path file, String pattern, String replacement) throws Exception {
    Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));
  }
}
