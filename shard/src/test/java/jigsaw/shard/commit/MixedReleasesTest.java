package jigsaw.shard.commit;

import static jigsaw.core.sample.Field.START_MS;
import static jigsaw.core.sample.Field.lat;
import static jigsaw.core.sample.Field.lon;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.api.feed.FeedBlock;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.change.KeyTheft;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.Marker;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.TaskScope;
import jigsaw.host.Disk;
import jigsaw.host.sim.World;
import jigsaw.shard.ledger.Ledger;
import jigsaw.shard.state.ConfigEntry;
import jigsaw.shard.state.Decision;
import jigsaw.shard.state.Entry;
import jigsaw.shard.state.Pace;
import jigsaw.shard.state.ShardConfig;
import jigsaw.shard.state.ShardHead;
import jigsaw.shard.state.ShardState;
import jigsaw.shard.state.Source;
import jigsaw.shard.state.StateCopy;
import jigsaw.summary.SquadFold;
import jigsaw.wire.Placement;
import jigsaw.wire.report.StreamPosition;
import jigsaw.wire.report.ToShard;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Members that decide differently share one shard. Here the "older release" breaks a budget at 100,
 * and the newer at 50.
 */
class MixedReleasesTest {
  private static final int ZONES = 1;

  private final Member older = new Member(100);
  private final Member newer = new Member(50);
  private final List<Member> members = List.of(older, newer);
  private final ReportOutbox outbox = new ReportOutbox();
  private final List<Event> log = new ArrayList<>();
  private final SquadFold fold = new SquadFold(older.config.rules(), 0, new Stored(), outbox);
  private long drafts;
  private long reports;
  private Member leader = older;
  private Draft draft = draftOf(older);

  @Test
  void aFollowerShowsWhatTheLeaderDecided() {
    emit(11, 60);
    run(10, 40);

    assertThat(newer.state.isAdopting()).isTrue();
    assertThat(older.state.isAdopting()).isFalse();
    assertThat(newer.ledgerFile()).isEqualTo(older.ledgerFile());
    assertThat(newer.latest(10).isAllClear()).isTrue();
    assertThat(newer.state.decider().view().open(ZONES, 0))
        .isEqualTo(older.state.decider().view().open(ZONES, 0));
  }

  @Test
  void aStricterLeaderLeavesAClearOnRecordAndMarksIt() {
    emit(11, 60);
    run(10, 40);
    lead(newer);
    emit(51, 60);
    run(50, 90);

    assertThat(older.answers(10)).containsOnly(Answer.CLEAR);
    assertThat(older.latest(10).contradicted()).isTrue();
    assertThat(older.latest(50).answer()).isEqualTo(Answer.VIOLATION);
    assertThat(older.ledgerFile()).isEqualTo(newer.ledgerFile());
  }

  @Test
  void aLaxerLeaderKeepsAViolationThatWasStillOpen() {
    lead(newer);
    run(10, 10);
    emit(11, 60);
    decide(12);
    assertThat(older.latest(10).evidence()).isEqualTo(Evidence.INCOMPLETE);

    lead(older);
    run(20, 90);

    assertThat(newer.answers(10)).containsOnly(Answer.VIOLATION);
    assertThat(newer.latest(10).evidence()).isEqualTo(Evidence.COMPLETE);
    assertThat(newer.latest(80).isAllClear()).isTrue();
  }

  @Test
  void theLogGivesTheSameLedgerToAReleaseThatNeverSawIt() {
    emit(11, 60);
    run(10, 2000);
    Member upgraded = new Member(50);
    older.applied.forEach(upgraded::apply);

    assertThat(upgraded.ledgerFile()).isEqualTo(older.ledgerFile());
  }

