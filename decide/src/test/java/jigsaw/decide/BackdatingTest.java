package jigsaw.decide;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.Marker;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.coverage.Ownership;
import jigsaw.summary.SquadFold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Geometry;

/** An agent writes a piece far behind its own marker, when that window's state is long dropped. */
class BackdatingTest implements EventSource {
  private static final int SITES = 0;
  private static final int ZONES = 1;
  private static final int CELLS = 2;
  private static final int HONEST = 0;
  private static final int OFFENDER = 1;
  private static final long WINDOW_MS = 10_000;
  private static final long LOOKBACK_MS = 20_000;
  private static final int LAT = Field.lat(0);
  private static final int INSIDE = Field.lon(5);
  private static final int OUTSIDE = Field.lon(-5);

  private final Rulebook rulebook = new Rulebook(mission());
  private final ReportOutbox outbox = new ReportOutbox();
  private final List<List<Event>> logs = List.of(new ArrayList<>(), new ArrayList<>());
  private final List<DigestChain> chains =
      List.of(new DigestChain(WINDOW_MS), new DigestChain(WINDOW_MS));
  private final List<SquadFold> folds =
      List.of(new SquadFold(rulebook, 0, this, outbox), new SquadFold(rulebook, 1, this, outbox));
  private final List<Verdict> feed = new ArrayList<>();
  private Decider decider = new Decider(rulebook, Ownership.ALL);
  private long nowMs = Field.START_MS;

  private static Mission mission() {
    Geometry square = Field.square(0, -50, 100);
    Fix start = new Fix(Field.START_MS, LAT, OUTSIDE);
    List<AgentSpec> agents =
        Stream.of("honest", "offender")
            .map(
                name ->
                    new AgentSpec(
                        name,
                        name,
                        "region",
                        start,
                        20,
                        List.of("x", "y"),
                        100,
                        AgentSpec.UNLIMITED,
                        AgentSpec.NO_AREA,
                        ""))
            .toList();
    List<RuleSpec> rules =
        List.of(
            rule("collection", new PlaceSpec("site", square, 0), LOOKBACK_MS, List.of("x", "y")),
            rule("budget", new PlaceSpec("zone", square, 100), LOOKBACK_MS, List.of()),
            rule("occupancy", new PlaceSpec("cell", square, 1), 0, List.of()));
    return new Mission(
        "test", 1, Field.START_MS, Mission.NO_END, WINDOW_MS, 30, agents, List.of(), rules);
  }

  private static RuleSpec rule(String type, PlaceSpec place, long withinMs, List<String> kinds) {
    return new RuleSpec(type, type, RuleSpec.Scope.REACH, List.of(place), withinMs, kinds);
  }

  /** The shard still has the sightings after the first delay, and must ask after the second. */
  @ParameterizedTest
  @ValueSource(longs = {100, 600})
  void aSightingContradictsTheClearsThatItCompletes(long seconds) {
    record(HONEST, 12, Event.collect(0, LAT, OUTSIDE, "x", "site"));
    runUntil(seconds);

    record(OFFENDER, 25, Event.collect(0, LAT, OUTSIDE, "y", "site"));
    runUntil(seconds + 10);

    assertContradicts(SITES, 20, 40, new EventRange(HONEST, 1, 1), new EventRange(OFFENDER, 1, 1));
  }

  @Test
  void anEmissionIsAddedToWhatItsOwnSquadHasForgotten() {
    record(HONEST, 12, Event.emit(0, LAT, INSIDE, 40));
    record(HONEST, 13, Event.position(0, LAT, OUTSIDE));
    record(OFFENDER, 25, Event.emit(0, LAT, INSIDE, 30));
    record(OFFENDER, 26, Event.position(0, LAT, OUTSIDE));
    runUntil(590);
    record(OFFENDER, 591, Event.emit(0, LAT, INSIDE, 1));
    runUntil(610);

    record(OFFENDER, 25, Event.emit(0, LAT, INSIDE, 30));
    runUntil(620);

    assertContradicts(ZONES, 20, 40, new EventRange(HONEST, 1, 1), new EventRange(OFFENDER, 1, 4));
  }

  @Test
  void aVisitMeetsAnAgentThatWasParkedThereWithoutAnEvent() {
    record(HONEST, 2, Event.position(0, LAT, INSIDE));
    runUntil(200);
    record(HONEST, 201, Event.position(0, LAT, OUTSIDE));
    runUntil(600);

    record(OFFENDER, 105, Event.position(0, LAT, INSIDE));
    record(OFFENDER, 106, Event.position(0, LAT, OUTSIDE));
    runUntil(610);

    assertContradicts(
        CELLS, 100, 110, new EventRange(HONEST, 1, 2), new EventRange(OFFENDER, 1, 2));
  }

