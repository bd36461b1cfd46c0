package jigsaw.decide;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Disproof;
import jigsaw.core.report.Outline;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.rules.budget.SquadTotal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What keeps a shard's work from growing with the fleet: outlines, and a bound on hints. */
class LargeFleetTest {
  private static final long WINDOW_MS = 10_000;
  private static final long BUDGET = 100_000;
  private static final double FAR_M = 5000;
  private static final long HOUR_MS = 3_600_000;

  private Rulebook rulebook = fleetOf(2);
  private Decider decider = new Decider(rulebook, (_, _) -> true);

  /** One squad, which starts in the first zone and flies at 20 m/s. */
  private static Rulebook fleetOf(int size) {
    return fleetOf(size, 1);
  }

  private static Rulebook fleetOf(int size, int zones) {
    Fix start = new Fix(Field.START_MS, Field.lat(0), Field.lon(0));
    List<AgentSpec> agents =
        IntStream.range(0, size)
            .mapToObj(
                i ->
                    new AgentSpec(
                        "a" + i,
                        "squad",
                        "region",
                        start,
                        20,
                        List.of(),
                        0,
                        AgentSpec.UNLIMITED,
                        AgentSpec.NO_AREA,
                        ""))
            .toList();
    List<PlaceSpec> places =
        IntStream.range(0, zones)
            .mapToObj(
                i ->
                    new PlaceSpec(
                        "zone " + i, Field.square(i % 128 * 200, i / 128 * 200 - 50, 100), BUDGET))
            .toList();
    RuleSpec rule =
        new RuleSpec("budget", "budget", RuleSpec.Scope.REACH, places, 60_000, List.of());
    return new Rulebook(
        new Mission(
            "test",
            1,
            Field.START_MS,
            Mission.NO_END,
            WINDOW_MS,
            30,
            agents,
            List.of(),
            List.of(rule)));
  }

  private static Coverage sealedFarAway(int agent) {
    long endMs = Field.START_MS + HOUR_MS;
    Fix anchor = new Fix(endMs, Field.lat(0), Field.lon(FAR_M + 100 * agent));
    return new Coverage(
        agent, endMs, 0, 1, anchor, new RangeSet(), 0, 0, 0, null, 0, 0, Disproof.NONE);
  }

  private void send(List<Coverage> entries, List<Outline> outlines) {
    ByteWriter wire = new ByteWriter();
    new Report(List.of(), List.of(), List.of(), entries, outlines).write(wire);
    decider.accept(1, Report.read(rulebook, new ByteReader(wire.toBytes())));
  }

  private void sendOutline() {
    send(
        List.of(),
        List.of(Outline.of(rulebook.mission(), 0, List.of(sealedFarAway(0), sealedFarAway(1)))));
  }

  private long settledAt(long afterMs) {
    decider.decide(Field.START_MS + afterMs);
    return decider.view().settledThroughMs(0, 0) - Field.START_MS;
  }

  @Test
  void anOutlineSettlesAsMuchAsTheAgentsOwnEntriesAlsoAfterASnapshot() {
    send(List.of(sealedFarAway(0), sealedFarAway(1)), List.of());
    long byEntries = settledAt(2 * HOUR_MS);
    assertThat(byEntries).isEqualTo(HOUR_MS + 240_000);

    decider = new Decider(rulebook, (_, _) -> true);
    sendOutline();
    ByteWriter snapshot = new ByteWriter();
    decider.write(snapshot);
    decider = new Decider(rulebook, (_, _) -> true);
    decider.restore(new ByteReader(snapshot.toBytes()));
    assertThat(settledAt(2 * HOUR_MS)).isEqualTo(byEntries);
  }

  @Test
  void theShardAsksForEntriesBeforeTheOutlineRunsOut() {
    sendOutline();
    settledAt(HOUR_MS + 100_000);
    assertThat(decider.hints().nearSquads().isEmpty()).isTrue();
    assertThat(decider.view().open(0, 0)).singleElement().matches(open -> open.missing().isEmpty());

    assertThat(settledAt(HOUR_MS + 220_000)).isEqualTo(HOUR_MS + 220_000);
    assertThat(decider.hints().nearSquads().contains(0)).isTrue();
  }

