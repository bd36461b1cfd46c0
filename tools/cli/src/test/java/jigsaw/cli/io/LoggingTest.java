package jigsaw.cli.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import jigsaw.files.text.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class LoggingTest {
  @Test
  void aJsonRecordIsOneLineWhateverItHolds() {
    List<String> lines = logged(Logging.JSON, "a\n\"b");

    assertThat(lines).hasSize(1);
    JsonNode line = Json.MAPPER.readTree(lines.getFirst());
    assertThat(line.propertyNames())
        .containsExactly(
            "time", "level", "logger", "thread", "message", "event", "values", "error");
    assertThat(line.path("level").asString()).isEqualTo("info");
    assertThat(line.path("message").asString()).isEqualTo("Peer a\n\"b");
    assertThat(line.path("event").asString()).isEqualTo("Peer {}");
    assertThat(line.path("values")).map(JsonNode::asString).containsExactly("a\n\"b");
    assertThat(line.path("error").asString()).contains("why");
  }

  @Test
  void aNodesTextHasTheTimeAndACommandsHasNot() {
    assertThat(logged("", "n2")).startsWith("INFO Links - Peer n2", "java.io.IOException: why");
    assertThat(logged(Logging.TIMED, "n2").getFirst())
        .matches("\\d{4}-\\d\\d-\\d\\dT[\\d:.]{12}\\S+ \\[.+] INFO Links - Peer n2");
  }

  private static List<String> logged(String format, String value) {
    PrintStream standardError = System.err;
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    System.setErr(new PrintStream(written, true, UTF_8));
    System.setProperty(Logging.FORMAT, format);
    try {
      LoggerContext logs = new LoggerContext();
      logs.setMDCAdapter(new LogbackMDCAdapter());
      new Logging().configure(logs);
      logs.getLogger("library").info("chatter");
      logs.getLogger("jigsaw.x.Links").info("Peer {}", value, new IOException("why"));
    } finally {
      System.clearProperty(Logging.FORMAT);
      System.setErr(standardError);
    }
    return written.toString(UTF_8).lines().toList();
  }
}
