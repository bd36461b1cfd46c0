package jigsaw.decide;

import static jigsaw.decide.ScriptedShard.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.Marker;
import jigsaw.core.report.Near;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Tolerance;
import jigsaw.summary.SquadFold;
import org.junit.jupiter.api.Test;

/** What a fold puts off is done by the time that it is needed. The agent hovers in a cell. */
class HeldWorkTest implements EventSource {
  private static final int EVENTS = 30;
  private static final long LAST_MS = at(0) + 100 * EVENTS;

  private final Mission mission =
      Field.mission(Field.agent("a", 0)).withTolerance(Tolerance.DEFAULT);
  private final Rulebook rulebook = new Rulebook(mission);
  private final List<Event> log =
      LongStream.rangeClosed(1, EVENTS)
          .mapToObj(
              seq -> Event.position(0, Field.lat(0), Field.lon(0)).stamped(seq, at(0) + 100 * seq))
          .toList();
  private final ReportOutbox outbox = new ReportOutbox();
  private SquadFold fold = new SquadFold(rulebook, 0, this, outbox);
  private int reads;

  @Test
  void whereItCouldHaveBeenComesBeforeItsCoverage() {
    foldInFrames(0, EVENTS);
    fold.reportAllCoverage();

    assertThat(nearThroughMs()).isEqualTo(LAST_MS + Tolerance.DEFAULT.clockMs());
  }

  @Test
  void andIsNotLeftOutOfASnapshot() {
    foldInFrames(0, EVENTS);
    fold.write(new ByteWriter());

    assertThat(nearThroughMs()).isEqualTo(LAST_MS + Tolerance.DEFAULT.clockMs());
  }

  @Test
  void aRestoredFoldTakesNewEventsBeforeItHashesTheOpenWindowAgain() {
    foldInFrames(0, 10);
    ByteWriter snapshot = new ByteWriter();
    fold.write(snapshot);
    fold = new SquadFold(rulebook, 0, this, outbox);
    fold.restore(new ByteReader(snapshot.toBytes()));

    foldInFrames(10, EVENTS);
    assertThat(reads).isZero();
    assertThat(fold.mayBeBehind()).isTrue();

    fold.catchUp(Integer.MAX_VALUE);
    DigestChain chain = new DigestChain(mission.windowMs());
    log.forEach(chain::add);
    fold.fold(new Marker(0, mission.firstWindow(), EVENTS, chain.close(), true, new byte[64]));
    assertThat(reads).isOne();
    assertThat(fold.coverage(0).sealedSeq()).isEqualTo(EVENTS);
  }

  private void foldInFrames(int from, int to) {
    for (int first = from; first < to; first += 10) {
      fold.fold(new EventBatch(0, log.subList(first, first + 10)));
    }
  }

  private long nearThroughMs() {
    return outbox.take(Integer.MAX_VALUE).facts().stream()
        .filter(fact -> fact instanceof Near)
        .mapToLong(fact -> fact.throughMs())
        .max()
        .orElseThrow();
  }

  @Override
  public EventBatch read(int agent, long fromSeq, long throughSeq) {
    reads++;
    return new EventBatch(agent, log.subList((int) fromSeq - 1, (int) throughSeq));
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    batches.accept(new EventBatch(agent, log));
  }
}
