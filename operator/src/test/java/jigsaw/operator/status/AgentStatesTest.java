package jigsaw.operator.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.core.report.Coverage;
import jigsaw.files.text.Json;
import jigsaw.operator.ScriptedShift;
import jigsaw.operator.explain.LatestWindow;
import jigsaw.shard.answer.Situation;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class AgentStatesTest {
  @Test
  void aProblemThatEveryNodeSawIsListedOnce() {
    AgentStates call =
        new AgentStates(
            LatestWindow.of(ScriptedShift.MISSION, 115_000),
            new Situation(List.of(Coverage.initial(ScriptedShift.MISSION, 0)), List.of()),
            List.of(saw("conflict", "01"), saw("conflict", "03"), saw("flooding", "02")));

    assertThat(call.describe(call.rows().getFirst()).path("problems").findValuesAsString("at"))
        .containsExactly("1970-01-01T00:00:03Z", "1970-01-01T00:00:02Z");
    assertThat(call.rows())
        .filteredOn(row -> row.state() == AgentStates.State.UNAVAILABLE)
        .as("those of whom no shard has told")
        .hasSize(3);
  }

  private static JsonNode saw(String cause, String second) {
    ObjectNode contact = Json.MAPPER.createObjectNode().put("agent", "a0");
    ObjectNode problem = contact.putArray("problems").addObject();
    problem.put("cause", cause).put("at", "1970-01-01T00:00:" + second + "Z");
    return contact;
  }
}
