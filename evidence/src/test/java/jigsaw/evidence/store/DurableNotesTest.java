package jigsaw.evidence.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.bytes.Release;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.FileName;
import jigsaw.host.DiskFile;
import org.junit.jupiter.api.Test;

/** A restart believes the journal's notes of what is durable only where they cannot mislead. */
class DurableNotesTest {
  private static final int FORMAT = FormatChange.JOURNALED_DURABILITY.format();

  @Test
  void aNoteLastsUntilItsNumbersAreStoredAgain() {
    at(
        FORMAT,
        () -> {
          StoreRig rig = noted();
          rig.store().supersede(Logs.batch(0, 8, 9));
          assertThat(afterRestart(rig)).hasToString("[1-7,10-10]");
        });
  }

  @Test
  void noNoteOfADamagedJournalCounts() {
    at(
        FORMAT,
        () -> {
          StoreRig rig = noted();
          rig.sync();
          try (DiskFile journal = rig.disk().open(rig.files(FileName.JOURNAL).getFirst())) {
            journal.write(20, ByteBuffer.wrap(new byte[] {1, 2, 3, 4}));
            journal.sync();
          }
          assertThat(afterRestart(rig).isEmpty()).isTrue();
        });
  }

  @Test
  void noneIsWrittenUntilTheClusterIsFinalized() {
    at(FORMAT - 1, () -> assertThat(afterRestart(noted()).isEmpty()).isTrue());
  }

  private static StoreRig noted() {
    StoreRig rig = new StoreRig(1, 1 << 20);
    rig.store().append(Logs.batch(0, 1, 10));
    rig.sync();
    rig.store().noteDurable(0, LogKind.EVENTS, 1, 10);
    rig.store().append(Logs.batch(0, 11, 12));
    return rig;
  }

  private static RangeSet afterRestart(StoreRig rig) {
    rig.sync();
    rig.machine.restart();
    return rig.store().takeNotedAsDurable(0).events();
  }

  private static void at(int format, Runnable test) {
    Release release = new Release("test", FORMAT);
    release.use(format);
    release.run(test);
  }
}