  @Test
  void aMemberThatAdoptsGoesOnFromItsSnapshotAndDecidesAgainAfterACheckpoint() {
    emit(11, 60);
    run(10, 200);
    newer.state.restore(newer.state.snapshot().toBytes());
    assertThat(newer.state.isAdopting()).isTrue();

    commit(draft.decide(draft.checkpoint()));
    run(210, 2000);

    assertThat(newer.state.isAdopting()).isFalse();
    assertThat(newer.state.snapshot().toBytes()).isEqualTo(older.state.snapshot().toBytes());
  }

  /** Its leader would let that evidence go. */
  @Test
  void aMemberThatAdoptsHoldsTheEvidenceThatItNamesOnceItLeads() {
    emit(11, 60);
    run(10, 2000);
    assertThat(older.state.decider().view().needs().fromMs()).isGreaterThan(at(1000));
    assertThat(newer.state.decider().view().needs().fromMs()).isLessThanOrEqualTo(at(11));

    lead(newer);
    run(2010, 2100);

    assertThat(older.latest(10).contradicted()).isTrue();
    assertThat(older.latest(10).events()).isNotEmpty();
  }

  @Test
  void aCheckpointLetsThatEvidenceExpire() {
    emit(11, 60);
    run(10, 2000);
    commit(draft.decide(draft.checkpoint()));
    emit(2011, 60);
    run(2010, 2040);

    assertThat(newer.state.isAdopting()).isTrue();
    assertThat(newer.state.decider().view().needs().fromMs()).isGreaterThan(at(1000));
  }

  @Test
  void aLeaderShowsNothingThatOnlyItsDraftHasDecided() {
    commit(draft.decide(entryAt(1)));
    StateCopy stateCopy = older.state.lendDecider();
    draft = new Draft(++drafts, stateCopy, new Pace(), () -> 0);
    Decision first =
        draft.decide(
            new Entry(
                at(5), Entry.NOTHING_URGENT, List.of(), List.of(), List.of(), 0, TaskScope.ALL));
    Decision _ =
        draft.decide(
            new Entry(
                at(25), Entry.NOTHING_URGENT, List.of(), List.of(), List.of(), 0, TaskScope.ALL));

    assertThat(older.state.isDeciderAtHand()).isFalse();
    older.state.repay(stateCopy);
    commit(first);
    assertThat(older.state.timeMs()).isEqualTo(at(5));
    assertThat(older.state.decider().view().open(ZONES, 0).getLast().toMs()).isEqualTo(at(10));
  }

  @Test
  void theRecordsOfAChangeAreShownUnderItsVersion() {
    run(10, 40);
    ShardConfig held = older.config;
    Mission revoked = new KeyTheft(0, at(15)).amend(held.rules().mission()).mission();
    ShardConfig next = new ShardConfig(2, new Rulebook(revoked), held.placement());
    Decision change =
        draft.decide(new ConfigEntry.Advance(1, next.storedAfter(held), Mission.NO_END));
    ShardHead head = new ShardHead(older.state.head());
    long before = older.state.ledger().records();

    List<FeedBlock> gained = older.state.apply(change.toBytes());
    head.follow(older.state.head(), gained);

    assertThat(change.records()).isNotEmpty();
    assertThat(head.tail().from(before)).flatMap(FeedBlock::records).isEqualTo(change.records());
    assertThat(head.changeNumber()).isEqualTo(revoked.changeNumber());
  }

  @Test
  void aDecisionIsVoidAfterOneThatDidNotCommit() {
    run(10, 10);
    byte[] before = older.state.snapshot().toBytes();
    Decision _ = draft.decide(entryAt(23));

    commit(draft.decide(entryAt(33)));

    assertThat(older.state.snapshot().toBytes()).isEqualTo(before);
  }

  private void lead(Member member) {
    leader = member;
    draft = draftOf(member);
  }

  private Draft draftOf(Member member) {
    StateCopy lent = member.state.lendDecider();
    member.state.repay(lent);
    return new Draft(++drafts, lent, new Pace(), () -> 0);
  }

  private void emit(long second, long amount) {
    log.add(Event.emit(0, lat(0), lon(0), amount).stamped(log.size() + 1, at(second)));
    fold.fold(new EventBatch(0, List.of(log.getLast())));
  }

