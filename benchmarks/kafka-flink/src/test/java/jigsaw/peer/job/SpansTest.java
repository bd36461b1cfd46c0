package jigsaw.peer.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpansTest {
  private static final int INSTANTS = 120;
  private static final int AGENTS = 5;

  @Test
  void findsTheSameInstantsAsCountingInAnyOrderOfArrival() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      int threshold = 1 + random.nextInt(AGENTS);
      List<BitSet> present = Stream.generate(BitSet::new).limit(AGENTS).toList();
      BitSet found = new BitSet();
      long[] spans = {};
      for (int i = 0; i < 40; i++) {
        int agent = random.nextInt(AGENTS);
        int from = random.nextInt(INSTANTS - 20);
        int to = from + random.nextInt(20);
        present.get(agent).set(from, to);
        PlacePiece piece = new PlacePiece(0, from, to, agent);
        spans = Spans.add(spans, piece);
        Spans.findOverlaps(spans, piece, threshold, (a, b) -> found.set((int) a, (int) b));
        BitSet expected = new BitSet();
        IntStream.range(0, INSTANTS)
            .filter(at -> present.stream().filter(one -> one.get(at)).count() >= threshold)
            .forEach(expected::set);
        assertThat(found).as("seed %d, piece %d", seed, i).isEqualTo(expected);
      }
    }
  }
}
