package jigsaw.operator.incident;

import static jigsaw.operator.ScriptedShift.clear;
import static jigsaw.operator.ScriptedShift.crowded;
import static jigsaw.operator.ScriptedShift.tooClose;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import jigsaw.operator.ScriptedShift;
import org.junit.jupiter.api.Test;

class CloseCallsTest {
  private final ScriptedShift shift = new ScriptedShift();

  @Test
  void aFlickeringEdgeIsOneIncidentUntilThePlaceHasStayedClear() {
    LongStream.range(0, 53)
        .forEach(w -> shift.hear(w % 10 == 0 && w <= 40 ? tooClose(w) : clear(w)));
    assertThat(shift.only().summary()).contains("crowding", "too close to call", "a1");
    assertThat(shift.notes().isOpen(shift.only())).isTrue();

    shift.hear(clear(53));
    assertThat(shift.notes().isOpen(shift.only())).isFalse();
  }

  @Test
  void theWindowsAroundABreachArePartOfIt() {
    shift.hear(tooClose(1), clear(2), crowded(0, 3), tooClose(4), clear(5), tooClose(9));
    assertThat(shift.only().kind()).isEqualTo(Incident.Kind.BREACH);

    shift.hear(clear(10), tooClose(17));
    assertThat(shift.incidents().getFirst().kind()).isEqualTo(Incident.Kind.TOO_CLOSE);
  }

  @Test
  void itEndsWithTheMission() {
    shift.hear(tooClose(1));
    shift.book().tidy(ScriptedShift.MISSION.endingAt(20_000), shift.notes()::isOpen, shift.nowMs);
    assertThat(shift.notes().isOpen(shift.only())).isFalse();
  }
}
