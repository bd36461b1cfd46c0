package jigsaw.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HeightTest {
  @ParameterizedTest
  @ValueSource(strings = {"-999", "-9999", "-9999.9", "-32768", "65535", "99999", "3.4e38"})
  void aMarkForNoHeightIsNone(String mark) {
    assertThat(Height.in("{\"agl\":" + mark + ",\"amsl\":" + mark + "}")).isEqualTo(Height.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"agl,12.5,true", "agl,-9999,true", "amsl,65535,true", "speed,0,false"})
  void aRepeatedFixStaysOneWithAnImpossibleHeight(String field, String value, boolean repeated) {
    String extra = "{\"still\":true,\"" + field + "\":" + value + "}";

    assertThat(new Event(1, 1, EventType.POSITION, 1, 1, 0, "", "", extra).isRepeatedFix())
        .isEqualTo(repeated);
  }

  @ParameterizedTest
  @CsvSource({"-30,-430", "2,-4000", "35000,35000"})
  void anUnusualHeightIsKept(double aglM, double amslM) {
    Height height = Height.in("{\"agl\":" + aglM + ",\"amsl\":" + amslM + "}");

    assertThat(height.aglM()).isEqualTo(aglM);
    assertThat(height.amslM()).isEqualTo(amslM);
  }
}
