package jigsaw.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jigsaw.core.spec.Mission;
import jigsaw.files.mission.MissionBundle;
import jigsaw.files.mission.MissionFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the manual's page of example rules as it stands, and then some that it has no room for. */
class RuleExamplesTest {
  private static final Pattern BLOCK = Pattern.compile("(?ms)^```(\\w*) ?(\\S*)\n(.*?)^```$");

  @TempDir Path folder;

  @Test
  void eachExampleGivesTheVerdictsThatItShows() throws IOException {
    String page =
        Files.readString(Path.of("../../docs/reference/rules.md"))
            + Files.readString(Path.of("src/test/resources/more-rule-examples.md"));
    Path permits = folder.resolve("permits.csv");
    List<Mission> untried = new ArrayList<>();
    int tried = 0;
    for (Matcher block = BLOCK.matcher(page); block.find(); ) {
      if (!block.group(2).isEmpty()) {
        Files.writeString(folder.resolve(block.group(2)), block.group(3));
      } else if (block.group(1).equals("yaml")) {
        String head =
            "name: examples\nstarts: 2027-01-09T19:59:00Z\nroster: roster.csv\n"
                + (Files.exists(permits) ? "permits: permits.csv\n" : "");
        untried.add(
            MissionFiles.read(
                Files.writeString(
                    folder.resolve("mission.yaml"), head + "rules:\n" + block.group(3))));
        Files.deleteIfExists(permits);
      } else if (block.group(1).isEmpty()) {
        Mission mission = untried.removeLast();
        Scenarios.Outcome outcome =
            Scenarios.run(
                mission, Files.writeString(folder.resolve("scenario.txt"), block.group(3)));
        assertThat(outcome.unmet()).as(block.group(3)).isEmpty();
        assertThat(MissionBundle.read(MissionBundle.write(mission))).isEqualTo(mission);
        tried++;
      }
    }
    assertThat(untried).isEmpty();
    assertThat(tried).isGreaterThanOrEqualTo(13);
  }
}
