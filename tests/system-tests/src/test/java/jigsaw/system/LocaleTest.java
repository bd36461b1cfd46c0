package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class LocaleTest {
  /** Java cannot be trusted to pass these bytes on in the test's own locale, so a shell does. */
  private static final String CYRILLIC = "\"$(printf '\\320\\264\\321\\200.yaml')\"";

  @Test
  void withNoLocaleTheLaunchersReadNamesAsUtf8() throws Exception {
    assertThat(check("source ../../scripts/find-jdk.sh; default_to_utf8; "))
        .contains("др.yaml: no such file");
  }

  @Test
  void aNameThatTheLocaleCannotDecodeIsRefusedAsSuch() throws Exception {
    assumeTrue(System.getProperty("os.name").equals("Linux"));
    assertThat(check("")).contains("not text in this locale's encoding", "LC_ALL");
  }

  private static String check(String prelude) throws IOException, InterruptedException {
    ProcessBuilder shell =
        new ProcessBuilder(
            "bash",
            "-c",
            prelude + "\"$0\" -cp \"$1\" jigsaw.cli.Main check " + CYRILLIC + " -",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            System.getProperty("java.class.path"));
    shell.environment().put("LC_ALL", "C");
    Process process = shell.redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(said).isEqualTo(2);
    return said;
  }
}
