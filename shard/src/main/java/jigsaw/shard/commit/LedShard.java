package jigsaw.shard.commit;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import jigsaw.core.log.RangeSet;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.report.Demands;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.SharedNews;
import jigsaw.core.rule.Rulebook;
import jigsaw.decide.Decider;
import jigsaw.decide.region.ExportItems;
import jigsaw.decide.region.state.Import;
import jigsaw.host.Loop;
import jigsaw.shard.ledger.DamagedLedgerException;
import jigsaw.shard.region.Crossing;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard as its leader's {@link Crossing} sees it. */
record LedShard(
    int shard,
    LeaderState state,
    Loop loop,
    Executor onceStored,
    ArchiveReader archive,
    Consumer<Import> imports,
    EventRequester eventRequester,
    LeaderNotices notices)
    implements Crossing.Shard {
  private static final Logger LOG = LoggerFactory.getLogger(LedShard.class);
  private static final long RETRY_MICROS = 300_000;

  @Override
  public boolean owns(int rule, int place) {
    return state.config().placement().shardOf(rule, place) == shard;
  }

  @Override
  public int shardCount() {
    // This placement is the one that the node started with, and the shard may be newer.
    return Math.max(shard + 1, state.config().placement().shardCount());
  }

  @Override
  public Rulebook rules() {
    return state.config().rules();
  }

  @Override
  public Decider committed() {
    return state.latestDecider();
  }

  @Override
  public RangeSet lostTimes() {
    return state.lostTimes();
  }

  @Override
  public void take(Import part) {
    imports.accept(part);
  }

  @Override
  public void take(EventResponse response) {
    eventRequester.accept(response);
  }

  @Override
  public void askSquads(EventRequest request) {
    eventRequester.askStripes(request);
  }

  @Override
  public SharedNews news() {
    return notices.news;
  }

  @Override
  public void heat(long place) {
    notices.heat(place, Demands.EVERY_PIECE);
  }

  @Override
  public void read(
      Function<LongFunction<byte[]>, ExportItems> task, Consumer<@Nullable ExportItems> then) {
    onceStored.execute(() -> archive.worker().execute(() -> readOnWorker(task, then)));
  }

  private void readOnWorker(
      Function<LongFunction<byte[]>, ExportItems> task, Consumer<@Nullable ExportItems> then) {
    try {
      ExportItems page = task.apply(archive.ledger()::archived);
      loop.execute(() -> then.accept(page));
    } catch (DamagedLedgerException e) {
      RareBranch.LEADER_FINDS_LEDGER_DAMAGED.reached();
      LOG.warn("{}; repairing it from the other members", e.getMessage());
      loop.execute(archive.scrub());
      loop.execute(() -> loop.schedule(RETRY_MICROS, () -> then.accept(null)));
    }
  }
}
