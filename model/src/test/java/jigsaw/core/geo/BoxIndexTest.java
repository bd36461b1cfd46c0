package jigsaw.core.geo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BoxIndexTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void itFindsWhatASearchOfAllBoxesFindsWhileTheyChange() {
    Box[] boxes = new Box[70];
    Arrays.setAll(boxes, this::near);
    BoxIndex index = new BoxIndex(boxes.length, number -> boxes[number]);
    int found = 0;
    for (int round = 0; round < 2000; round++) {
      int moved = random.nextInt(boxes.length);
      boxes[moved] = near(random.nextInt(8) == 0 ? random.nextInt(boxes.length) : moved);
      index.forget(moved);
      Box target = near(random.nextInt(boxes.length));
      int from = random.nextInt(boxes.length);
      int to = random.nextInt(from, boxes.length + 1);

      int first =
          IntStream.range(from, to)
              .filter(i -> boxes[i].intersects(target))
              .findFirst()
              .orElse(BoxIndex.NONE);

      assertThat(index.next(from, to, target)).isEqualTo(first);
      found += first == BoxIndex.NONE ? 0 : 1;
    }
    assertThat(found).isBetween(200, 1800);
  }

  /** The numbers go once round the globe, so the first and the last meet at the antimeridian. */
  private Box near(int number) {
    return Box.around(0, Geo.FULL_TURN * ((number + random.nextDouble()) / 70 - 0.5), 500_000);
  }
}
