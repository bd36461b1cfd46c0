package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The demo in a pseudo-terminal, which util-linux's script provides. */
@Tag("slow")
class DemoTest {
  private static final int CTRL_C = 3;

  @Test
  void atATerminalTheClusterStaysUpUntilCtrlC() throws Exception {
    // A test that was started in the background would pass on an ignored SIGINT.
    String command = "exec env --default-signal=INT \"$JAVA\" jigsaw.cli.Main demo";
    ProcessBuilder terminal = new ProcessBuilder("script", "-qec", command, "/dev/null");
    terminal.environment().put("JAVA", System.getProperty("java.home") + "/bin/java");
    terminal.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process demo = terminal.start();
    try (BufferedReader screen = demo.inputReader()) {
      List<String> lines = screen.lines().takeWhile(line -> !line.contains("stays up")).toList();
      assertThat(lines).anyMatch(line -> line.startsWith("The mission is over"));
      Path folder =
          lines.stream()
              .filter(line -> line.contains("--cluster "))
              .map(line -> Path.of(line.replaceFirst(".*--cluster ", "")))
              .findFirst()
              .orElseThrow();
      assertThat(demo.waitFor(3, TimeUnit.SECONDS)).isFalse();
      assertThat(new ClusterClient(ClusterFolder.open(folder)).health(0)).isPresent();

      demo.getOutputStream().write(CTRL_C);
      demo.getOutputStream().flush();
      assertThat(demo.waitFor(60, TimeUnit.SECONDS)).isTrue();
      assertThat(folder).doesNotExist();
    } finally {
      demo.descendants().forEach(ProcessHandle::destroyForcibly);
      demo.destroyForcibly();
    }
  }
}
