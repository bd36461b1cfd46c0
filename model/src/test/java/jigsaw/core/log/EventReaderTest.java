package jigsaw.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import org.junit.jupiter.api.Test;

/** Reading in place, against building every event. */
class EventReaderTest {
  private static final List<String> LABELS = List.of("", "status", "emit", "emir", "café");

  private final Random random = new Random(1);
  private final EventReader reader = new EventReader();

  @Test
  void itTakesAndRefusesTheSameBytesAsTheCodec() {
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = damaged(random);
      Object expected = outcome(() -> built(bytes));
      assertThat(outcome(() -> walked(bytes))).as("round %d", round).isEqualTo(expected);
      refused += expected instanceof String ? 1 : 0;
    }
    assertThat(refused).isBetween(4000, 16_000);
  }

  @Test
  void itKnowsWhichEventsAreWrittenAsTheCodecWould() {
    int unusual = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = damaged(random);
      if (outcome(() -> built(bytes)) instanceof String) {
        continue;
      }
      Event previous = EventCodec.ORIGIN;
      // With room behind them, the last events are read by the word too.
      reader.open(Arrays.copyOf(bytes, bytes.length + 16), 0, bytes.length);
      for (int start = reader.position(); reader.next(); start = reader.position()) {
        ByteWriter usual = new ByteWriter();
        EventCodec.write(reader.toEvent(), previous, usual);
        boolean same =
            Arrays.equals(usual.toBytes(), Arrays.copyOfRange(bytes, start, reader.position()));
        assertThat(reader.isCanonical()).as("round %d", round).isEqualTo(same);
        unusual += same ? 0 : 1;
        previous = reader.toEvent();
      }
    }
    assertThat(unusual).isGreaterThan(200);
  }

  /** A short batch of all kinds of event, with up to two bytes changed. */
  static byte[] damaged(Random random) {
    List<Event> events = new ArrayList<>();
    for (int seq = 1; seq <= 4; seq++) {
      events.add(
          new Event(
              seq,
              seq * 70L,
              EventType.values()[random.nextInt(EventType.values().length)],
              899_999_000 + random.nextInt(1000),
              random.nextInt(1000),
              random.nextInt(3) * 100L,
              LABELS.get(random.nextInt(LABELS.size())),
              random.nextInt(3) == 0 ? "s" : "",
              random.nextInt(100) == 0 ? "é".repeat(4085 + random.nextInt(20)) : ""));
    }
    ByteWriter out = new ByteWriter();
    new EventBatch(0, events).write(out);
    byte[] bytes = out.toBytes();
    for (int left = random.nextInt(3); left > 0; left--) {
      bytes[random.nextInt(bytes.length)] = (byte) (random.nextBoolean() ? 0 : random.nextInt());
    }
    return bytes;
  }

  private static List<Event> built(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long firstSeq = in.varint();
    int count = in.count();
    if (firstSeq < 1 || firstSeq > 1L << 56 || count == 0) {
      throw new MalformedException("a batch of " + count + " events starts at number " + firstSeq);
    }
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      events.add(EventCodec.read(firstSeq + i, i == 0 ? EventCodec.ORIGIN : events.getLast(), in));
    }
    return events;
  }

  private List<Event> walked(byte[] bytes) {
    List<Event> events = new ArrayList<>();
    for (reader.open(bytes, 0, bytes.length); reader.next(); ) {
      events.add(reader.toEvent());
    }
    return events;
  }

  private static Object outcome(Supplier<List<Event>> read) {
    try {
      return read.get();
    } catch (MalformedException refusal) {
      return refusal.toString();
    }
  }
}
