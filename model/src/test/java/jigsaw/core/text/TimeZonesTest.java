package jigsaw.core.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Set;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Period;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeZonesTest {
  /** The first three changed their clocks' rules in 2026. */
  @ParameterizedTest
  @CsvSource({
    "America/Vancouver,2027-01-10T03:00:00Z",
    "America/Edmonton,2027-01-10T02:00:00Z",
    "Africa/Casablanca,2027-01-09T20:00:00Z",
    "Pacific/Kiritimati,2027-01-09T06:00:00Z",
    "-18:00,2027-01-10T14:00:00Z",
    "GMT+1,2027-01-09T19:00:00Z"
  })
  void hoursGoByCurrentData(ZoneId zone, Instant begins) {
    LocalTime eight = LocalTime.of(20, 0);
    Period day =
        new Period(
            0, Mission.NO_END, new Period.Weekly(Set.of(DayOfWeek.SATURDAY), eight, eight, zone));
    for (long laterMs : new long[] {-1, 86_399_999}) {
      assertThat(day.next(begins.toEpochMilli() + laterMs).fromMs())
          .isEqualTo(begins.toEpochMilli());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Europe/London",
        "Europe/Dublin",
        "Australia/Lord_Howe",
        "America/Santiago",
        "Africa/Cairo"
      })
  void aPastYearIsAsTheRuntimeHasIt(ZoneId zone) {
    for (LocalDateTime at = LocalDateTime.of(2024, 1, 1, 0, 0);
        at.getYear() == 2024;
        at = at.plusMinutes(30)) {
      List<Long> moments = TimeZones.momentsOrLaterMs(at, zone);
      ZonedDateTime expected = at.atZone(zone);
      assertThat(moments.getFirst()).isEqualTo(1000 * expected.toEpochSecond());
      assertThat(moments.getLast())
          .isEqualTo(1000 * expected.withLaterOffsetAtOverlap().toEpochSecond());
    }
  }
}