  @Test
  void aPieceThatBreaksNothingOrJoinsAViolationMarksNothing() {
    record(HONEST, 12, Event.emit(0, LAT, INSIDE, 100));
    record(HONEST, 13, Event.position(0, LAT, OUTSIDE));
    runUntil(600);

    record(OFFENDER, 15, Event.emit(0, LAT, INSIDE, 99));
    record(OFFENDER, 16, Event.position(0, LAT, OUTSIDE));
    record(OFFENDER, 300, Event.emit(0, LAT, INSIDE, 99));
    runUntil(700);

    assertThat(feed).anyMatch(v -> v.rule() == Verdict.LIMITS).noneMatch(Verdict::contradicted);
    assertThat(decider.eventRequests()).isEmpty();
  }

  @Test
  void aWindowWithLostEvidenceBecomesAViolation() {
    record(HONEST, 12, Event.emit(0, 0, 0, 1));
    record(HONEST, 13, Event.position(0, LAT, OUTSIDE));
    runUntil(600);

    record(OFFENDER, 15, Event.emit(0, LAT, INSIDE, 100));
    runUntil(610);

    assertThat(feed)
        .filteredOn(v -> v.rule() == ZONES && v.fromMs() == Field.START_MS + 10_000)
        .extracting(Verdict::answer)
        .startsWith(Answer.UNKNOWN)
        .endsWith(Answer.VIOLATION);
  }

  @Test
  void aFloodOfLostFixesCostsFewDoubtsAndNoClearIsGiven() {
    for (int event = 0; event < 10_000; event++) {
      record(OFFENDER, 5, Event.emit(0, 0, 0, 1));
    }
    assertThat(outbox.peek().doubts()).hasSizeLessThan(110);

    record(OFFENDER, 35, Event.emit(0, 0, 0, 1));
    runUntil(60);

    assertThat(feed)
        .filteredOn(v -> v.rule() == ZONES)
        .isNotEmpty()
        .noneMatch(v -> v.answer() == Answer.CLEAR);
  }

  private void assertContradicts(int rule, long fromS, long toS, EventRange... events) {
    Verdict.Subject clear =
        new Verdict.Subject(rule, 0, Field.START_MS + fromS * 1000, Field.START_MS + toS * 1000);
    assertThat(feed).filteredOn(Verdict::contradicted).containsOnly(Verdict.clear(clear, true));
    assertThat(feed)
        .filteredOn(verdict -> verdict.contradicts().contains(clear))
        .singleElement()
        .satisfies(
            blame -> {
              assertThat(blame.place()).isEqualTo(OFFENDER);
              assertThat(blame.events()).containsExactly(events);
            });
  }

  private void record(int agent, long second, Event event) {
    Event numbered = event.stamped(logs.get(agent).size() + 1L, Field.START_MS + second * 1000);
    logs.get(agent).add(numbered);
    chains.get(agent).add(numbered);
    folds.get(agent).fold(new EventBatch(agent, List.of(numbered)));
  }

  private void runUntil(long second) {
    while (nowMs < Field.START_MS + second * 1000) {
      nowMs += WINDOW_MS;
      for (int agent = 0; agent < folds.size(); agent++) {
        markIfUpToDate(agent);
        folds.get(agent).reportOverdue(nowMs);
      }
      decide();
      for (List<EventRequest> open = decider.eventRequests();
          !open.isEmpty();
          open = decider.eventRequests()) {
        for (EventRequest eventRequest : open) {
          eventRequest
              .squads()
              .forEach(squad -> decider.accept(folds.get(squad).respondTo(eventRequest)));
        }
        decide();
      }
    }
  }

  private void markIfUpToDate(int agent) {
    List<Event> log = logs.get(agent);
    if (log.isEmpty() || log.getLast().timeMs() < nowMs) {
      byte[] digest = chains.get(agent).close();
      long window = nowMs / WINDOW_MS - 1;
      folds
          .get(agent)
          .fold(
              new Marker(
                  agent, window, log.size(), digest, true, new byte[Marker.SIGNATURE_BYTES]));
    }
  }

  /** Every step goes through a snapshot. */
  private void decide() {
    decider.accept(0, outbox.take(Integer.MAX_VALUE));
    feed.addAll(decider.decide(nowMs));
    ByteWriter snapshot = new ByteWriter();
    decider.write(snapshot);
    decider = new Decider(rulebook, Ownership.ALL);
    decider.restore(new ByteReader(snapshot.toBytes()));
  }

  @Override
  public EventBatch read(int agent, long fromSeq, long throughSeq) {
    return new EventBatch(agent, List.of(logs.get(agent).get((int) fromSeq - 1)));
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    logs.get(agent).forEach(event -> batches.accept(new EventBatch(agent, List.of(event))));
  }
}
