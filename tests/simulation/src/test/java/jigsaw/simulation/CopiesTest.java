package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.sample.Field;
import org.junit.jupiter.api.Test;

class CopiesTest {
  private final Copies copies = new Copies(Field.mission(Field.agent("a", 0)), 3);

  @Test
  void onlyABaseWhoseMarkerIsOnTwoMachinesReplacesAnEarlierMarker() {
    Copies.Item earlier = Copies.Item.marker(0, 4);
    copies.synced(Copies.Item.marker(0, 5), 0, 10);
    copies.synced(Copies.Item.marker(0, 5), 1, 20);
    assertThat(copies.isReplaced(earlier, 20)).isFalse();

    copies.stored(LogBase.bare(new Marker(0, 5, 9, new byte[32], true, new byte[0])));

    assertThat(copies.isReplaced(earlier, 19)).isFalse();
    assertThat(copies.isReplaced(earlier, 20)).isTrue();
    assertThat(copies.isReplaced(Copies.Item.marker(0, 6), 20)).isFalse();
    assertThat(copies.isReplaced(Copies.Item.marker(1, 4), 20)).isFalse();
    assertThat(copies.isReplaced(Copies.Item.event(0, 4), 20)).isFalse();
  }
}
