package jigsaw.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateFieldsTest {
  @ParameterizedTest
  @ValueSource(strings = {"band", "kind", "site", "until", "record", "concerns", "still", "fields"})
  void aLateRecordHoldsAnActionAsItWouldHaveComeOnTime(String field) {
    String extra = "{\"" + field + "\":\"x\"}";
    for (Event onTime :
        List.of(
            new Event(0, 1000, EventType.EMIT, 5, 6, 200, "", "", extra),
            new Event(0, 1000, EventType.COLLECT, 5, 6, 0, "imagery", "mill", extra),
            new Event(0, 1000, EventType.OTHER, 5, 6, 0, "spray", "", extra))) {
      assertThat(LateRecord.holding(onTime, Event.position(9000, 7, 8)))
          .extracting(LateRecord::heldBy)
          .isEqualTo(onTime);
    }
  }
}
