package jigsaw.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.verdict.EventRange;
import jigsaw.summary.SquadFold;
import org.junit.jupiter.api.Test;

class RestoredFoldTest {
  private static final EventSource NO_DISK =
      new EventSource() {
        @Override
        public EventBatch read(int agent, long fromSeq, long throughSeq) {
          throw new AssertionError("it read the disk");
        }

        @Override
        public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
          throw new AssertionError("it scanned the disk");
        }
      };

  @Test
  void anEventRequestAfterARestartIsAnsweredFromMemory() {
    TestCluster cluster = new TestCluster(1);
    SquadFold before = new SquadFold(cluster.rulebook, 0, NO_DISK, new ReportOutbox());
    before.fold(new EventBatch(0, List.of(cluster.emit(1, 30), cluster.emit(2, 30))));
    before.fold(cluster.emission(1, 1, 40));
    ByteWriter checkpoint = new ByteWriter();
    before.write(checkpoint);

    SquadFold after = new SquadFold(cluster.rulebook, 0, NO_DISK, new ReportOutbox());
    after.restore(new ByteReader(checkpoint.toBytes()));
    long window = cluster.rulebook.mission().firstWindow();
    long toMs = cluster.rulebook.mission().endOf(window);
    EventResponse eventResponse =
        after.respondTo(new EventRequest(0, 0, window, toMs - 60_000, toMs, List.of(0)));

    assertThat(eventResponse.amount()).isEqualTo(100);
    assertThat(eventResponse.events())
        .containsExactly(new EventRange(0, 1, 2), new EventRange(1, 1, 1));
  }
}
