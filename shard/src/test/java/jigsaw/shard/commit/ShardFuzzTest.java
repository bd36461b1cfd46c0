package jigsaw.shard.commit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import jigsaw.api.feed.FeedBlock;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Fix;
import jigsaw.core.verdict.EventRange;
import jigsaw.decide.TaskScope;
import jigsaw.host.Disk;
import jigsaw.host.sim.ParserFuzzer;
import jigsaw.host.sim.World;
import jigsaw.shard.PostedFleet;
import jigsaw.shard.ledger.Ledger;
import jigsaw.shard.state.Decision;
import jigsaw.shard.state.Entry;
import jigsaw.shard.state.Pace;
import jigsaw.shard.state.ShardConfig;
import jigsaw.shard.state.ShardState;
import jigsaw.shard.state.Source;
import jigsaw.shard.state.StateCopy;
import jigsaw.summary.SquadFold;
import jigsaw.wire.Placement;
import jigsaw.wire.report.StreamPosition;
import jigsaw.wire.report.ToShard;
import org.junit.jupiter.api.Test;

/** A shard's formats, without the checksums that guard them on disk. */
class ShardFuzzTest {
  private final PostedFleet fleet = new PostedFleet(World.START_MS, 10);
  private final Rulebook rules = fleet.rules;
  private final Disk disk = new World(1).addMachine().host().disk("shard");
  private final Ledger ledger = new Ledger(disk);
  private final ShardConfig first =
      new ShardConfig(
          1,
          rules,
          PlacementPlanner.plan(
              rules.mission(),
              Collections.nCopies(3, new Placement.Node("n", "site", "host", 1, 2, 3)),
              1));
  private final ShardState state = new ShardState(0, first, () -> first, ledger);
  private final Draft draft = draft();
  private final Entry entry = entry();

  private Draft draft() {
    StateCopy lent = state.lendDecider();
    state.repay(lent);
    return new Draft(1, lent, new Pace(), () -> 0);
  }

  private Entry entry() {
    ReportOutbox outbox = new ReportOutbox();
    SquadFold fold = new SquadFold(rules, 0, fleet, outbox);
    Fix at = Objects.requireNonNull(rules.mission().agents().getFirst().start());
    fold.fold(
        new EventBatch(
            0,
            List.of(
                Event.collect(0, at.latE7(), at.lonE7(), "x", "site-0").stamped(1, at.timeMs()),
                Event.emit(0, at.latE7(), at.lonE7(), 500).stamped(2, at.timeMs()),
                Event.collect(0, 0, 0, "y", "").stamped(3, at.timeMs()))));
    fold.reportAllCoverage();
    Entry.StreamReport report =
        new Entry.StreamReport(
            new Source(0, 0), 7, ToShard.NO_STREAM, StreamPosition.NONE, 1, outbox.take(100));
    EventResponse eventResponse =
        new EventResponse(
            1, 0, rules.mission().firstWindow(), 0, 500, List.of(new EventRange(0, 2, 2)));
    return new Entry(
        World.START_MS + 5000,
        report.report(),
        List.of(report),
        List.of(eventResponse),
        List.of(),
        100,
        TaskScope.ALL);
  }

  @Test
  void logEntries() {
    ParserFuzzer.fuzz(
        List.of(draft.decide(entry).toBytes()),
        bytes -> Decision.of(Decision.parse(bytes), rules).records());
  }

  @Test
  void snapshots() {
    state.apply(draft.decide(entry).toBytes());
    state.apply(draft.decide(entry).toBytes());
    byte[] snapshot = state.snapshot().toBytes();
    // The first input that looks like an old release's loads that release's classes, once for all.
    assertThatThrownBy(() -> state.restore(new byte[] {1})).isInstanceOf(MalformedException.class);
    ParserFuzzer.fuzz(List.of(snapshot), state::restore);
  }

  @Test
  void ledgerBlocks() {
    List<FeedBlock> blocks = new ArrayList<>(state.apply(draft.decide(entry).toBytes()));
    blocks.addAll(state.apply(draft.decide(entry).toBytes()));
    ParserFuzzer.fuzz(
        blocks.stream().map(FeedBlock::payload).toList(),
        payload -> FeedBlock.parse(payload).records());
  }
}
