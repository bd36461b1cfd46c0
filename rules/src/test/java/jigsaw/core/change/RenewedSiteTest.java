package jigsaw.core.change;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Borderland;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import org.junit.jupiter.api.Test;

class RenewedSiteTest {
  private final Mission renewed =
      Amendment.renew(
              Borderland.mission(),
              List.of(BitSet.valueOf(new long[] {1})),
              Field.START_MS + 60_000)
          .mission();

  @Test
  void aCollectThatNamedItBeforeCountsForBothWithoutAFix() {
    assertThat(sitesOfCollectAt(30_000)).containsExactly(0, 4);
    assertThat(sitesOfCollectAt(60_000)).containsExactly(4);
  }

  private int[] sitesOfCollectAt(long ms) {
    String kind = renewed.rules().getFirst().kinds().getFirst();
    Event collect = new Event(1, Field.START_MS + ms, EventType.COLLECT, 0, 0, 0, kind, "west", "");
    return new Rulebook(renewed).rules().getFirst().filter().placesOf(0, collect);
  }
}
