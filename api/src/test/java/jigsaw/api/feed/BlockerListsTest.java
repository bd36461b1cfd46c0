package jigsaw.api.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

class BlockerListsTest {
  private static final long SINCE_MS = 1_800_000_000_000L;
  private final Random random = new Random(1);

  @Test
  void aWindowsStartTakesUnderThreeBytesForEachAgent() {
    List<Missing> fleet = fleet(0);
    List<Verdict> records =
        IntStream.range(0, 50)
            .mapToObj(i -> unknown(i, fleet.subList(100 * i, 100 * i + 1000)))
            .toList();

    assertThat(packedAndRead(records)).isLessThan(3 * fleet.size());
  }

  @Test
  void listsOfAnyLengthAndOrderReadBack() {
    List<Missing> fleet = fleet(0.3);
    List<Verdict> records = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      List<Missing> list = new ArrayList<>();
      random
          .ints(random.nextInt(1, 5), 0, 5980)
          .forEach(at -> list.addAll(fleet.subList(at, at + random.nextInt(1, 20))));
      records.add(unknown(random.nextInt(100), list));
    }

    packedAndRead(records);
  }

  private List<Missing> fleet(double oddShare) {
    return IntStream.range(0, 6000)
        .mapToObj(
            agent ->
                random.nextDouble() < oddShare
                    ? new Missing(
                        agent,
                        7,
                        9,
                        SINCE_MS,
                        Missing.Cause.BLIND,
                        random.nextInt(2) * SINCE_MS,
                        random.nextBoolean())
                    : new Missing(
                        agent,
                        90_000 + random.nextInt(30),
                        Missing.OPEN,
                        SINCE_MS,
                        Missing.Cause.SILENT))
        .toList();
  }

  private static Verdict unknown(int place, List<Missing> blockers) {
    return Verdict.unknown(
        new Verdict.Subject(0, place, SINCE_MS, SINCE_MS + 10_000),
        Evidence.INCOMPLETE,
        blockers,
        false);
  }

  private static int packedAndRead(List<Verdict> records) {
    ByteWriter out = new ByteWriter();
    RecordCodec.write(records, out);
    assertThat(RecordCodec.read(new ByteReader(out.toBytes()))).isEqualTo(records);
    return out.size();
  }
}
