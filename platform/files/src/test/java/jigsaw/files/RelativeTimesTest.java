package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import jigsaw.files.text.Times;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelativeTimesTest {
  @ParameterizedTest
  @CsvSource({
    "now,7200000",
    "-1h,3600000",
    "NOW-90s,7110000",
    "+5m,7500000",
    "1970-01-01T00:00:01Z,1000",
    "42,42"
  })
  void aTimeMayCountFromTheClock(String text, long timeMs) {
    assertThat(Times.parse(text, () -> 7_200_000)).isEqualTo(timeMs);
  }

  @ParameterizedTest
  @CsvSource({"-5,a unit", "-3h,1970", "yesterday,not a time", "-1M,months"})
  void whatIsNoTimeIsRefusedWithTheCause(String text, String cause) {
    assertThatThrownBy(() -> Times.parse(text, () -> 7_200_000)).hasMessageContaining(cause);
  }
}
