package jigsaw.cli.mission;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.spec.Mission;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeenFileTest {
  private static final Mission OPEN =
      new Mission("m", 1, 0, Mission.NO_END, 10_000, 30, List.of(), List.of(), List.of());
  private static final Mission ENDING = OPEN.endingAt(60_000);
  private static final SeenFile APPLIED =
      SeenFile.of(OPEN).after(ENDING, _ -> false, 0, 5, List.of(new PlanFates.Plan("north", 7)));

  @Test
  void anAppliedEditIsNoEditAnyMoreAndTakingItBackIsOne() {
    assertThat(APPLIED.editedBy(ENDING, _ -> false)).isEmpty();
    assertThat(APPLIED.editedBy(OPEN, _ -> false)).isEqualTo(endsWas(ENDING));
  }

  @Test
  void anEditThatMayBeLostIsGivenAgainOnce() {
    Predicate<SeenFile.Applied> lost = order -> order.history() == 0;

    assertThat(APPLIED.editedBy(ENDING, lost)).isEqualTo(endsWas(OPEN, ENDING));
    assertThat(APPLIED.after(ENDING, lost, 9, 10, List.of()).editedBy(ENDING, lost)).isEmpty();
  }

  @Test
  void itSpeaksOnlyForItsOwnClusterAndExport(@TempDir Path temp) {
    Path file = temp.resolve("mission.yaml");
    APPLIED.writeBeside(file, "north", 6);

    assertThat(SeenFile.beside(file, "north", 6)).contains(APPLIED);
    assertThat(SeenFile.beside(file, "south", 6)).isEmpty();
    assertThat(SeenFile.beside(file, "north", 5)).isEmpty();
  }

  private static Map<MissionItem, List<String>> endsWas(Mission... missions) {
    return Map.of(
        MissionItem.ENDS,
        Stream.of(missions).map(one -> MissionItems.of(one).digest(MissionItem.ENDS)).toList());
  }
}
