package jigsaw.system;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import jigsaw.client.ClusterClient;
import jigsaw.client.reading.Polling;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the board of regions and a pager tell of {@link Borderland} when nobody asks a region. */
@Tag("slow")
class RegionBoardTest {
  private static final int SECONDS = 100;
  private static final Mission MISSION =
      Borderland.mission().endingAt(Field.START_MS + SECONDS * 1000);

  @TempDir private Path temp;

  @Test
  void anUnseenBreachASilentNodeAndADeadRegionAreAllTold() throws Exception {
    try (Webhook pager = new Webhook(Duration.ZERO);
        RunningRegions regions =
            new RunningRegions(temp.resolve("c"), MISSION, Borderland.REGIONS)) {
      regions.up();
      Path dir = regions.dir();
      Jigsaw.succeed("swarm", Files.write(temp.resolve("trace.jsonl"), trace()), "--cluster", dir);
      ClusterClient west = ClusterClient.connect(regions.folder().region("west"));
      lookAtTheBoard(
          west.nodes().getFirst().consoleAddress() + "#token=" + regions.folder().readToken());
      assertThat(Jigsaw.succeed("status", "--cluster", dir))
          .containsPattern("ATTENTION +east .*unseen breaches: 1");

      Jigsaw.succeed(
          "alerts", "add", "pager", pager.url(), "--reason", "For all", "--cluster", dir);
      Jigsaw.succeed(
          "alerts",
          "add",
          "pager",
          pager.url(),
          "--region",
          "far",
          "--reason",
          "Far alone",
          "--cluster",
          dir);
      assertThat(Jigsaw.succeed("alerts", "list", "--cluster", dir)).hasLineCount(1);
      // Each region watches the next.
      ClusterClient east = ClusterClient.connect(regions.folder().region("east"));
      ScriptedAgent.await(() -> east.audit().toString().contains("alerts-copy"));
      regions.processes("far").down();
      assertThat(
              Polling.until(
                  Duration.ofSeconds(90),
                  () ->
                      pager.accepted.stream()
                          .anyMatch(
                              one -> one.path("id").asString().matches("region-far-.*~east"))))
          .isTrue();
    }
  }

  private static void lookAtTheBoard(String address) {
    try (Chromium browser = new Chromium()) {
      Page page = browser.newPage(1280, 720);
      page.navigate(address);
      assertThat(page.getByLabel("far")).containsText("All clear");
      assertThat(page.getByLabel("east")).containsText("Needs attention");
      SoftAssertions all = new SoftAssertions();
      all.check(() -> assertThat(page.getByLabel("east")).containsText("Unseen1 breach"));

      // As with a paused node, no request is answered and none fails.
      page.route("**/v1/**", _ -> {});
      all.assertThat(page.locator("#board:has(#regions.stale) > .problem").textContent())
          .as("before any request gives up")
          .contains("has stopped answering");
      all.assertThat(page.locator("#regions section.clear").count()).isZero();
      all.assertAll();
    }
  }

  /** Every agent stays where it starts, and e-1 breaks its own zone once. */
  private static List<String> trace() {
    List<String> lines = new ArrayList<>();
    for (int second = 0; second < SECONDS; second++) {
      for (AgentSpec agent : MISSION.agents()) {
        boolean emits = agent.name().equals("e-1") && second == 21;
        lines.add(
            "{\"agent\":\"%s\",\"t\":%d,\"lat\":54,\"lon\":%s,\"type\":%s}"
                .formatted(
                    agent.name(),
                    Field.START_MS + second * 1000L,
                    Objects.requireNonNull(agent.start()).lonE7() / 1e7,
                    emits ? "\"emit\",\"amount\":100" : "\"position\""));
      }
    }
    return lines;
  }
}
