package jigsaw.shard.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.shard.answer.AwaitedAgents;
import jigsaw.shard.answer.BlockerTally;
import jigsaw.shard.answer.Fencing;
import jigsaw.shard.answer.MatchedRules;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.shard.answer.OutsidePlaces;
import jigsaw.shard.answer.Rollup;
import jigsaw.shard.answer.Rollups;
import jigsaw.shard.answer.ScanReducer;
import jigsaw.shard.answer.ShardQuery;
import jigsaw.shard.answer.Situation;
import jigsaw.shard.answer.StatusTally;
import jigsaw.shard.answer.UnavailableException;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.shard.state.PlaceLoads;
import jigsaw.shard.state.ShardConfig;
import jigsaw.wire.Cursor;
import jigsaw.wire.Placement;

/** Serves queries by asking each shard's members, of which this node may be one. */
public final class QueryService implements MissionQueries {
  private final Loop loop;
  private final Loop worker;
  private final Supplier<ShardConfig> known;
  private final FeedRouter feeds;
  private final ShardCalls calls;
  private final long clusterId;
  private final Supplier<Placement> placement;
  private volatile List<Long> lineage = List.of(0L);
  private volatile LongToIntFunction shardsKeptSince = _ -> Integer.MAX_VALUE;

  /**
   * Starts the service.
   *
   * @param feedLoop carries the feed, and nothing else
   * @param loop carries all other questions
   * @param worker computes roll-ups and the status
   * @param random tells this run of the node from others
   */
  public QueryService(
      Loop feedLoop,
      Loop loop,
      Loop worker,
      Peers peers,
      Supplier<ShardConfig> known,
      Supplier<Placement> placement,
      long clusterId,
      long random) {
    this.loop = loop;
    this.worker = worker;
    this.known = known;
    // A member tells calls apart by node and number, so the two series lie far apart.
    IntSupplier changeNumber = () -> known.get().rules().mission().changeNumber();
    Outages outages = new Outages(loop::monotonicNanos);
    this.feeds =
        new FeedRouter(feedLoop, peers, placement, changeNumber, outages, random + Long.MIN_VALUE);
    this.calls = new ShardCalls(loop, peers, placement, outages, random);
    this.clusterId = clusterId;
    this.placement = placement;
  }

  @Override
  public Cursor start() {
    return Cursor.start(clusterId, placement.get().shardCount()).in(lineage.getLast());
  }

  @Override
  public CompletableFuture<Cursor> now() {
    CompletableFuture<Cursor> cursor = new CompletableFuture<>();
    heads(
        shards ->
            shards.stream()
                .filter(shard -> !shard.available())
                .findFirst()
                .ifPresentOrElse(
                    away -> cursor.completeExceptionally(new UnavailableException(away.shard())),
                    () ->
                        cursor.complete(
                            new Cursor(
                                clusterId,
                                lineage.getLast(),
                                shards.stream().map(MissionStatus.Shard::records).toList()))));
    return cursor;
  }

  @Override
  public Feed feed(Cursor after) {
    if (after.clusterId() != clusterId) {
      throw new IllegalArgumentException("the cursor " + after.text() + " is from another cluster");
    }
    return new HistoryFeed(
        feeds, loop, () -> lineage, history -> shardsKeptSince.applyAsInt(history), after);
  }

  /** The histories that the present one continues, and then itself. */
  public void followHistories(List<Long> next, LongToIntFunction keptSince) {
    shardsKeptSince = keptSince;
    lineage = next;
  }

  /** What this node's own members give their records to. */
  public FeedRouter feedRouter() {
    return feeds;
  }

  @Override
  public VerdictScan verdicts(Selection selection) {
    return new PagedScan(loop, calls, this::selector, selection, ShardQuery.Detail.FULL, Set.of());
  }

  @Override
  public CompletableFuture<List<Rollup>> rollups(
      Rollup.Level level, Selection selection, Focus focus) {
    Selection chosen = Rollups.scanned(level, selection);
    ShardQuery.Detail detail =
        Rollups.awaitsSeals(level) ? ShardQuery.Detail.WITH_SEALS : ShardQuery.Detail.FULL;
    CompletableFuture<List<Rollup>> rollups = new CompletableFuture<>();
    summarise(selector -> new Rollups(selector, level, chosen, focus), detail, Set.of(), rollups);
    return rollups;
  }

