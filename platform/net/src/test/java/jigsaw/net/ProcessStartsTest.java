package jigsaw.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import jigsaw.net.ProcessStarts.Start;
import org.junit.jupiter.api.Test;

class ProcessStartsTest {
  @Test
  void theEarliestProcessThatWasLookedAtPromptlyShowsAnUnsetClock() {
    assertThat(ProcessStarts.clockUnsetSinceMs(startsBeforeAndAfterASettingOf(0))).hasValue(2010);
  }

  @Test
  void afterASettingOnlyLaterProcessesDoThoughAnEarlierOneAgreesByChance() {
    for (long byMs : new long[] {-20_000, -500, 500, 20_000}) {
      assertThat(ProcessStarts.clockUnsetSinceMs(startsBeforeAndAfterASettingOf(byMs)))
          .hasValue(60_020 + byMs);
    }
  }

  @Test
  void processesThatWereAllLookedAtLateShowNothing() {
    assertThat(ProcessStarts.clockUnsetSinceMs(List.of(new Start(1000, 1500)))).isEmpty();
  }

  private static List<Start> startsBeforeAndAfterASettingOf(long byMs) {
    return List.of(
        new Start(1000 + byMs, 21_000),
        new Start(2000 + byMs, 2010),
        new Start(60_000 + byMs, 60_020 + byMs));
  }
}
