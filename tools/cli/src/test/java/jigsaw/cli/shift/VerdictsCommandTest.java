package jigsaw.cli.shift;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.files.text.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

class VerdictsCommandTest {
  @ParameterizedTest
  @CsvSource({
    "complete, false, kept its own limits",
    "lost, false, with its mark",
    "complete, true, with its mark"
  })
  void onlyAnUnmarkedClearSaysThatAGroupKeptItsLimits(
      String evidence, boolean contradicted, String says) {
    ObjectNode record = Json.MAPPER.createObjectNode().put("answer", "clear");
    record.put("evidence", evidence).put("contradicted", contradicted);
    record.put("from", "a").put("to", "b").put("part_in_total", 0);

    assertThat(VerdictsCommand.ofAgents(record, "with its mark")).startsWith(says);
  }
}
