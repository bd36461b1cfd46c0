package jigsaw.cli.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import jigsaw.client.folder.GivenRevocation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostRevocationsTest {
  private final GivenRevocation first = new GivenRevocation("a", 1000, "second key", 2000);
  private final GivenRevocation second = new GivenRevocation("a", 3000, "third key", 5000);
  private final LostRevocations lost = new LostRevocations(List.of(first, second));

  @Test
  void anOrderWithTheSameTimeOrKeyIsTheSame() {
    assertThat(lost.repeatedBy("a", 1000, false, null)).contains(first);
    assertThat(lost.repeatedBy("a", 9000, true, "third key")).contains(second);
  }

  @Test
  void aNewTheftIsNeverTakenForAnOldOne() {
    assertThat(lost.repeatedBy("a", 5000, false, null)).isEmpty();
    assertThat(lost.repeatedBy("a", 1000, false, "fourth key")).isEmpty();
    assertThat(lost.repeatedBy("b", 1000, true, null)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4000, false", "9000, true"})
  void oneThatCouldBeEitherIsRefusedWithBothTimes(long stolenMs, boolean relative) {
    assertThatThrownBy(() -> lost.repeatedBy("a", stolenMs, relative, null))
        .hasMessageContaining("again, use --stolen 1970-01-01T00:00:03Z")
        .hasMessageContaining("too, use --stolen 1970-01-01T00:00:05Z");
  }
}
