package jigsaw.regions.reads;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.core.verdict.Verdict;
import jigsaw.shard.answer.AwaitedAgents;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.shard.answer.Rollup;
import jigsaw.shard.answer.Rollups;
import jigsaw.shard.answer.ScanReducer;
import jigsaw.shard.answer.ShardQuery;
import jigsaw.shard.answer.Situation;
import jigsaw.shard.answer.StatusTally;
import jigsaw.shard.answer.UnavailableException;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Cursor;

/**
 * Stands in for a region that cannot be asked. It answers as that region's own nodes would with all
 * its shards away, so every place that it was last known to have is accounted for.
 */
public record AbsentShards(Selector selector, long nowMs) implements MissionQueries {
  @Override
  public Cursor start() {
    throw new UnavailableException(0);
  }

  @Override
  public CompletableFuture<Cursor> now() {
    return CompletableFuture.failedFuture(new UnavailableException(0));
  }

  @Override
  public Feed feed(Cursor after) {
    throw new UnavailableException(0);
  }

  @Override
  public VerdictScan verdicts(Selection selection) {
    return () -> CompletableFuture.completedFuture(page(selection));
  }

  @Override
  public CompletableFuture<List<Rollup>> rollups(
      Rollup.Level level, Selection selection, Focus focus) {
    return summarise(new Rollups(selector, level, Rollups.scanned(level, selection), focus));
  }

  @Override
  public CompletableFuture<MissionStatus> status(Focus focus) {
    return summarise(
        new StatusTally(selector, focus, heads(), nowMs, ShardQuery.Detail.FOR_STATUS));
  }

  @Override
  public CompletableFuture<AwaitedAgents> awaited(Focus focus) {
    return CompletableFuture.completedFuture(new AwaitedAgents(List.of(), heads(), false));
  }

  @Override
  public CompletableFuture<List<MissionStatus.Shard>> shards() {
    return CompletableFuture.completedFuture(heads());
  }

  @Override
  public CompletableFuture<Situation> situation() {
    return CompletableFuture.completedFuture(new Situation(List.of(), List.of(), numbers()));
  }

  @Override
  public CompletableFuture<MissionStatus> present(Focus focus) {
    return status(focus);
  }

  @Override
  public CompletableFuture<Situation> situationOf(int agent) {
    return situation();
  }

  @Override
  public CompletableFuture<Situation> situationAt(int shard) {
    return CompletableFuture.failedFuture(new UnavailableException(shard));
  }

  @Override
  public CompletableFuture<Long> unsealedFromMsAt(int agent, long timeMs) {
    return CompletableFuture.failedFuture(
        new UnavailableException(selector.placement().shardOf(Verdict.LIMITS, agent)));
  }

  private List<Integer> numbers() {
    return IntStream.range(0, selector.placement().shardCount()).boxed().toList();
  }

  private List<MissionStatus.Shard> heads() {
    return numbers().stream().map(MissionStatus.Shard::away).toList();
  }

  private <T> CompletableFuture<T> summarise(ScanReducer<T> summary) {
    summary.add(page(summary.selection()));
    return CompletableFuture.completedFuture(summary.finish());
  }

  private VerdictScan.Page page(Selection selection) {
    List<Verdict.Subject> owed =
        numbers().stream()
            .flatMap(
                shard ->
                    selector.chosen(selection, shard).stream()
                        .filter(place -> selector.judges(shard, place)))
            .map(place -> selector.unanswered(selection, place, 0, nowMs))
            .filter(span -> span.fromMs() < span.toMs())
            .toList();
    return new VerdictScan.Page(List.of(), owed, true, selection.place().isEmpty());
  }
}
