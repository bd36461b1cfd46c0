package jigsaw.core.rule;

import static java.util.Objects.requireNonNull;
import static jigsaw.core.sample.Field.START_MS;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.log.Event;
import jigsaw.core.log.LateRecord;
import jigsaw.core.sample.Field;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import org.junit.jupiter.api.Test;

/** Each place is a square of 20 m around the origin, and the events lie along its middle. */
class OwnExplanationTest {
  private static final int RADIO = 1;
  private static final int CROWDING = 2;

  private final Rulebook rulebook =
      new Rulebook(Field.mission(Field.agent("a", 0), Field.agent("b", -20)));
  private final List<List<Event>> logs = List.of(new ArrayList<>(), new ArrayList<>());

  @Test
  void anIncursionIsAsDeepAsItsDeepestFixThoughItsProofNamesOnlyTheFirst() {
    record(0, at(500, 0));
    record(1, at(1000, -9), at(2000, -5), at(3000, -2), at(4000, -20), at(11_000, 0));

    assertThat(measure(CROWDING, 0, new EventRange(0, 1, 1), new EventRange(1, 1, 1)).text())
        .isEqualTo(
            "its events put 2 agents inside, and 1 may be at once; b went 8.0 m inside the edge, the least deep of them");
  }

  @Test
  void aParkedAgentIsAsDeepAsWhereItCameToRest() {
    record(0, at(30_500, 0));
    record(1, at(1000, -9), at(2000, -4), at(45_000, -1));

    assertThat(measure(CROWDING, 3, new EventRange(0, 1, 1), new EventRange(1, 1, 3)).text())
        .contains("b went 6.0 m inside");
  }

  @Test
  void aLateFixCountsInItsOwnWindow() {
    record(0, at(500, 0));
    record(1, at(400, -20), requireNonNull(LateRecord.holding(at(600, -7), at(25_000, -20))));

    assertThat(measure(CROWDING, 0, new EventRange(0, 1, 1), new EventRange(1, 2, 2)).text())
        .contains("b went 3.0 m inside");
  }

  @Test
  void aBudgetIsMeasuredByItsFullestLookbackInsideTheZone() {
    record(0, emit(1000, 0, 70), emit(5000, 0, 60), emit(5500, 30, 900), emit(6000, 0, 50));

    assertThat(measure(RADIO, 0, new EventRange(0, 1, 4)))
        .isEqualTo(
            new Measure(
                130, 100, "its events add up to 130 within 5s, and the total must stay under 100"));
  }

  @Test
  void aBudgetsProofIsItsFullestLookback() {
    record(0, emit(1000, 0, 70), emit(5000, 0, 60), emit(6000, 0, 10), emit(12_000, 0, 90));
    record(1, emit(12_500, 0, 90));

    assertThat(proof(RADIO, 0, new EventRange(0, 1, 4), new EventRange(1, 1, 1)))
        .isEqualTo(
            new Explanation.Proof(
                List.of(new EventRange(0, 1, 2)), START_MS + 1000, START_MS + 6000));
    assertThat(proof(RADIO, 1, new EventRange(0, 1, 4), new EventRange(1, 1, 1)).events())
        .containsExactly(new EventRange(0, 4, 4), new EventRange(1, 1, 1));
  }

  @Test
  void anEventThatCannotBeReadStaysInTheProof() {
    record(0, emit(1000, 0, 70), emit(12_000, 0, 90));

    assertThat(proof(RADIO, 0, new EventRange(0, 1, 2), new EventRange(1, 1, 3)).events())
        .containsExactly(new EventRange(0, 1, 1), new EventRange(1, 1, 3));
  }

  @Test
  void aStayThatBeginsInALaterWindowIsLeftOut() {
    record(0, at(500, 0));
    record(1, at(1000, 0), at(2000, -20), at(11_000, 0));
    EventRange[] stays = {
      new EventRange(0, 1, 1), new EventRange(1, 1, 1), new EventRange(1, 3, 3)
    };

    assertThat(proof(CROWDING, 0, stays).events()).containsExactly(stays[0], stays[1]);
  }

  private Measure measure(int rule, int window, EventRange... events) {
    return explanationOf(rule).ofViolation(broken(rule, window, events), this::read).orElseThrow();
  }

  private Explanation.Proof proof(int rule, int window, EventRange... events) {
    return explanationOf(rule).proofOf(broken(rule, window, events), this::read);
  }

  private Explanation explanationOf(int rule) {
    return rulebook.rules().get(rule).explanation();
  }

  private static Verdict broken(int rule, int window, EventRange... events) {
    long fromMs = START_MS + 10_000L * window;
    return Verdict.violation(
        new Verdict.Subject(rule, 0, fromMs, fromMs + 10_000),
        Evidence.COMPLETE,
        List.of(events),
        List.of());
  }

  private void read(EventRange range, long fromMs, long toMs, Consumer<Event> events) {
    logs.get(range.agent()).stream()
        .filter(event -> range.first() <= event.seq() && event.seq() <= range.last())
        .filter(event -> fromMs <= event.timeMs() && event.timeMs() < toMs)
        .map(LateRecord::unwrapped)
        .forEach(events);
  }

  private void record(int agent, Event... events) {
    for (Event event : events) {
      logs.get(agent).add(event.stamped(logs.get(agent).size() + 1L, event.timeMs()));
    }
  }

  private static Event at(long ms, double eastM) {
    return Event.position(START_MS + ms, lat(0), lon(eastM));
  }

  private static Event emit(long ms, double eastM, long amount) {
    return Event.emit(START_MS + ms, lat(0), lon(eastM), amount);
  }
}