  @Override
  public CompletableFuture<MissionStatus> status(Focus focus) {
    return status(focus, ShardQuery.Detail.FOR_STATUS)
        .thenCompose(status -> withOutsidePlaces(status, focus));
  }

  private CompletableFuture<MissionStatus> withOutsidePlaces(MissionStatus status, Focus focus) {
    if (!OutsidePlaces.exist(selector().mission(), focus)) {
      return CompletableFuture.completedFuture(status);
    }
    CompletableFuture<MissionStatus> whole = new CompletableFuture<>();
    summarise(
        selector -> new OutsideTally(selector.mission(), focus, status),
        ShardQuery.Detail.FULL,
        awayAmong(status.shards()),
        whole);
    return whole;
  }

  @Override
  public CompletableFuture<MissionStatus> present(Focus focus) {
    return status(focus, ShardQuery.Detail.PRESENT);
  }

  private CompletableFuture<MissionStatus> status(Focus focus, ShardQuery.Detail detail) {
    CompletableFuture<MissionStatus> status = new CompletableFuture<>();
    heads(
        shards ->
            summarise(
                selector -> new StatusTally(selector, focus, shards, loop.wallMs(), detail),
                detail,
                awayAmong(shards),
                status));
    return status;
  }

  @Override
  public CompletableFuture<AwaitedAgents> awaited(Focus focus) {
    CompletableFuture<AwaitedAgents> awaited = new CompletableFuture<>();
    heads(
        shards ->
            summarise(
                selector -> new BlockerTally(selector.mission(), focus, shards, loop.wallMs()),
                ShardQuery.Detail.OVERDUE,
                awayAmong(shards),
                awaited));
    return awaited;
  }

  @Override
  public CompletableFuture<Situation> situation() {
    return ofAllShards(new ShardQuery.Look(selector().mission().changeNumber(), false));
  }

  @Override
  public CompletableFuture<Situation> warnings() {
    return FormatChange.WARNINGS.isInUse()
        ? ofAllShards(new ShardQuery.Warnings(selector().mission().changeNumber()))
        : situation();
  }

  private CompletableFuture<Situation> ofAllShards(ShardQuery question) {
    return IntStream.range(0, placement.get().shardCount())
        .mapToObj(
            shard ->
                ask(shard, question, calls.patienceMs(shard), Situation::read)
                    .exceptionally(_ -> new Situation(List.of(), List.of(), List.of(shard))))
        .reduce((some, more) -> some.thenCombine(more, Situation::plus))
        .orElseThrow();
  }

  @Override
  public CompletableFuture<Situation> situationOf(int agent) {
    int shard = known.get().placement().shardOf(Verdict.LIMITS, agent);
    return ask(
            shard,
            new ShardQuery.LookAt(selector().mission().changeNumber(), agent),
            calls.patienceMs(shard),
            Situation::read)
        .exceptionally(_ -> new Situation(List.of(), List.of(), List.of(shard)));
  }

  @Override
  public CompletableFuture<Situation> situationAt(int shard) {
    ShardQuery look = new ShardQuery.Look(selector().mission().changeNumber(), true);
    return ask(shard, look, calls.patienceMs(shard), Situation::read);
  }

  @Override
  public CompletableFuture<List<MissionStatus.Shard>> shards() {
    CompletableFuture<List<MissionStatus.Shard>> shards = new CompletableFuture<>();
    heads(shards::complete);
    return shards;
  }

  @Override
  public CompletableFuture<Long> unsealedFromMsAt(int agent, long timeMs) {
    int shard = known.get().placement().shardOf(Verdict.LIMITS, agent);
    return ask(shard, new ShardQuery.Unsealed(agent, timeMs), ByteReader::signed);
  }

  @Override
  public CompletableFuture<List<List<Double>>> loads(int shard) {
    return ask(shard, new ShardQuery.Loads(), PlaceLoads::readRates);
  }

