package jigsaw.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import jigsaw.files.text.Durations;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DurationsTest {
  @ParameterizedTest
  @ValueSource(strings = {"1M", "6 M", "1M15d", "1H30M"})
  void aCapitalMMayMeanMonthsAndIsRefused(String text) {
    assertThatThrownBy(() -> Durations.parse(text)).hasMessageContainingAll(text, "months", "30d");
  }

  @ParameterizedTest
  @CsvSource({"1m,60000", "1MIN,60000", "250MS,250", "1H30m,5400000", "2D,172800000"})
  void otherUnitsAreReadInEitherCase(String text, long lengthMs) {
    assertThat(Durations.parse(text)).isEqualTo(lengthMs);
  }
}
