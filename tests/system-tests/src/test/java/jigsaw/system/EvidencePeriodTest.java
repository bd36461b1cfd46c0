package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.operator.explain.SharePages;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Event 3 is stamped at second 25, and is a late record of an emission at second 2. */
@Tag("slow")
class EvidencePeriodTest {
  @TempDir private Path temp;
  private final long startsMs = System.currentTimeMillis() / 10_000 * 10_000 - 60_000;

  @Test
  void aPeriodHasTheLateRecordsOfItsEvents() throws Exception {
    Files.writeString(
        temp.resolve("roster.csv"), "agent,squad,region,lat,lon,max_speed\na,s,r,47,8,10\n");
    Files.writeString(
        temp.resolve("zone.json"),
        """
        {"id":"z","properties":{"radius":200},"geometry":{"type":"Point","coordinates":[8,47]}}
        """);
    Path mission =
        Files.writeString(
            temp.resolve("mission.yaml"),
            """
            name: m
            starts: %s
            ends: %s
            roster: roster.csv
            rules: [{name: radio, type: budget, places: zone.json, under: 9, within: 10s}]
            """
                .formatted(Times.format(startsMs), Times.format(at(30))));
    Path trace =
        Files.writeString(
            temp.resolve("trace.jsonl"),
            """
            {"agent":"a","t":%d,"type":"emit","lat":47,"lon":8,"amount":1}
            {"agent":"a","t":%d,"type":"emit","lat":47,"lon":8,"amount":1}
            {"agent":"a","t":%d,"type":"late","lat":47,"lon":8,"record":{"t":%d,"type":"emit","lat":47,"lon":8,"amount":1}}
            """
                .formatted(at(1), at(21), at(25), at(2)));
    try (RunningCluster cluster = new RunningCluster(temp.resolve("c"), mission)) {
      cluster.up();
      Jigsaw.succeed("swarm", trace, "--cluster", cluster.dir());

      assertThat(evidence(0, 10)).containsExactly(1, 3);
      assertThat(evidence(10, 22)).containsExactly(2);
      assertThat(evidence(20, 30)).containsExactly(2, 3);
      assertThat(share(0, 10)).containsExactly("1", "3");
      assertThat(share(20, 30)).containsExactly("2");
    }
  }

  private List<Integer> evidence(int from, int to) throws Exception {
    return Jigsaw.succeed(
            "evidence",
            "--json",
            "--from",
            at(from),
            "--to",
            at(to),
            "--cluster",
            temp.resolve("c"))
        .lines()
        .map(line -> Json.MAPPER.readTree(line).path("seq").asInt())
        .toList();
  }

  private List<String> share(int from, int to) {
    ClusterClient client = ClusterClient.connect(ClusterFolder.open(temp.resolve("c")));
    Verdict.Subject period = new Verdict.Subject(0, 0, at(from), at(to));
    return SharePages.of(new Rulebook(client.mission()), client, period, 0, 10)
        .findValuesAsString("seq");
  }

  private long at(int second) {
    return startsMs + 1000L * second;
  }
}
