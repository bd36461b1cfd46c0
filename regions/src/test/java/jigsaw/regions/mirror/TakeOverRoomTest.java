package jigsaw.regions.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.schema.image.MachineRoom;
import org.junit.jupiter.api.Test;

class TakeOverRoomTest {
  private static final MachineRoom USED = room(1600, 2000, 10_000);

  @Test
  void aKeeperWithJustEnoughOfEachHasNoShortage() {
    assertThat(TakeOverRoom.shortage("n4", room(2400, 2000, 15_000), "n1", USED)).isEmpty();
  }

  @Test
  void aShortageNamesOnlyWhatIsLacking() {
    assertThat(TakeOverRoom.shortage("n4", room(1900, 2000, 15_000), "n1", USED))
        .isEqualTo("to stand in for n1, n4 needs 2.4 idle cores and has 1.9");
    assertThat(TakeOverRoom.shortage("n4", room(2400, 1999, 14_000), "n1", USED))
        .isEqualTo(
            "to stand in for n1, n4 needs 2000 MiB of memory and has 1999;"
                + " 15000 more open files and may open 14000");
  }

  private static MachineRoom room(int millicores, int memoryMib, int files) {
    return MachineRoom.newBuilder()
        .setMillicores(millicores)
        .setMemoryMib(memoryMib)
        .setFiles(files)
        .build();
  }
}
