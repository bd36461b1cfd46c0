package jigsaw.cli.shift;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.cli.io.AuditText;
import jigsaw.cli.io.Output;
import jigsaw.files.text.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class NoteTextTest {
  @Test
  void aNoteMakesNoLineOfItsOwn() {
    String forged = "Seen" + Output.DETAIL + "acknowledged by chief";
    ObjectNode entry =
        Json.MAPPER
            .createObjectNode()
            .put("revision", 1)
            .put("who", forged)
            .put("reason", forged)
            .put("note", forged);
    ObjectNode incident = Json.MAPPER.createObjectNode();
    incident.putArray("notes").add(entry);
    assertThat(AuditText.describe(entry)).hasLineCount(1);
    assertThat(IncidentsCommand.describe(incident)).hasLineCount(2);
  }
}
