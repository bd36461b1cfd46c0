package jigsaw.agent.spool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.RangeSet;
import org.junit.jupiter.api.Test;

class HeldEventsTest {
  @Test
  void anyRunOfWhatIsLeftReadsBackAsItWasAdded() {
    Random random = new Random(1);
    HeldEvents held = new HeldEvents();
    List<Event> log = new ArrayList<>(List.of(EventCodec.ORIGIN));
    for (int seq = 1; seq <= 1000; seq++) {
      Event event =
          (seq % 3 == 0
                  ? Event.collect(0, random.nextInt(9999), -5, "imagery", "mill")
                  : Event.emit(0, 7, random.nextInt(9999), seq % 5))
              .stamped(seq, 10L * seq);
      ByteWriter encoded = new ByteWriter();
      EventCodec.write(event, log.getLast(), encoded);
      held.add(event, encoded.array(), 0, encoded.size());
      log.add(event);
    }
    held.release(100, 300, RangeSet.of(100, 300));

    for (int i = 0; i < 300; i++) {
      int from = random.nextInt(301, 1001);
      int through = random.nextInt(from, 1001);
      EventBatch batch = held.read(0, from, through, i % 2 == 0 ? 600 : Long.MAX_VALUE);
      assertThat(batch.events()).isEqualTo(log.subList(from, (int) batch.lastSeq() + 1));
      assertThat(batch.lastSeq()).isBetween(i % 2 == 0 ? from : (long) through, (long) through);
    }
    assertThat(held.read(0, 1, 99, Long.MAX_VALUE).events()).isEqualTo(log.subList(1, 100));
    assertThat(held.chunks()).noneMatch(chunk -> chunk.firstSeq() >= 100 && chunk.lastSeq() <= 300);
    assertThat(held.firstSeqSince(5000)).isBetween(440L, 500L);
  }
}