  @Override
  public CompletableFuture<Optional<MatchedRules>> matchedRules() {
    if (!FormatChange.MATCHED_RULES.isInUse()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    ShardQuery question = new ShardQuery.Matched(selector().mission().changeNumber());
    return IntStream.range(0, placement.get().shardCount())
        .mapToObj(shard -> ask(shard, question, calls.patienceMs(shard), MatchedRules::read))
        .reduce((some, more) -> some.thenCombine(more, MatchedRules::plus))
        .orElseThrow()
        .handle((matched, _) -> Optional.ofNullable(matched));
  }

  private <T> CompletableFuture<T> ask(
      int shard, ShardQuery question, Function<ByteReader, T> read) {
    return ask(shard, question, Outages.PATIENCE_MS, read);
  }

  private <T> CompletableFuture<T> ask(
      int shard, ShardQuery question, long patienceMs, Function<ByteReader, T> read) {
    CompletableFuture<T> part = new CompletableFuture<>();
    loop.execute(
        () ->
            calls.ask(
                shard,
                question,
                patienceMs,
                () -> false,
                read,
                answer ->
                    answer.ifPresentOrElse(
                        part::complete,
                        () -> part.completeExceptionally(new UnavailableException(shard)))));
    return part;
  }

  /** Fails with {@link UnavailableException}. */
  public CompletableFuture<ShardNeeds> needs(int shard) {
    return ask(shard, new ShardQuery.Needed(), ShardNeeds::read);
  }

  /** Asks a shard for a fence. It fails with {@link UnavailableException}. */
  public CompletableFuture<Fencing> fence(int shard, long revision, long fromMs) {
    return ask(shard, new ShardQuery.Fence(revision, fromMs), Fencing::read);
  }

  private Selector selector() {
    ShardConfig config = known.get();
    return new Selector(config.rules().mission(), config.placement());
  }

  /** A summary is of one version of the mission, so it begins again when that changes. */
  private <T> void summarise(
      Function<Selector, ScanReducer<T>> begin,
      ShardQuery.Detail detail,
      Set<Integer> away,
      CompletableFuture<T> result) {
    Selector selector = selector();
    ScanReducer<T> summary = begin.apply(selector);
    PagedScan scan = new PagedScan(loop, calls, this::selector, summary.selection(), detail, away);
    forEachPage(
        scan,
        result,
        page -> {
          if (selector().mission().changeNumber() != selector.mission().changeNumber()) {
            summarise(begin, detail, away, result);
            return false;
          }
          summary.add(page);
          if (page.last()) {
            T whole = summary.finish();
            loop.execute(() -> result.complete(whole));
          }
          return !page.last();
        });
  }

  /**
   * The reader runs on the worker, and says whether it wants another page. If it throws, only
   * {@code result} fails.
   */
  private void forEachPage(
      PagedScan scan, CompletableFuture<?> result, Predicate<VerdictScan.Page> reader) {
    loop.execute(
        () ->
            scan.fetch(
                page ->
                    worker.execute(
                        () -> {
                          try {
                            if (reader.test(page)) {
                              forEachPage(scan, result, reader);
                            }
                          } catch (RuntimeException e) {
                            loop.execute(() -> result.completeExceptionally(e));
                          }
                        })));
  }

  private static Set<Integer> awayAmong(List<MissionStatus.Shard> shards) {
    return shards.stream()
        .filter(shard -> !shard.available())
        .map(MissionStatus.Shard::shard)
        .collect(Collectors.toSet());
  }

  private void heads(Consumer<List<MissionStatus.Shard>> all) {
    Map<Integer, MissionStatus.Shard> heard = new TreeMap<>();
    int shardCount = placement.get().shardCount();
    Consumer<MissionStatus.Shard> take =
        head -> {
          heard.put(head.shard(), head);
          if (heard.size() == shardCount) {
            all.accept(List.copyOf(heard.values()));
          }
        };
    loop.execute(
        () ->
            IntStream.range(0, shardCount)
                .forEach(shard -> calls.askHead(shard, calls.patienceMs(shard), take)));
  }
}