  @Test
  void anOutlineExemptionsAllButAnAgentThatHasStrayed() {
    send(List.of(sealedFarAway(1).strayedAt(2)), List.of());
    sendOutline();
    assertThat(settledAt(HOUR_MS + 50_000)).isEqualTo(HOUR_MS);
    assertThat(decider.view().open(0, 0).getLast().missing())
        .extracting(Missing::agent)
        .containsExactly(1);
    assertThat(decider.hints().nearSquads().contains(0)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "1001, false"})
  void aZoneNearItsBudgetIsHotOnlyIfFewEnoughAgentsWouldHurry(int agents, boolean hot) {
    decider = new Decider(fleetOf(agents), (_, _) -> true);
    emit(5000, BUDGET - 1);
    settledAt(5000);
    assertThat(decider.hints().hotPlaces().contains(0, 0)).isEqualTo(hot);
  }

  /** A large emission came with a total that lacked a second of its squad's small ones. */
  @ParameterizedTest
  @CsvSource({"7, true", "6, false"})
  void aZoneIsHotWithinThreeSecondsOfItsBudget(int tenthsUsed, boolean hot) {
    decider = new Decider(fleetOf(10), (_, _) -> true);
    for (int second = 1; second <= tenthsUsed; second++) {
      emit(second * 1000L, BUDGET / 10);
    }
    settledAt(tenthsUsed * 1000L);
    assertThat(decider.hints().hotPlaces().contains(0, 0)).isEqualTo(hot);
  }

  @Test
  void aBrokenZoneIsNotHotForTheSakeOfAWindowThatIsLongOver() {
    emit(16_000, BUDGET);
    assertThat(settledAt(16_000)).isZero();
    assertThat(decider.hints().hotPlaces().isEmpty()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"16, 720", "40, 206", "6000, 3"})
  void amongManyPlacesALongListOfSilentBlockersIsRepeatedLessAndLessOften(
      int agents, int expectedRecords) {
    decideOneOf(16_000, agents);
    List<Verdict> feed = new ArrayList<>();
    for (long ms = WINDOW_MS; ms <= 2 * HOUR_MS; ms += WINDOW_MS) {
      feed.addAll(decider.decide(Field.START_MS + ms + 2000));
    }

    assertThat(feed).hasSize(expectedRecords).allMatch(record -> record.missing().size() == agents);
    for (int i = 1; i < feed.size(); i++) {
      assertThat(feed.get(i).fromMs()).isEqualTo(feed.get(i - 1).toMs());
    }
  }

  @Test
  void aSealEndsThatPauseOnceTheListHasBeenPaidFor() {
    decideOneOf(3440, 6000);
    for (long ms = WINDOW_MS; ms <= 2 * HOUR_MS; ms += WINDOW_MS) {
      decider.decide(Field.START_MS + ms + 2000);
    }

    send(List.of(sealedFarAway(5999)), List.of());

    assertThat(decider.decide(Field.START_MS + 2 * HOUR_MS + WINDOW_MS + 2000))
        .singleElement()
        .matches(record -> record.missing().size() == 5999);
    send(List.of(sealedFarAway(5998)), List.of());
    assertThat(decider.decide(Field.START_MS + 2 * HOUR_MS + 2 * WINDOW_MS + 2000)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 40", "1, 600", "3440, 75"})
  void everyOpenWindowIsInTheFeedTwoSecondsAfterItsEnd(int places, int agents) {
    decideOneOf(places, agents);
    for (long endMs = Field.START_MS + WINDOW_MS;
        endMs <= Field.START_MS + HOUR_MS;
        endMs += WINDOW_MS) {
      assertThat(decider.decide(endMs + 2000)).map(Verdict::toMs).contains(endMs);
    }
  }

  private void decideOneOf(int places, int agents) {
    rulebook = fleetOf(agents, places);
    decider = new Decider(rulebook, (_, place) -> place == 0);
  }

  private void emit(long afterMs, long amount) {
    decider.accept(
        1,
        Report.of(List.of(new SquadTotal(0, 0, 0, (Field.START_MS + afterMs) / 1000, amount, 0))));
  }
}
