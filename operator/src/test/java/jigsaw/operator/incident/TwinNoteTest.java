package jigsaw.operator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Order;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class TwinNoteTest {
  private static final IncidentAcknowledgements NONE = new IncidentAcknowledgements(List.of());

  @Test
  void aNoteCoversATwinWithTheSameAgentsAndIsNotCopiedTwice() {
    Incident own = breach("a");
    IncidentAcknowledgements notes = copied(own, acknowledged(breach("a", "b")));

    assertThat(notes.isAcknowledged(own)).isTrue();
    assertThat(
            TwinNote.of(
                own.renewedAt(40_000, new NewsClock(0, 0)), notes, acknowledged(breach("a", "b"))))
        .isEmpty();
  }

  @Test
  void aNoteDoesNotCoverAnAgentThatItsWriterCouldNotSee() {
    Incident own = breach("a", "b");
    IncidentAcknowledgements notes = copied(own, acknowledged(breach("a")));

    assertThat(notes.isAcknowledged(own)).isFalse();
    assertThat(notes.describe(own).at("/notes/0/who").asString()).isEqualTo("ada");
  }

  private static IncidentAcknowledgements copied(Incident own, JsonNode twin) {
    TwinNote copy = TwinNote.of(own, NONE, twin).orElseThrow();
    return new IncidentAcknowledgements(
        List.of(new AuditEntry(2, 30_000, copy.order(), copy.changes())));
  }

  private static JsonNode acknowledged(Incident twin) {
    AuditEntry note =
        new AuditEntry(
            2,
            20_000,
            new Order("1", "ada", "acknowledge", "seen"),
            IncidentNote.changes(twin.id(), 1, 1));
    return new IncidentAcknowledgements(List.of(note)).describe(twin).put("kept_by", "east");
  }

  private static Incident breach(String... agents) {
    return Incident.opened(
        Incident.Kind.BREACH,
        "radio",
        "border",
        List.of(),
        0,
        10_000,
        new IncidentBasis("radio", "border", 0, List.of(agents), List.of()),
        5000);
  }
}
