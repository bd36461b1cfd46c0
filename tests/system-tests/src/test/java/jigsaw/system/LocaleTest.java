package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocaleTest {
  /** Java cannot be trusted to pass these bytes on in the test's own locale, so a shell does. */
  private static final String CYRILLIC = "\"$(printf '\\320\\264\\321\\200.yaml')\"";

  @Test
  void withNoLocaleTheLaunchersReadNamesAsUtf8() throws Exception {
    assertThat(check("source ../../scripts/find-jdk.sh; default_to_utf8; "))
        .contains("др.yaml: no such file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"LANG=xx_XX.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
  void soTheyDoWithALocaleThatIsNotInstalled(String locale) throws Exception {
    assertThat(
            check(
                "unset LC_ALL; export %s; source ../../scripts/find-jdk.sh; default_to_utf8; "
                    .formatted(locale)))
        .contains("др.yaml: no such file");
  }

  @Test
  void aWorkingFolderThatTheLocaleCannotDecodeIsRefused(@TempDir Path temp) throws Exception {
    assumeTrue(System.getProperty("os.name").equals("Linux"));
    String enter = "cd '%s'; mkdir %2$s; cd %2$s; ".formatted(temp, CYRILLIC);
    assertThat(run(enter, "init first")).contains("not text in this locale's encoding");
  }

  @Test
  void numbersAreWrittenInAsciiDigitsInAnyLocale(@TempDir Path temp) throws Exception {
    String arabic = "export JAVA_TOOL_OPTIONS='-Duser.language=ar -Duser.country=EG'; ";
    Path track =
        Files.writeString(temp.resolve("a.csv"), "time,lat,lon\n2027-07-01T12:00:00Z,1,2\n");
    assertThat(run(arabic, "import '%s' -o '%s/out'; exit 2".formatted(track, temp)))
        .contains("Agents: 1");
    Files.writeString(temp.resolve("out/cells.geojson"), "{\"numberMatched\":5,\"features\":[]}");
    assertThat(run(arabic, "mission check '%s/out/mission.yaml'".formatted(temp)))
        .contains("is 5, and it holds 0");
  }

  @Test
  void aNameThatTheLocaleCannotDecodeIsRefusedAsSuch() throws Exception {
    assumeTrue(System.getProperty("os.name").equals("Linux"));
    assertThat(check("")).contains("not text in this locale's encoding", "LC_ALL");
  }

  private static String check(String prelude) throws IOException, InterruptedException {
    return run(prelude, "check " + CYRILLIC + " -");
  }

  private static String run(String prelude, String words) throws IOException, InterruptedException {
    ProcessBuilder shell =
        new ProcessBuilder(
            "bash",
            "-c",
            prelude + "\"$0\" -cp \"$1\" jigsaw.cli.Main " + words,
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            System.getProperty("java.class.path"));
    shell.environment().put("LC_ALL", "C");
    Process process = shell.redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(said).isEqualTo(2);
    return said;
  }
}
