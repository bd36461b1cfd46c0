package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Columns;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.decide.coverage.Ownership;
import jigsaw.host.sim.World;
import jigsaw.summary.SquadFold;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What an agent with its real key once could do to the nodes. */
class ExtremeInputTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 60_000, Mission.NO_END);
  private final World world = cluster.world;
  private final ScriptedAgent rogue = cluster.agents.getFirst();
  private final long startsMs = cluster.mission.startsMs();
  private final long first = cluster.mission.firstWindow();

  private Event numbered(long seq) {
    return Event.position(startsMs, Posts.latE7(0), Posts.LON_E7).stamped(seq, startsMs);
  }

  @Test
  void aBatchThatRunsPastTheHighestNumberIsRefusedWhole() {
    long highest = 1L << 56;
    rogue.send(numbered(highest));
    rogue.send(numbered(highest), numbered(highest + 1));
    world.runFor(1000);
    world.machine(0).restart();
    cluster.awaitServing();

    assertThat(world.network().malformed()).isEmpty();
    assertThat(rogue.complaints()).containsExactly(ToAgent.Refused.Cause.PROTOCOL);
    assertThat(cluster.evidence(0, rogue.index)).containsExactly(numbered(highest));
  }

  @Test
  void aMarkerForANumberThatCannotExistIsRefused() {
    rogue.send(
        rogue.signed(
            new Marker(0, first, Long.MAX_VALUE, new byte[DigestChain.BYTES], true, new byte[0])));
    world.runFor(2000);

    assertThat(cluster.verdict(Posts.JIGSAW, 0, first + 1).missing())
        .allMatch(range -> range.first() > 0);
    assertThat(rogue.complaints()).containsExactly(ToAgent.Refused.Cause.PROTOCOL);
  }

  @Test
  void aLogFullOfHolesDoesNotSwellEveryVerdict() {
    for (long seq = 2; seq <= 4000; seq += 2) {
      rogue.send(numbered(seq));
    }
    cluster.await(() -> rogue.ackedEvents().contains(4000));
    world.runFor(1000);

    List<Missing> missing =
        cluster.verdict(Posts.JIGSAW, 0, first).missing().stream()
            .filter(range -> range.agent() == rogue.index)
            .toList();
    assertThat(missing.size()).isLessThan(100);
    assertThat(missing.getLast().first()).isEqualTo(4001);
    RangeSet named = new RangeSet();
    missing.forEach(range -> named.add(range.first(), range.last()));
    assertThat(RangeSet.of(1, 4000).minus(rogue.ackedEvents()).minus(named).isEmpty()).isTrue();
  }

  @Test
  void aClockThatStepsBackPastTheStartIsABreachAndItsEventsCountForNothing() {
    rogue.send(
        rogue.positionAt(0, startsMs),
        rogue.emitAt(0, startsMs - 1000, 500),
        rogue.positionAt(0, startsMs + 1));
    cluster.agents.forEach(agent -> agent.mark(first));
    world.runFor(1000);

    assertThat(cluster.verdict(Posts.BUDGET, 0, first).answer()).isEqualTo(Answer.CLEAR);
    assertThat(cluster.breaches(rogue)).extracting(Verdict::broke).containsExactly(Limit.CLOCK);
  }

  @Test
  void anOtherEventCannotPassForAnAction() {
    rogue.send(
        rogue.record(
            new Event(0, startsMs, EventType.OTHER, 0, 0, 0, "emit", "", "{\"amount\":500}")));
    world.runFor(500);

    assertThat(cluster.evidence(0, rogue.index)).isEmpty();
    assertThat(rogue.complaints()).containsExactly(ToAgent.Refused.Cause.PROTOCOL);
  }

  @Test
  void aClockThatFlipsBetweenWindowsLeavesLittleBehind() {
    Rulebook rulebook = new Rulebook(cluster.mission);
    ReportOutbox outbox = new ReportOutbox();
    SquadFold fold = new SquadFold(rulebook, 0, new NothingStored(), outbox);
    Decider decider = new Decider(rulebook, Ownership.ALL);
    for (long seq = 1; seq <= 20_000; seq++) {
      int latE7 = seq % 4 == 0 ? Posts.latE7(0) : Posts.outsideLatE7(0);
      Event event =
          Event.position(0, latE7, Posts.LON_E7).stamped(seq, startsMs + seq % 2 * Posts.WINDOW_MS);
      fold.fold(new EventBatch(0, List.of(event)));
    }
    Report report = outbox.take(Integer.MAX_VALUE);
    decider.accept(1, report);

    assertThat(List.of(sizeOf(fold::write), sizeOf(decider::write)))
        .allMatch(bytes -> bytes < 10_000);
    assertThat(report.facts())
        .allMatch(fact -> sizeOf(out -> fact.write(new Columns(), out)) < 10_000);
  }

  private static int sizeOf(Consumer<ByteWriter> state) {
    ByteWriter out = new ByteWriter();
    state.accept(out);
    return out.size();
  }

  /** A fold that gets its events in order reads none back. */
  private static final class NothingStored implements EventSource {
    @Override
    public @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
      return null;
    }

    @Override
    public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {}
  }
}
