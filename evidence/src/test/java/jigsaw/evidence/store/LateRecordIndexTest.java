package jigsaw.evidence.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.bytes.Release;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.RangeSet;
import org.junit.jupiter.api.Test;

/** Event 2001 is a late record of event 10's time. */
class LateRecordIndexTest {
  private static final int FORMAT = FormatChange.INDEXED_LATE_RECORDS.format();
  private static final long THEN_MS = Logs.event(0, 10).timeMs();

  @Test
  void aReaderOfAPeriodSkipsMostLaterEventsButNoLateRecordOfIt() {
    Release release = new Release("next", FORMAT);
    release.use(FORMAT);
    release.run(() -> assertThat(skippedOf4000().size()).isGreaterThan(3000));
  }

  @Test
  void norDoesItSkipOneWhereAnIndexIsOfAnEarlierFormat() {
    assertThat(skippedOf4000().contains(2001)).isFalse();
  }

  private static RangeSet skippedOf4000() {
    StoreRig rig = new StoreRig(1, 4096);
    rig.fill(1, 1, 2000);
    Event at = Logs.event(0, 2001);
    Event late = Objects.requireNonNull(LateRecord.holding(Logs.event(0, 10), at));
    rig.store().append(new EventBatch(0, List.of(late.stamped(2001, at.timeMs()))));
    rig.sync();
    assertThat(rig.store().eventsOutside(0, THEN_MS, THEN_MS + 1).contains(2001)).isFalse();

    rig.fill(1, 2002, 4000);
    RangeSet skipped = rig.store().eventsOutside(0, THEN_MS, THEN_MS + 1);
    assertThat(rig.files("index")).isNotEmpty();
    assertThat(List.of(10L, 2001L)).noneMatch(skipped::contains);
    return skipped;
  }
}
