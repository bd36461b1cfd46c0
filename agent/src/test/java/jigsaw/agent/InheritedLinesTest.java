package jigsaw.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import jigsaw.agent.clock.Boot;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.clock.SteadyClock;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.core.spec.Tolerance;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines that an agent of 0.4.0 left waiting for the cluster's time. */
class InheritedLinesTest {
  private static final long BOOT_MS = 1_800_000_000_000L;
  private static final long UPTIME_MS = 600_000;
  private static final long SLOW_BY_MS = 7000;

  private final List<Line> lines = new ArrayList<>();
  private long doubtedUntilMs;
  private long unsetSinceMs = BOOT_MS + 500;

  @Test
  void thoseOfThisBootAreDatedAndMakeNothingClear() {
    upgrade(60_000, 0, 0);

    assertThat(lines).singleElement().matches(Line::isDated);
    assertThat(lines.getFirst().timeMs()).isEqualTo(BOOT_MS + 60_000 + SLOW_BY_MS);
    assertThat(doubtedUntilMs).isEqualTo(BOOT_MS + UPTIME_MS + SLOW_BY_MS);
  }

  @ParameterizedTest
  @CsvSource({"-60000, 0, 0", "660000, 0, 0", "60000, 5000, 0", "60000, 0, 90000"})
  void othersAreDoubt(long sinceBootMs, long sleptMs, long loggedForMs) {
    upgrade(sinceBootMs, sleptMs, loggedForMs == 0 ? 0 : BOOT_MS + loggedForMs);

    assertThat(lines).singleElement().matches(line -> !line.isDated());
  }

  @ParameterizedTest
  @ValueSource(longs = {Boot.UNTOLD, BOOT_MS + 90_000})
  void oneFromBeforeTheClockWasSetIsNotMoved(long sinceMs) {
    long setByMs = 20_000;
    unsetSinceMs = sinceMs;
    upgrade(60_000 - setByMs, 0, 0);

    assertThat(lines)
        .allMatch(line -> !line.isDated() || line.timeMs() == BOOT_MS + 60_000 + SLOW_BY_MS);
  }

  private void take(List<Dating.Dated> read) {
    for (Dating.Dated next : read) {
      if (next instanceof Dating.Timed timed) {
        lines.add(timed.line());
      } else if (next instanceof Dating.Unvouched(long untilMs)) {
        doubtedUntilMs = untilMs;
      }
    }
  }

  private void upgrade(long sinceBootMs, long sleptMs, long floorMs) {
    long nowMs = BOOT_MS + UPTIME_MS;
    RobotClock clock =
        new RobotClock(
            new SteadyClock(
                () -> nowMs,
                () -> UPTIME_MS,
                () -> UPTIME_MS,
                new Boot(1, () -> sleptMs, false, () -> Boot.UNTOLD, unsetSinceMs, () -> 0)),
            Tolerance.DEFAULT);
    clock.sample(nowMs + SLOW_BY_MS, 0);
    ByteWriter waiting = new ByteWriter().choice(Line.Kind.EVENT).bool(true).text("main").varint(1);
    Event picture = Event.collect(BOOT_MS + sinceBootMs, LineRig.LAT, LineRig.LON, "imagery", "");
    EventCodec.write(picture, EventCodec.ORIGIN, waiting);
    int earlierBytes = waiting.bool(false).bool(false).size();
    Waiting.Started run = new Waiting.Started(nowMs, false, clock.origin());
    Inheritance inheritance = Inheritance.of(new ByteReader(waiting.toBytes()), run);
    waiting.raw(run.encode());
    Dating.Before before = new Dating.Before(false, 0, 0, Long.MAX_VALUE);
    Dating.Terms terms = Dating.Terms.of(clock, before, floorMs, nowMs, 0);
    Dating dating = new Dating(terms, earlierBytes, waiting.size());
    ByteReader pages = new ByteReader(waiting.toBytes());
    take(Dating.read(List.of(dating), inheritance, pages.raw(earlierBytes), 0));
    take(Dating.read(List.of(dating), inheritance, pages.raw(pages.remaining()), earlierBytes));
  }
}
