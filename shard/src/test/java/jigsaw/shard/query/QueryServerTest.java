package jigsaw.shard.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.consensus.Group;
import jigsaw.consensus.StateMachine;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.EventRange;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.host.Loop;
import jigsaw.host.Slices;
import jigsaw.host.sim.SimHost;
import jigsaw.host.sim.World;
import jigsaw.shard.PostedFleet;
import jigsaw.shard.answer.ShardQuery;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.shard.ledger.FeedTail;
import jigsaw.shard.ledger.Ledger;
import jigsaw.shard.ledger.LedgerRepair;
import jigsaw.shard.state.CommittedFeed;
import jigsaw.shard.state.ShardView;
import jigsaw.wire.GroupSettings;
import jigsaw.wire.Placement;
import org.junit.jupiter.api.Test;

class QueryServerTest {
  private record View(Selector selector, Decider decider, Ledger ledger, long timeMs, long revision)
      implements ShardView {}

  private record Feed(FeedTail tail, long timeMs, int changeNumber, boolean isBehindFormer)
      implements CommittedFeed {}

  private static final class Stateless implements StateMachine {
    @Override
    public void apply(long index, byte[] entry) {}

    @Override
    public Image snapshot() {
      return () -> new byte[1];
    }

    @Override
    public void restore(byte[] snapshot, Runnable complete) {
      complete.run();
    }
  }

  private final World world = new World(1);
  private final SimHost host = world.addMachine().host();
  private final Loop loop = host.newLoop("asker");
  private final Mission mission = new PostedFleet(World.START_MS, 10).mission();
  private final List<Integer> shards = Collections.nCopies(PostedFleet.POSTS, 0);
  private final Placement placement =
      new Placement(
          1, List.of(), 1, List.of(), List.of(List.of(0)), List.of(), List.of(shards, shards));
  private final Selector selector = new Selector(mission, placement);
  private final Outages outages = new Outages(loop::monotonicNanos);
  private final ShardCalls calls = new ShardCalls(loop, host.peers(), () -> placement, outages, 1);

  @Test
  void aQueryWhoseAnswerFitsNoMessageFailsAlone() {
    Ledger ledger = new Ledger(host.disk("ledger"));
    Verdict.Subject first = new Verdict.Subject(0, 0, World.START_MS, World.START_MS + 1000);
    List<EventRange> events = Collections.nCopies(600_000, new EventRange(0, 1L << 50, 1L << 60));
    ledger.append(List.of(Verdict.violation(first, Evidence.COMPLETE, events, List.of())), 0);
    serve(ledger, host.newWorker("pages"));

    assertThat(pageFrom(first.fromMs()).unavailable()).isNotEmpty();
    assertThat(pageFrom(first.toMs()).unavailable()).isEmpty();
  }

  @Test
  void aBusyMemberIsWaitedForWhileItMakesProgress() {
    serve(new Ledger(host.disk("ledger")), taking(200));
    List<CompletableFuture<VerdictScan.Page>> pages =
        Stream.generate(() -> scanFrom(0)).limit(100).toList();

    assertThat(world.runUntil(() -> pages.stream().allMatch(Future::isDone), 30_000)).isTrue();
    assertThat(pages).allMatch(page -> page.join().unavailable().isEmpty());
  }

  @Test
  void aMemberWhoseWorkerIsStuckIsGivenUp() {
    serve(new Ledger(host.disk("ledger")), taking(60_000));

    assertThat(pageFrom(0).unavailable()).isNotEmpty();
  }

  /** A worker that needs so long for each task. */
  private Loop taking(long eachMs) {
    Loop worker = host.newWorker("pages");
    return new Loop() {
      private long freeMs;

      @Override
      public void execute(Runnable task) {
        freeMs = Math.max(freeMs, wallMs()) + eachMs;
        worker.schedule((freeMs - wallMs()) * 1000, task);
      }

      @Override
      public Timer schedule(long delayMicros, Runnable task) {
        return worker.schedule(delayMicros, task);
      }

      @Override
      public long wallMs() {
        return worker.wallMs();
      }

      @Override
      public long monotonicNanos() {
        return worker.monotonicNanos();
      }
    };
  }

  private void serve(Ledger ledger, Loop worker) {
    Decider decider = new Decider(new Rulebook(mission), (_, _) -> true);
    decider.decide(mission.endsMs());
    Group group = Group.open(host, host.peers(), "shard", List.of(0), new GroupSettings(50, 20));
    Loop stateLoop = host.newWorker("state");
    QueryServer server =
        new QueryServer(
            0,
            host.peers(),
            group,
            worker,
            new Feed(new FeedTail(), Mission.NO_END / 2, 0, false),
            stateLoop,
            new Slices(stateLoop),
            new View(selector, decider, ledger, Mission.NO_END / 2, 1),
            new LedgerRepair(ledger, host.peers(), 0, worker, List::of, () -> 1),
            (_, _) -> null,
            () -> false,
            new FeedRouter(loop, host.peers(), () -> placement, () -> 0, outages, 1));
    group.start(new Stateless());
    beat(server);
    assertThat(world.runUntil(group::serving, 10_000)).isTrue();
  }

  private void beat(QueryServer server) {
    server.afterEntries();
    world.after(ShardProgress.BEAT_MS, () -> beat(server));
  }

  private CompletableFuture<VerdictScan.Page> scanFrom(long fromMs) {
    Selection selection = new Selection(0, "", fromMs, Mission.NO_END);
    return new PagedScan(loop, calls, () -> selector, selection, ShardQuery.Detail.FULL, Set.of())
        .next();
  }

  private VerdictScan.Page pageFrom(long fromMs) {
    CompletableFuture<VerdictScan.Page> page = scanFrom(fromMs);
    assertThat(world.runUntil(page::isDone, 10_000)).isTrue();
    return page.join();
  }
}
