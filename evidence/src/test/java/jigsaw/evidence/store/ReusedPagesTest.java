package jigsaw.evidence.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.BatchPages;
import jigsaw.evidence.store.format.FileName;
import org.junit.jupiter.api.Test;

/** Later generations write over the pages of earlier ones, which no reader may notice. */
class ReusedPagesTest {
  private static final int AGENTS = 3;
  private static final int BATCH_EVENTS = 300;
  private static final int LAST_SEQ = 150 * BATCH_EVENTS;

  @Test
  void whatIsReadDuringCompactionOrKeptBeyondItStaysAsItWasWritten() {
    StoreRig rig = new StoreRig(1, BatchPages.PAGE_BYTES);
    // A segment takes several syncs, so appends and reads go on while it is written.
    rig.machine.disk().syncTime(5000, 5001);
    List<EventBatch> kept = new ArrayList<>();
    for (long seq = 1; seq <= LAST_SEQ; seq += BATCH_EVENTS) {
      for (int agent = 0; agent < AGENTS; agent++) {
        rig.store().append(Logs.batch(agent, seq, seq + BATCH_EVENTS - 1));
      }
      rig.sync();
      for (long from = Math.max(1, seq - 4 * BATCH_EVENTS); from <= seq; from += BATCH_EVENTS) {
        // A batch is decoded only when its events are first asked for, which is at the end.
        kept.add(Objects.requireNonNull(rig.store().read(0, from, from + BATCH_EVENTS - 1)));
      }
    }
    rig.world.runFor(1000);

    assertThat(rig.files(FileName.SEGMENT)).hasSizeGreaterThan(2);
    for (EventBatch batch : kept) {
      assertThat(batch.events())
          .isEqualTo(Logs.batch(0, batch.firstSeq(), batch.lastSeq()).events());
    }
    rig.machine.restart();
    for (int agent = 0; agent < AGENTS; agent++) {
      assertThat(rig.verified(agent)).isEqualTo(RangeSet.of(1, LAST_SEQ));
    }
  }
}
