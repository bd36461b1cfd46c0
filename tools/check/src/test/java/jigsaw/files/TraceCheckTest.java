package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.MissionFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TraceCheckTest {
  private static final long WEEK_MS = 604_800_000;

  @TempDir Path folder = Path.of("");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "\n",
        "{'t':1,'link':'jam','agents':['a']}",
        "{'agent':'a','t':20000,'type':'position'}"
      })
  void aTraceWithNoEventsInTheMissionIsRefused(String trace) {
    assertThatThrownBy(() -> Checked.broken(oneWindow(), trace.replace('\'', '"')))
        .hasMessageContaining("no events");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStayOfTwentyYearsIsRefusedByItsLine() {
    assertThatThrownBy(
            () -> Checked.broken(endless(), at(0, 1.2) + at(1000, 1.2) + at(1024 * WEEK_MS, 1.2)))
        .hasMessageContainingAll("trace:3", "is its time right?");
  }

  @Test
  void aStayOfAWeekAndAnAbsenceOfTwentyYearsAreJudged() throws IOException {
    assertThat(Checked.broken(endless(), at(0, 1.2) + at(WEEK_MS, 1.2))).containsExactly("r");
    assertThat(Checked.broken(endless(), at(0, 9) + at(1024 * WEEK_MS, 9))).isEmpty();
  }

  private static String at(long timeMs, double lat) {
    return "{\"agent\":\"a\",\"t\":%d,\"type\":\"position\",\"lat\":%s,\"lon\":2.9}\n"
        .formatted(timeMs, lat);
  }

  private Mission endless() throws IOException {
    oneWindow();
    Path file = folder.resolve("mission.yaml");
    return MissionFiles.read(
        Files.writeString(file, Files.readString(file).replace("ends: 10000", "tolerance: none")));
  }

  private Mission oneWindow() throws IOException {
    return new Checked(folder)
        .mission(
            "name: r, type: occupancy, at_most: 0",
            Checked.HEADER + "a,s,r,,,10,,\n",
            """
        {"id":"c","geometry":{"type":"Polygon","coordinates":[[[2,1],[3,1],[3,2],[2,1]]]}}""",
            _ -> {});
  }
}
