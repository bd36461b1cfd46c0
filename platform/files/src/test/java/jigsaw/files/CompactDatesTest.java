package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import jigsaw.files.text.Times;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactDatesTest {
  @Test
  void aTimeOfThisCenturyIsReadAsACountAndNeverAsItsDigits() {
    long firstMs = Times.parse("2002-01-01T00:00:00Z");
    for (long timeMs :
        new Random(1).longs(500, firstMs, Times.parse("2100-01-01T00:00:00Z")).toArray()) {
      assertThat(Times.parseRecent(Long.toString(timeMs)))
          .isEqualTo(Times.ofNumber(timeMs))
          .isEqualTo(timeMs);
      for (int length = 8; length <= 14; length += 2) {
        String digits = Times.format(timeMs).replaceAll("\\D", "").substring(0, length);
        assertThatThrownBy(() -> Times.parse(digits)).hasMessageContaining(digits);
        if (length >= 12) {
          assertThatThrownBy(() -> Times.ofNumber(Long.parseLong(digits)))
              .hasMessageContaining(digits);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1430", "270109", "09012027", "2701091430", "090120271430", "1799128800"})
  void anOrderTakesNoOtherShortNumberEither(String digits) {
    assertThatThrownBy(() -> Times.parseRecent(digits)).hasMessageContaining("is not a time");
  }
}
