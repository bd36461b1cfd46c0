package jigsaw.decide;

import static jigsaw.core.sample.Field.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RecoveredSpan;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.archive.MemoryArchive;
import jigsaw.decide.coverage.Ownership;
import jigsaw.summary.SquadFold;
import org.junit.jupiter.api.Test;

/** One replica and one shard through changes of the mission. Windows last 10 s. */
class AmendedMissionTest implements EventSource {
  private static final int JIGSAW = 0;
  private static final int RADIO = 1;
  private static final int CROWDING = 2;
  private static final int NEAR = 0;
  private static final int FAR = 1;
  private static final int ADDED = 2;

  private final ReportOutbox outbox = new ReportOutbox();
  private final List<List<Event>> logs = List.of(new ArrayList<>(), new ArrayList<>());
  private final List<Verdict> feed = new ArrayList<>();
  private final Mission first =
      Field.mission(Field.agent("a", 0), Field.agent("b", 0)).endingAt(Mission.NO_END);
  private Mission mission = first;
  private SquadFold fold = new SquadFold(new Rulebook(mission), 0, this, outbox);
  private final MemoryArchive archive = new MemoryArchive();
  private final Decider decider = new Decider(new Rulebook(mission), Ownership.ALL, archive);

  @Test
  void aRecoveryThatOvertakesTheLookbackClosuresItsDoubt() {
    deliver(
        record(
            0,
            Event.blind(
                START_MS + 8000, Field.lat(0), Field.lon(0), START_MS + 9000, Concerns.EMIT)));
    decider.accept(1, outbox.take(Integer.MAX_VALUE));
    follow(Amendment.apply(mission, withZones(40), START_MS + 10_000));
    Event later = Event.position(START_MS + 11_000, Field.lat(0), Field.lon(0));
    deliver(record(0, new RecoveredSpan(START_MS, START_MS + 9000, Concerns.EMIT).at(later)));
    decider.accept(1, outbox.take(Integer.MAX_VALUE));

    seal(1, 0, 1);
    fold.catchUp(Integer.MAX_VALUE);
    decide(2);

    assertThat(at(RADIO, NEAR, 1).answer()).isEqualTo(Answer.CLEAR);
    assertThat(at(RADIO, ADDED, 1).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void anAddedZoneCountsTheLateRecordsOfItsLookback() {
    Event emit = Event.emit(START_MS + 9000, Field.lat(0), Field.lon(0), 40);
    Event end = Event.position(START_MS + 9500, Field.lat(0), Field.lon(0));
    deliver(record(0, Objects.requireNonNull(LateRecord.holding(emit, end))));
    follow(Amendment.apply(mission, withZones(40, 41), START_MS + 10_000));
    seal(1, 0, 1);
    fold.catchUp(Integer.MAX_VALUE);
    decide(2);

    assertThat(at(RADIO, ADDED, 1).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(at(RADIO, ADDED + 1, 1).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void anAddedZoneIsNotClearBeforeItsPastIsFoldedAndCountsThatOnceAcrossARestart() {
    for (int i = 0; i < 3; i++) {
      deliver(record(0, Event.emit(START_MS + 9000 + i, Field.lat(0), Field.lon(0), 10)));
    }
    Event late = record(0, Event.emit(START_MS + 9500, Field.lat(0), Field.lon(0), 10));
    follow(Amendment.apply(mission, withZones(40, 41), START_MS + 10_000));
    deliver(late);
    seal(1, 0, 1);
    decide(2);
    assertThat(at(RADIO, NEAR, 1).answer()).isEqualTo(Answer.CLEAR);
    assertThat(decider.view().open(RADIO, ADDED, START_MS + 20_000).getFirst().missing())
        .extracting(Missing::cause)
        .containsExactly(Missing.Cause.FOLDING);

    while (fold.catchUp(1)) {
      follow(new Amendment(mission, List.of()));
    }
    decide(2);
    assertThat(at(RADIO, ADDED, 1).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(at(RADIO, ADDED + 1, 1).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void anAgentThatIsJammedWhileItsLimitsChangeBlocksWhatEitherSetAllows() {
    AgentSpec a = first.agents().getFirst();
    AgentSpec fast =
        new AgentSpec("a", "s", "r", a.start(), 300, a.kinds(), 50, 1000, a.area(), "");
    follow(
        Amendment.apply(
            mission, first.withAgents(List.of(fast, first.agents().get(1))), START_MS + 10_000));
    follow(Amendment.apply(mission, first, START_MS + 30_000));
    seal(3, 1);
    decide(4);
    assertThat(decider.view().settledThroughMs(CROWDING, FAR))
        .isLessThanOrEqualTo(START_MS + 20_000);

    deliver(record(0, Event.position(START_MS + 29_000, Field.lat(0), Field.lon(5000))));
    seal(3, 0);
    decide(4);
    assertThat(feed).noneMatch(verdict -> verdict.rule() == Verdict.LIMITS);
    deliver(record(0, Event.position(START_MS + 41_000, Field.lat(0), Field.lon(5000))));
    deliver(record(0, Event.position(START_MS + 42_000, Field.lat(0), Field.lon(5100))));
    decide(4);
    assertThat(feed.getLast().broke()).isEqualTo(Limit.SPEED);
  }

  @Test
  void aLostAgentCostsNoGrowingStateAndItsSpoolStillCompletesABudget() {
    Event unsent = record(0, Event.emit(START_MS + 1000, Field.lat(0), Field.lon(0), 60));
    deliver(record(1, Event.emit(START_MS + 1000, Field.lat(0), Field.lon(0), 60)), 1);
    follow(Amendment.end(mission, "a", START_MS + 20_000, true));
    int earlyBytes = 0;
    for (int window = 1; window <= 600; window++) {
      deliver(record(1, Event.emit(START_MS + window * 10_000L, Field.lat(0), Field.lon(0), 1)), 1);
      seal(window, 1);
      decide(window + 1);
      earlyBytes = window == 60 ? stateBytes() : earlyBytes;
    }
    assertThat(stateBytes()).isLessThan(earlyBytes + 100);
    assertThat(at(RADIO, NEAR, 0).evidence()).isEqualTo(Evidence.LOST);
    assertThat(at(RADIO, NEAR, 3).answer()).isEqualTo(Answer.CLEAR);
    assertThat(at(RADIO, FAR, 0).answer()).isEqualTo(Answer.CLEAR);

    deliver(unsent);
    seal(1, 0);
    fold.catchUp(Integer.MAX_VALUE);
    decide(601);
    assertThat(at(RADIO, NEAR, 0).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(at(RADIO, NEAR, 0).evidence()).isEqualTo(Evidence.COMPLETE);
    assertThat(at(RADIO, NEAR, 1).answer()).isEqualTo(Answer.CLEAR);
    assertThat(at(JIGSAW, NEAR, 2).answer()).isEqualTo(Answer.CLEAR);
  }

  @Test
  void agentsThatAreOffBlockNothingAndAreCountedInACellThatIsAddedMeanwhile() {
    for (int agent = 0; agent < 2; agent++) {
      deliver(
          record(agent, Event.off(START_MS, Field.lat(0), Field.lon(0), START_MS + 100_000)),
          agent);
    }
    seal(0, 0, 1);
    decide(2);
    List<RuleSpec> rules = new ArrayList<>(first.rules());
    rules.set(CROWDING, with(rules.get(CROWDING), 1));
    follow(Amendment.apply(mission, stating(rules), START_MS + 50_000));
    while (fold.mayBeBehind()) {
      fold.catchUp(100);
    }
    decide(11);
    assertThat(at(JIGSAW, NEAR, 9).answer()).isEqualTo(Answer.CLEAR);
    assertThat(at(JIGSAW, NEAR, 10).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(at(CROWDING, ADDED, 9).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(at(CROWDING, ADDED, 9).evidence()).isEqualTo(Evidence.LOST);

    seal(9, 0, 1);
    decide(11);
    assertThat(at(CROWDING, ADDED, 9).answer()).isEqualTo(Answer.VIOLATION);
  }

  @Test
  void aFenceHoldsItsWindowsAndNoChangeReachesBehindAnEarlierOne() {
    decider.fence(START_MS + 10_000);
    seal(2, 0, 1);
    decide(3);
    assertThat(decider.view().undecidedFromMs()).isEqualTo(START_MS + 10_000);
    decider.fence(Mission.NO_END);
    decide(3);
    assertThat(decider.view().undecidedFromMs()).isEqualTo(START_MS + 30_000);

    Mission amended = Amendment.apply(first, withZones(1), START_MS + 60_000).mission();
    assertThatThrownBy(() -> Amendment.apply(amended, first, START_MS + 50_000))
        .hasMessageContaining("an earlier change applies from");
  }

  @Override
  public EventBatch read(int agent, long fromSeq, long throughSeq) {
    return new EventBatch(
        agent, List.copyOf(logs.get(agent).subList((int) fromSeq - 1, (int) throughSeq)));
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    logs.get(agent).forEach(event -> batches.accept(new EventBatch(agent, List.of(event))));
  }

  private Mission withZones(long... budgets) {
    List<RuleSpec> rules = new ArrayList<>(first.rules());
    rules.set(RADIO, with(rules.get(RADIO), budgets));
    return stating(rules);
  }

  private static RuleSpec with(RuleSpec rule, long... limits) {
    List<PlaceSpec> places = new ArrayList<>(rule.places());
    for (long limit : limits) {
      places.add(new PlaceSpec("added-" + limit, Field.square(-20, -20, 40), limit));
    }
    return rule.withPlaces(places);
  }

  private Mission stating(List<RuleSpec> rules) {
    return new Mission(
        "m", 1, START_MS, Mission.NO_END, 10_000, 5, first.agents(), List.of(), rules);
  }

  private void follow(Amendment amendment) {
    ByteWriter state = saved();
    mission = MissionCodec.decode(MissionCodec.encode(amendment.mission()));
    fold = new SquadFold(new Rulebook(mission), 0, this, outbox);
    fold.restore(new ByteReader(state.toBytes()));
    decider.amend(new Rulebook(mission), Ownership.ALL);
    fold.reportAllCoverage();
  }

  private ByteWriter saved() {
    ByteWriter state = new ByteWriter();
    fold.write(state);
    decider.write(state);
    return state;
  }

  private int stateBytes() {
    return saved().size();
  }

  private Event record(int agent, Event event) {
    logs.get(agent).add(event.stamped(logs.get(agent).size() + 1, event.timeMs()));
    return logs.get(agent).getLast();
  }

  private void deliver(Event event) {
    deliver(event, 0);
  }

  private void deliver(Event event, int agent) {
    fold.fold(new EventBatch(agent, List.of(event)));
  }

  /** Each agent marks that window, counted from the start, with its whole log so far. */
  private void seal(int window, int... agents) {
    for (int agent : agents) {
      DigestChain chain = new DigestChain(mission.windowMs());
      logs.get(agent).forEach(chain::add);
      fold.fold(
          new Marker(
              agent,
              mission.firstWindow() + window,
              logs.get(agent).size(),
              chain.close(),
              true,
              new byte[Marker.SIGNATURE_BYTES]));
    }
  }

  /** Decides three seconds into that window. */
  private void decide(int window) {
    long nowMs = START_MS + window * 10_000L + 3000;
    decider.accept(1, outbox.take(Integer.MAX_VALUE));
    feed.addAll(decider.decide(nowMs));
    decider.eventRequests().forEach(eventRequest -> decider.accept(fold.respondTo(eventRequest)));
    feed.addAll(decider.decide(nowMs));
    fold.reportOverdue(nowMs);
  }

  private Verdict at(int rule, int place, int window) {
    long startMs = START_MS + window * 10_000L;
    return feed.stream()
        .filter(
            v ->
                v.rule() == rule
                    && v.place() == place
                    && v.fromMs() <= startMs
                    && startMs < v.toMs())
        .toList()
        .getLast();
  }
}
