package jigsaw.core.spec;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HoursTest {
  /**
   * London's clocks skip from 01:00 to 02:00 on 28 March 2027, and repeat that hour on 31 October.
   */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      SATURDAY, 22:00, 06:00, 2027-01-10T03:00:00Z, 2027-01-09T22:00:00Z, 2027-01-10T06:00:00Z
      SATURDAY, 22:00, 06:00, 2027-01-10T06:00:00Z, 2027-01-16T22:00:00Z, 2027-01-17T06:00:00Z
      SATURDAY, 08:00, 08:00, 2027-07-01T00:00:00Z, 2027-07-03T07:00:00Z, 2027-07-04T07:00:00Z
      SUNDAY,   01:30, 04:00, 2027-03-27T00:00:00Z, 2027-03-28T01:30:00Z, 2027-03-28T03:00:00Z
      SUNDAY,   01:30, 02:15, 2027-03-27T00:00:00Z, 2027-04-04T00:30:00Z, 2027-04-04T01:15:00Z
      SUNDAY,   01:15, 01:45, 2027-10-30T00:00:00Z, 2027-10-31T00:15:00Z, 2027-10-31T01:45:00Z
      """)
  void aWeeklyPeriodGoesByLocalTime(
      DayOfWeek day, LocalTime from, LocalTime to, Instant asked, Instant begins, Instant ends) {
    Period.Weekly weekly = new Period.Weekly(Set.of(day), from, to, ZoneId.of("Europe/London"));
    assertThat(new Hours(List.of(new Period(0, Mission.NO_END, weekly))).next(asked.toEpochMilli()))
        .isEqualTo(new Period.Occurrence(begins.toEpochMilli(), ends.toEpochMilli()));
  }
}
