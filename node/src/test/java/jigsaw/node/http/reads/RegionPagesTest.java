package jigsaw.node.http.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RegionPagesTest {
  @Test
  void theRegionsCutsMakeUpThePageOfTheWholeList() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 500; round++) {
      SortedMap<String, List<Long>> counts = new TreeMap<>();
      for (String region : List.of("a", "b", "c")) {
        counts.put(region, random.longs(3, 0, 6).boxed().toList());
      }
      Paging page = new Paging(random.nextInt(30), random.nextInt(1, 15));
      Map<String, Paging> cuts = RegionPages.cut(counts, page);
      List<String> all = new ArrayList<>();
      List<String> given = new ArrayList<>();
      counts.forEach(
          (region, own) -> {
            Paging cut = Objects.requireNonNull(cuts.get(region));
            rowsOf(region, own).forEach(all::add);
            rowsOf(region, own).skip(cut.offset()).limit(cut.limit()).forEach(given::add);
          });
      assertThat(given)
          .containsExactlyInAnyOrderElementsOf(
              all.stream().sorted().skip(page.offset()).limit(page.limit()).toList());
    }
  }

  private static Stream<String> rowsOf(String region, List<Long> counts) {
    return IntStream.range(0, counts.size())
        .boxed()
        .flatMap(
            kind -> LongStream.range(0, counts.get(kind)).mapToObj(row -> kind + region + row));
  }
}
