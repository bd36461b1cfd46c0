package jigsaw.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.junit.jupiter.api.Test;

/** Holds the shortcuts in numbers, ranges and batches to naive versions. */
class EncodingTest {
  private final Random random = new Random(1);

  @Test
  void aVarintTakesSevenBitsAByteAlsoAtTheEndOfItsInput() {
    for (int bits = 0; bits < 64; bits++) {
      for (long value : new long[] {(1L << bits) - 1, 1L << bits, -1L << bits}) {
        byte[] alone = new ByteWriter(0).varint(value).toBytes();
        assertThat(alone).hasSize(Math.ceilDiv(64 - Long.numberOfLeadingZeros(value | 1), 7));
        assertThat(new ByteReader(alone).varint()).isEqualTo(value);
        ByteReader in = new ByteReader(new ByteWriter().varint(value).u8(0xFF).toBytes());
        assertThat(in.varint()).isEqualTo(value);
        assertThat(in.remaining()).isOne();
      }
    }
  }

  @Test
  void aRangeSetAgreesWithABitSetAsItGrowsAndShrinksThroughOneRange() {
    RangeSet set = new RangeSet();
    BitSet naive = new BitSet();
    for (int step = 0; step < 5000; step++) {
      int first = random.nextInt(12);
      int last = random.nextInt(first, 12);
      boolean add = random.nextBoolean();
      naive.set(first, last + 1, add);
      if (add) {
        set.add(first, last);
      } else {
        set.remove(first, last);
      }
      set = random.nextInt(8) == 0 ? set.copy() : set;
      RangeSet rebuilt = new RangeSet();
      naive.stream().forEach(number -> rebuilt.add(number, number));
      for (int number = 0; number < 12; number++) {
        assertThat(set.contains(number)).isEqualTo(naive.get(number));
      }
      ByteWriter out = new ByteWriter();
      set.write(out);
      assertThat(RangeSet.read(new ByteReader(out.toBytes())))
          .isEqualTo(rebuilt)
          .hasSameHashCodeAs(set);
    }
  }

  @Test
  void columnsGiveBackTheirRowsAtEveryWidth() {
    EventColumns columns = new EventColumns();
    for (int bits = 0; bits < 64; bits++) {
      ByteWriter rows = new ByteWriter();
      Event previous = EventCodec.ORIGIN;
      int count = random.nextInt(1, 200);
      for (int left = count; left > 0; left--) {
        long number = random.nextLong() >> (63 - bits);
        Event event =
            switch (random.nextInt(3)) {
              case 0 -> Event.position(number, (int) number, 5);
              case 1 -> Event.emit(7, 1, (int) number, number & Long.MAX_VALUE);
              default -> Event.collect(7, 1, 5, "imagery", "site-" + random.nextInt(bits + 1));
            };
        EventCodec.write(event, previous, rows);
        previous = event;
      }
      ByteWriter packed = new ByteWriter();
      columns.clear();
      columns.add(new ByteReader(rows.toBytes()), count);
      columns.pack(packed);
      ByteReader unpacked = columns.unpack(new ByteReader(packed.toBytes()));
      assertThat(unpacked.raw(unpacked.remaining())).isEqualTo(rows.toBytes());
    }
  }

  @Test
  void aRunThatIsJoinedFromBatchesAndCutAgainHasTheirEvents() {
    List<Event> events = new ArrayList<>();
    for (int seq = 1; seq <= 20; seq++) {
      events.add(Event.emit(0, random.nextInt(99_999), 7, seq % 3).stamped(seq, seq * 50L));
    }
    EventBatch all = new EventBatch(0, events);
    for (int split = 1; split < 20; split++) {
      EventRun run = new EventRun();
      for (EventBatch batch : List.of(all.slice(1, split), all.slice(split + 1, 20))) {
        ByteWriter frame = new ByteWriter();
        batch.write(frame);
        ByteReader rows = new ByteReader(frame.toBytes());
        assertThat(rows.varint()).isEqualTo(batch.firstSeq());
        int count = rows.count();
        run.add(rows, 0, count);
      }
      assertThat(List.of(run.minTimeMs(), run.maxTimeMs())).containsExactly(50L, 1000L);
      for (int from = 1; from <= split; from++) {
        ByteReader rows = new ByteReader(run.rows().toBytes());
        assertThat(new EventRun().add(rows, from - 1, 20 - split).toBatch(0, from))
            .isEqualTo(all.slice(from, from + 19 - split));
      }
    }
  }
}
