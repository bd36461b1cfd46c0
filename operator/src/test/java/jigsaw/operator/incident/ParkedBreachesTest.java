package jigsaw.operator.incident;

import static jigsaw.operator.ScriptedShift.clear;
import static jigsaw.operator.ScriptedShift.crowded;
import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.operator.ScriptedShift;
import org.junit.jupiter.api.Test;

class ParkedBreachesTest {
  private final ScriptedShift shift = new ScriptedShift();

  @Test
  void itAlertsAtOnceAndSaysWhomToLookAt() {
    shift.hear(parked(1), parked(2));

    assertThat(shift.only().kind()).isEqualTo(Incident.Kind.PARKED);
    assertThat(shift.only().isUrgent()).isTrue();
    assertThat(shift.only().kind().isCritical()).isTrue();
    assertThat(shift.only().summary()).contains("crowding", "parked", "a0");
    assertThat(shift.toDo()).extracting(ToDo::remedy).containsExactly(Remedy.LOOK_AT_PARKED);
  }

  @Test
  void itEndsOnlyWhenAllItsWindowsAreDecided() {
    shift.hear(parked(1), parked(2), clear(3), clear(2));
    assertThat(shift.notes().isOpen(shift.only())).isTrue();

    shift.hear(clear(1));
    assertThat(shift.notes().isOpen(shift.only())).isFalse();
  }

  @Test
  void aBreachTakesItsPlace() {
    shift.hear(parked(1), crowded(0, 1));

    assertThat(shift.incidents())
        .filteredOn(shift.notes()::isOpen)
        .extracting(Incident::kind)
        .containsExactly(Incident.Kind.BREACH);
  }

  @Test
  void aNoteCoversItWhileItLastsAndNotWhenItComesBack() {
    shift.hear(parked(1));
    shift.acknowledge(shift.only().id(), "ann");
    shift.hear(parked(2), clear(3));
    assertThat(shift.notes().isOpen(shift.only())).isFalse();

    shift.hear(parked(4));
    assertThat(shift.notes().isOpen(shift.only())).isTrue();
  }

  private static Verdict parked(long window) {
    return ScriptedShift.lacking(window, Missing.Cause.PARKED);
  }
}
