package jigsaw.shard.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Borderland;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.host.sim.World;
import jigsaw.regions.reads.AbsentShards;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.shard.answer.Rollup;
import jigsaw.shard.answer.Rollups;
import jigsaw.shard.answer.ScanPage;
import jigsaw.shard.answer.ShardQuery;
import jigsaw.shard.answer.StatusTally;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.shard.ledger.Ledger;
import jigsaw.shard.state.ShardView;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

/** What the east of {@link Borderland} says, where w-2 is a guest and the border is foreign. */
class SliceQueriesTest {
  private record View(Decider decider, Ledger ledger, Selector selector, long timeMs, long revision)
      implements ShardView {}

  private final Mission east =
      new MissionSplit(Borderland.mission(), Borderland.REGIONS).slice("east");
  private final Selector selector =
      new Selector(
          east,
          PlacementPlanner.plan(
              east,
              Stream.of("a", "b", "c")
                  .map(name -> new Placement.Node(name, "", name, 1, 2, 3))
                  .toList(),
              1));
  private final View view =
      new View(
          new Decider(new Rulebook(east), (_, _) -> true),
          new Ledger(new World(1).addMachine().host().disk("ledger")),
          selector,
          timeOf(3) + 5000,
          1);

  SliceQueriesTest() {
    view.ledger.append(
        List.of(
            Verdict.violation(
                at("border", 1, 2), Evidence.COMPLETE, List.of(new EventRange(0, 1, 2)), List.of()),
            Verdict.clear(at("east", 0, 3), false)),
        0);
  }

  @Test
  void aForeignPlaceHasOnlyItsViolationsWhichAreNeverComplete() {
    assertThat(scan(Selection.ALL, ShardQuery.Detail.FULL).verdicts())
        .filteredOn(run -> Selector.isForeign(east, run.rule(), run.place()))
        .containsExactly(
            Verdict.violation(
                at("border", 1, 2),
                Evidence.INCOMPLETE,
                List.of(new EventRange(0, 1, 2)),
                List.of()));
  }

  @Test
  void theStatusCountsNeitherGuestsNorForeignPlaces() {
    StatusTally tally =
        new StatusTally(
            selector,
            Focus.ALL,
            List.of(new MissionStatus.Shard(0, true, 0, view.timeMs, 0)),
            view.timeMs,
            ShardQuery.Detail.FOR_STATUS);
    tally.add(scan(tally.selection(), ShardQuery.Detail.FOR_STATUS));
    MissionStatus status = tally.finish();

    assertThat(status.rules().getFirst())
        .isEqualTo(new MissionStatus.Rule(0, Answer.CLEAR, 3, 0, 0, 0, 0, 0));
    assertThat(status.rules().getLast().unknown()).isEqualTo(2 * 3);
    assertThat(status.broken())
        .containsExactly(new MissionStatus.Broken(0, at("border", 0, 1).place(), 1, 1, false));
  }

  @Test
  void aRollUpShowsAProofUnlessItIsLateAndAwaitsNoForeignPlace() {
    view.ledger.append(
        List.of(Verdict.lateProof(at("border", 0, 1), List.of(new EventRange(0, 3, 4)))), 0);
    Selection ended = new Selection(0, "", 0, timeOf(3));
    Rollups rollups = new Rollups(selector, Rollup.Level.RULE, ended, Focus.ALL);
    rollups.add(scan(ended, ShardQuery.Detail.FULL));

    assertThat(rollups.finish())
        .map(Rollup::answer)
        .containsExactly(Answer.CLEAR, Answer.VIOLATION, Answer.CLEAR);
  }

  @Test
  void aRegionThatIsAwayAccountsForItsOwnPlacesAndAgents() {
    MissionStatus status = new AbsentShards(selector, view.timeMs).status().resultNow();

    assertThat(status.rules()).map(MissionStatus.Rule::unavailable).containsExactly(3L, 3L, 3L, 6L);
  }

  @Test
  void theStatusLeavesOutARuleThatHasNoPlaceInItsFocus() {
    StatusTally tally =
        new StatusTally(
            selector,
            (rule, _) -> rule != 1,
            List.of(new MissionStatus.Shard(0, true, 0, view.timeMs, 0)),
            view.timeMs,
            ShardQuery.Detail.FOR_STATUS);
    tally.add(scan(tally.selection(), ShardQuery.Detail.FOR_STATUS));

    assertThat(tally.finish().rules())
        .map(MissionStatus.Rule::rule)
        .containsExactly(0, 2, Verdict.LIMITS);
  }

  private long timeOf(int window) {
    return east.startOf(east.firstWindow() + window);
  }

  private Verdict.Subject at(String place, int from, int to) {
    return new Verdict.Subject(
        0,
        east.rules().getFirst().places().stream().map(PlaceSpec::name).toList().indexOf(place),
        timeOf(from),
        timeOf(to));
  }

  private VerdictScan.Page scan(Selection selection, ShardQuery.Detail detail) {
    PageBuilder builder =
        new PageBuilder(
            new ShardQuery.Scan(0, selection, detail, ScanPage.Resume.START), selector, 0);
    while (builder.copyNext(view)) {}
    ByteWriter out = new ByteWriter();
    builder.write(out, () -> {});
    return new VerdictScan.Page(
        ScanPage.read(new ByteReader(out.toBytes())).verdicts(), List.of(), true);
  }
}
