package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jigsaw.check.TraceCheck;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.mission.MissionFiles;
import jigsaw.files.trace.TraceReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A trace's lines from before the mission starts, in or beside a forbidden cell. */
class EarlyLinesTest {
  private static final long STARTS_MS = 1_800_000_000_000L;
  private static final String INSIDE = "'lat':1.2,'lon':2.9";
  private static final String OUTSIDE = "'lat':9,'lon':9";

  @TempDir Path folder = Path.of("");

  @Test
  void aPositionCarriesOver() throws IOException {
    assertThat(answers(line(-3000, "position", INSIDE) + line(5000, "position", OUTSIDE)))
        .contains(Answer.VIOLATION);
  }

  @Test
  void aBlindCarriesOver() throws IOException {
    String blind = line(-3000, "blind", "'until':" + (STARTS_MS + 2000));

    String beside = line(5000, "position", "'lat':1.2,'lon':3.0002");
    assertThat(answers(blind + beside)).containsOnly(Answer.UNKNOWN);
    assertThat(answers(beside)).containsOnly(Answer.CLEAR);
  }

  @Test
  void anActionIsRefusedSinceItWouldCountForNothing() {
    assertThatThrownBy(() -> answers(line(-1, "emit", "'amount':1")))
        .hasMessageContainingAll("trace:1", "before the mission starts");
  }

  @Test
  void theyAloneAreNothingToCheck() {
    assertThatThrownBy(() -> answers(line(-3000, "position", OUTSIDE)))
        .hasMessageContaining("no events within the mission");
  }

  private static String line(long afterMs, String type, String fields) {
    return "{'agent':'a','t':%d,'type':'%s',%s}\n"
        .formatted(STARTS_MS + afterMs, type, fields)
        .replace('\'', '"');
  }

  private List<Answer> answers(String trace) throws IOException {
    new Checked(folder)
        .mission(
            "name: r, type: occupancy, at_most: 0",
            Checked.HEADER + "a,s,r,,,10,,\n",
            """
            {"id":"c","geometry":{"type":"Polygon","coordinates":[[[2,1],[3,1],[3,2],[2,1]]]}}\
            """,
            _ -> {});
    Path file = folder.resolve("mission.yaml");
    String later = "starts: " + STARTS_MS + ", tolerance: none";
    Mission mission =
        MissionFiles.read(
            Files.writeString(
                file, Files.readString(file).replace("starts: 0, ends: 10000", later)));
    InputStream in = new ByteArrayInputStream(trace.getBytes(StandardCharsets.UTF_8));
    return TraceCheck.verdicts(mission, TraceReader.open(in, "trace", mission, _ -> {}), _ -> {})
        .stream()
        .filter(verdict -> verdict.rule() != Verdict.LIMITS)
        .map(Verdict::answer)
        .toList();
  }
}
