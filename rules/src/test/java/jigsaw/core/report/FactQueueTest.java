package jigsaw.core.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import jigsaw.rules.budget.SquadTotal;
import org.junit.jupiter.api.Test;

class FactQueueTest {
  @Test
  void itAgreesWithALinkedMapThroughBurstsAndDrains() {
    Random random = new Random(1);
    FactQueue queue = new FactQueue();
    Map<List<Long>, Fact> naive = new LinkedHashMap<>();
    for (int round = 0; round < 3000; round++) {
      for (int left = random.nextInt(round % 100 == 0 ? 2000 : 20); left > 0; left--) {
        Fact fact =
            new SquadTotal(
                random.nextInt(2), random.nextInt(8), 0, random.nextInt(50), random.nextInt(99), 0);
        queue.add(fact);
        naive.merge(
            List.of((long) fact.rule(), (long) fact.place(), fact.key()), fact, Fact::merge);
      }
      List<Fact> taken = new ArrayList<>();
      List<Fact> expected;
      if (random.nextBoolean()) {
        int most = random.nextInt(60);
        queue.drain(most, taken::add);
        expected = naive.values().stream().limit(most).toList();
      } else {
        HotPlaces places = new HotPlaces(Set.of(HotPlaces.key(1, random.nextInt(8))));
        queue.drain(places, taken::add);
        expected =
            naive.values().stream().filter(f -> places.contains(f.rule(), f.place())).toList();
      }
      naive.values().removeAll(expected);
      assertThat(taken).isEqualTo(expected);
      assertThat(queue.toList()).isEqualTo(List.copyOf(naive.values()));
      assertThat(queue.size()).isEqualTo(naive.size());
    }
  }
}
