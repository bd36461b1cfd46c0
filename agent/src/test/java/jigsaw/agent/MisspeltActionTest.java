package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.net.Authority;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MisspeltActionTest {
  @Test
  void anEventThatLooksLikeAnActionIsRefusedAndLeavesDoubt(@TempDir Path spool) throws IOException {
    RobotAgent.Enrolment enrolment =
        new RobotAgent.Enrolment(
            new LineRig().mission, Rig.PLACEMENT, Authority.create().trust(), "robot", Rig.KEY);
    try (RobotAgent agent = new RobotAgent(enrolment, spool, AgentSettings.DEFAULT, _ -> {})) {
      long before = agent.record(other("battery", "{\"amount\":3}"));

      assertThatThrownBy(() -> agent.record(other("Emit", "")))
          .isInstanceOf(NotRecordedException.class)
          .hasMessageContaining("did you mean 'emit'");
      assertThat(agent.tell(Line.of(other("photo", "{\"kind\":\"imagery\"}"))).refusal())
          .contains("did you mean 'collect'");

      assertThat(agent.position(1, 1)).as("a blind for each refusal").isEqualTo(before + 3);
    }
  }

  @Test
  void anActionWithNoFixCountsAndOneThatCannotBeRecordedLeavesDoubt(@TempDir Path spool)
      throws IOException {
    RobotAgent.Enrolment enrolment =
        new RobotAgent.Enrolment(
            new LineRig().mission, Rig.PLACEMENT, Authority.create().trust(), "robot", Rig.KEY);
    try (RobotAgent agent = new RobotAgent(enrolment, spool, AgentSettings.DEFAULT, _ -> {})) {
      long before = agent.collect(Double.NaN, Double.NaN, "imagery", "site");

      assertThatThrownBy(() -> agent.emit(1, 1, -1)).isInstanceOf(NotRecordedException.class);
      assertThatThrownBy(() -> agent.collect(1, 500, "imagery", ""))
          .isInstanceOf(NotRecordedException.class);
      assertThat(agent.position(1, 1)).as("a blind for each refusal").isEqualTo(before + 3);
    }
  }

  private static Event other(String type, String fields) {
    return new Event(0, System.currentTimeMillis(), EventType.OTHER, 1, 1, 0, type, "", fields);
  }
}
