package jigsaw.evidence.store.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.evidence.store.Logs;
import jigsaw.evidence.store.StoreRig;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongBatchTest {
  @ParameterizedTest
  @CsvSource({"5000, 0", "2049, 0", "600, 4000"})
  void aBatchThatIsTooLongForOneBlockReadsBackFromMemoryAndFromItsSegment(
      int count, int siteChars) {
    List<Event> events = new ArrayList<>();
    for (int seq = 1; seq <= count; seq++) {
      Event event =
          siteChars == 0
              ? Event.position(0, 5, 7)
              : Event.collect(0, 5, 7, "imagery", seq + "x".repeat(siteChars));
      events.add(event.stamped(seq, Logs.START_MS + seq));
    }
    StoreRig rig = new StoreRig(1, 4096);

    rig.store().append(new EventBatch(0, events));
    assertThat(rig.readAll(0).values()).containsExactlyElementsOf(events);

    rig.sync();
    rig.world.runFor(1000);
    assertThat(rig.files(FileName.SEGMENT)).isNotEmpty();
    assertThat(rig.readAll(0).values()).containsExactlyElementsOf(events);
  }
}
