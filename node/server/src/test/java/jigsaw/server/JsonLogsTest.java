package jigsaw.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import jigsaw.files.text.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class JsonLogsTest {
  @Test
  void aRecordIsOneLineWhateverItHolds() {
    List<String> lines = new ArrayList<>();
    new JsonLogs.Lines("library", lines::add).info("chatter");
    new JsonLogs.Lines("jigsaw.x", lines::add).info("Peer {}", "a\n\"b", new IOException("why"));
    assertThat(lines).singleElement().asString().doesNotContain("\n");
    JsonNode line = Json.MAPPER.readTree(lines.getFirst());
    assertThat(line.path("message").asString()).isEqualTo("Peer a\n\"b");
    assertThat(line.path("event").asString()).isEqualTo("Peer {}");
    assertThat(line.path("error").asString()).contains("why");
  }
}