  /** The agent seals each window in turn, from the one that ends at the first time. */
  private void run(long fromSeconds, long throughSeconds) {
    Mission mission = older.config.rules().mission();
    for (long seconds = fromSeconds; seconds <= throughSeconds; seconds += 10) {
      DigestChain chain = new DigestChain(mission.windowMs());
      log.forEach(chain::add);
      fold.fold(
          new Marker(
              0, mission.windowOf(at(seconds) - 1), log.size(), chain.close(), true, new byte[64]));
      decide(seconds + 1);
    }
  }

  /** The second entry has the responses to the first's event requests. */
  private void decide(long seconds) {
    commit(draft.decide(entryAt(seconds)));
    commit(draft.decide(entryAt(seconds)));
  }

  private Entry entryAt(long seconds) {
    fold.catchUp(Integer.MAX_VALUE);
    Entry.StreamReport report =
        new Entry.StreamReport(
            new Source(0, 0),
            7,
            ToShard.NO_STREAM,
            StreamPosition.NONE,
            ++reports,
            outbox.take(1000));
    List<EventResponse> responses =
        leader.state.decider().eventRequests().stream().map(fold::respondTo).toList();
    return new Entry(
        at(seconds),
        Entry.NOTHING_URGENT,
        List.of(report),
        responses,
        List.of(),
        10_000,
        TaskScope.ALL);
  }

  private void commit(Decision decision) {
    members.forEach(member -> member.apply(decision.toBytes()));
  }

  private static long at(long seconds) {
    return START_MS + seconds * 1000;
  }

  private final class Stored implements EventSource {
    @Override
    public EventBatch read(int agent, long firstSeq, long lastSeq) {
      return new EventBatch(agent, List.copyOf(log.subList((int) firstSeq - 1, (int) lastSeq)));
    }

    @Override
    public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
      log.stream()
          .filter(event -> fromMs <= event.timeMs() && event.timeMs() < toMs)
          .forEach(event -> batches.accept(new EventBatch(agent, List.of(event))));
    }
  }

  private static final class Member {
    final Disk disk = new World(1).addMachine().host().disk("shard");
    final List<byte[]> applied = new ArrayList<>();
    final List<FeedBlock> feed = new ArrayList<>();
    final ShardConfig config;
    final ShardState state;

    Member(long budget) {
      Mission field = Field.mission(Field.agent("a", 0)).endingAt(Mission.NO_END);
      List<RuleSpec> rules = new ArrayList<>(field.rules());
      RuleSpec zones = rules.get(ZONES);
      rules.set(
          ZONES,
          zones.withPlaces(
              zones.places().stream()
                  .map(zone -> new PlaceSpec(zone.name(), zone.shape(), budget, zone.span()))
                  .toList()));
      Mission mission = field.withRules(rules);
      Placement placement =
          PlacementPlanner.plan(
              mission, Collections.nCopies(3, new Placement.Node("n", "site", "host", 1, 2, 3)), 1);
      config = new ShardConfig(1, new Rulebook(mission), placement);
      state = new ShardState(0, config, () -> config, new Ledger(disk));
    }

    void apply(byte[] entry) {
      applied.add(entry);
      feed.addAll(state.apply(entry));
    }

    byte @Nullable [] ledgerFile() {
      return disk.readAll("verdicts.ledger");
    }

    Verdict latest(long seconds) {
      return records(seconds).getLast();
    }

    List<Answer> answers(long seconds) {
      return records(seconds).stream().map(Verdict::answer).toList();
    }

    private List<Verdict> records(long seconds) {
      return feed.stream()
          .flatMap(block -> block.records().stream())
          .filter(one -> one.rule() == ZONES && one.place() == 0)
          .filter(one -> one.fromMs() <= at(seconds) && at(seconds) < one.toMs())
          .toList();
    }
  }
}
