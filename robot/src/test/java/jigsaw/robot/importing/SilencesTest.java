package jigsaw.robot.importing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import jigsaw.core.log.Event;
import org.junit.jupiter.api.Test;

class SilencesTest {
  @Test
  void aHoleInATrackIsAQuestion() {
    assertThatThrownBy(() -> ask(Map.of("bus", heardAt(0, 30, 60, 90, 3090))))
        .hasMessageContainingAll("'bus' is silent for 50m", "--max-gap none", "--max-gap 5m");
  }

  @Test
  void soIsATrackThatEndsLongBeforeAnother() {
    assertThatThrownBy(() -> ask(Map.of("left", heardAt(0, 10), "slow", heardAt(0, 300, 600))))
        .hasMessageContaining("'left' is silent for 9m");
  }

  @Test
  void aSlowTrackAndAShortPauseAreNot() {
    assertThatCode(
            () -> ask(Map.of("slow", heardAt(0, 300, 600), "quick", heardAt(540, 541, 542, 600))))
        .doesNotThrowAnyException();
  }

  private static void ask(Map<String, List<Event>> heard) {
    Tracks tracks = new Tracks();
    tracks.addAll(heard);
    Silences.askAboutUnusual(tracks);
  }

  private static List<Event> heardAt(long... seconds) {
    return LongStream.of(seconds).mapToObj(second -> Event.position(second * 1000, 1, 1)).toList();
  }
}
