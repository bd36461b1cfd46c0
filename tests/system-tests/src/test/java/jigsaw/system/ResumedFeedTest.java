package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import jigsaw.client.ClusterClient;
import jigsaw.client.FeedSubscription;
import jigsaw.client.reading.Polling;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.wire.Cursor;
import jigsaw.wire.RegionCursors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * A reader resumes from a cursor that says only that it has had proofs at west's places in the
 * whole mission. There are none. No agent is ever heard, so west's own zone is Unknown throughout.
 */
@Tag("slow")
class ResumedFeedTest {
  private static final int WINDOWS = 4;
  private static final Mission MISSION = Borderland.mission().endingAt(Field.START_MS + 40_000);

  @Test
  void theSpanIsUnavailableUntilEveryRegionHasToldItsProofs(@TempDir Path temp) throws Exception {
    try (RunningRegions regions =
        new RunningRegions(temp.resolve("c"), MISSION, Borderland.REGIONS)) {
      regions.up();
      ClusterClient any = ClusterClient.connect(regions.folder());
      Cursor resumed =
          any.start()
              .withProofs(
                  List.of(new RegionCursors.Proof("", "west", Field.START_MS, MISSION.endsMs())));
      regions.cutOff("east");
      Map<Long, String> packed = new ConcurrentHashMap<>();
      Map<Long, String> plain = new ConcurrentHashMap<>();

      try (FeedSubscription _ = any.watch(resumed, record -> note(record.json(), packed));
          BufferedReader lines = any.open(0, "feed", "cursor", resumed.text())) {
        Thread.startVirtualThread(() -> follow(lines, plain));
        await(() -> allAre("unavailable", packed) && allAre("unavailable", plain));
        regions.heal();
        await(() -> allAre("unknown", packed) && allAre("unknown", plain));
      }
    }
  }

  private static void follow(BufferedReader lines, Map<Long, String> answers) {
    try {
      lines.lines().forEach(line -> note(line, answers));
    } catch (UncheckedIOException _) {
      // The test has closed the feed.
    }
  }

  private static void note(String line, Map<Long, String> answers) {
    JsonNode record = Json.MAPPER.readTree(line);
    if (record.path("rule").asString("").equals("radio")
        && record.path("place").asString("").equals("west")) {
      long toMs = Times.parse(record.path("to").asString());
      for (long ms = Times.parse(record.path("from").asString()); ms < toMs; ms += 10_000) {
        answers.put(ms, record.path("answer").asString());
      }
    }
  }

  private static boolean allAre(String answer, Map<Long, String> answers) {
    return answers.size() == WINDOWS && answers.values().stream().allMatch(answer::equals);
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Polling.until(Duration.ofSeconds(40), condition)).isTrue();
  }
}
