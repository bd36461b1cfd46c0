package jigsaw.summary.retention;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Disproof;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TruncatorTest {
  @ParameterizedTest
  @CsvSource({"0,'',false", "0,west,false", "30000,'',true", "0,far,true"})
  void aLatePieceStaysIfItMayCountAtAPlaceThatTheSliceLacks(int eastM, String site, boolean stays) {
    Mission west = new MissionSplit(Borderland.mission(), Borderland.REGIONS).slice("west");
    Event piece = Event.collect(Field.START_MS, Field.lat(0), Field.lon(eastM), "a", site);
    DigestChain chain = new DigestChain(west.windowMs(), new byte[DigestChain.BYTES]);
    List<Event> events = new ArrayList<>();
    Deque<Marker> markers = new ArrayDeque<>();
    for (int seq = 1; seq <= 20; seq++) {
      long atMs = west.startOf(west.firstWindow() + seq);
      Event at = Event.position(atMs, Field.lat(0), Field.lon(0));
      events.add(
          (seq == 5 ? Objects.requireNonNull(LateRecord.holding(piece, at)) : at)
              .stamped(seq, atMs));
      chain.add(events.getLast());
      markers.add(new Marker(0, west.windowOf(atMs), seq, chain.peek(), true, new byte[0]));
      chain.close();
    }
    AgedLog log =
        new AgedLog() {
          @Override
          public long agedThroughSeq() {
            return events.size();
          }

          @Override
          public @Nullable Marker nextAgedMarker() {
            return markers.poll();
          }

          @Override
          public @Nullable Event event(long seq) {
            return seq <= events.size() ? events.get((int) seq - 1) : null;
          }
        };
    Coverage sealed =
        new Coverage(
            0,
            west.endOf(markers.getLast().window()),
            0,
            20,
            null,
            new RangeSet(),
            0,
            0,
            0,
            null,
            0,
            0,
            Disproof.NONE);

    LogBase base =
        Objects.requireNonNull(Truncator.next(west, sealed, null, log, new NeededEvidence()));

    assertThat(base.expiredEvents().contains(8)).isTrue();
    assertThat(base.keptEvents().contains(5)).isEqualTo(stays);
  }
}
