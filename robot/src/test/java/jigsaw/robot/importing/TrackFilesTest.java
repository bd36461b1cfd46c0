package jigsaw.robot.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import jigsaw.core.log.Event;
import org.junit.jupiter.api.Test;

class TrackFilesTest {
  private final TrackFiles files = new TrackFiles();

  @Test
  void twoAccountsOfOneNameAtOneTimeAreAQuestion() {
    add("a/track.csv", 0, 60, 10);
    add("b/track.csv", 30, 90, 20);

    assertThatThrownBy(() -> files.tracks(null, _ -> {}))
        .hasMessageContainingAll("a/track.csv", "b/track.csv", "--same-name");
    assertThat(files.tracks(TrackFiles.SameName.SPLIT, _ -> {}).byAgent())
        .containsOnlyKeys("track@1", "track@2");
    assertThat(files.tracks(TrackFiles.SameName.JOIN, _ -> {}).byAgent().get("track")).hasSize(120);
  }

  @Test
  void filesThatFollowOrRepeatEachOtherAreOneAgent() {
    add("monday.csv", 0, 60, 10);
    add("wednesday.csv", 200, 260, 30);
    add("tuesday.csv", 100, 160, 20);
    add("again.csv", 130, 190, 20);

    assertThat(files.tracks(null, _ -> {}).byAgent()).containsOnlyKeys("track");
  }

  private void add(String file, int fromS, int toS, int latE7) {
    List<Event> events =
        LongStream.range(fromS, toS).mapToObj(s -> Event.position(s * 1000, latE7, 1)).toList();
    files.add(Path.of(file), Map.of("track", events));
  }
}
