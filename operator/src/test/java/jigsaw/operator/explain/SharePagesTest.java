package jigsaw.operator.explain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.files.text.Json;
import jigsaw.files.trace.ExpiredLine;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class SharePagesTest {
  @Test
  void aNarrowedPageNamesNoOtherAgent() {
    ObjectNode page = Json.MAPPER.createObjectNode();
    for (String agent : List.of("own", "hosted")) {
      page.withArray("events").addObject().putObject("event").put("agent", agent);
      page.withArray("expired").add(Json.MAPPER.readTree(ExpiredLine.of(agent, 1, 2)));
    }
    SharePages.narrow(page, "own"::equals);
    assertThat(page.findValuesAsString("agent")).containsExactly("own", "own");
  }
}
