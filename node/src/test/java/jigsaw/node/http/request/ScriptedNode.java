package jigsaw.node.http.request;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.IntStream;
import jigsaw.api.configuration.AuditEntry;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Order;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.FeedBlock;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.RecordCodec;
import jigsaw.api.feed.Selection;
import jigsaw.consensus.GroupStatus;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.placement.Restores;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.verdict.Verdict;
import jigsaw.evidence.query.CopyCheck;
import jigsaw.evidence.query.EvidencePage;
import jigsaw.evidence.query.TierStatus;
import jigsaw.host.Disk;
import jigsaw.host.WallClock;
import jigsaw.node.roles.RevocationGuard;
import jigsaw.regions.takeover.AwaitedLogs;
import jigsaw.shard.answer.AwaitedAgents;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.shard.answer.Rollup;
import jigsaw.shard.answer.Situation;
import jigsaw.shard.answer.UnavailableException;
import jigsaw.shard.answer.VerdictScan;
import jigsaw.wire.Cursor;
import org.jspecify.annotations.Nullable;

/** A node's services, answering from lists that a test fills. It has two shards. */
public final class ScriptedNode implements MissionQueries, Administration {
  static final long CLUSTER_ID = 7;
  private static final int EVIDENCE_PAGE = 100;

  private static final RevocationGuard.Answer HOLDS_NO_SQUAD =
      new RevocationGuard.Answer(
          List.of(),
          List.of(
              new RevocationGuard.View("control", List.of(0, 1, 2)),
              new RevocationGuard.View("shard-0", List.of(0, 1, 2))));

  public final List<Verdict> verdicts = new ArrayList<>();
  public final List<Verdict.Subject> unavailable = new ArrayList<>();
  final List<Rollup> rollups = new ArrayList<>();
  public final List<Event> events = new ArrayList<>();
  public final WallClock clock = new WallClock(System::currentTimeMillis, System::nanoTime);
  public volatile List<String> awaited = List.of();
  public volatile boolean failsAfterOnePage;
  volatile boolean cutOff;
  public volatile List<Integer> unheardShards = List.of();
  volatile Runnable hearsOfLatest = () -> {};
  volatile Runnable beforeCommit = () -> {};
  public volatile List<GroupStatus> groups = List.of();
  public volatile TierStatus tier = new TierStatus(List.of(), List.of(), false, Map.of());
  public volatile MissionStatus status =
      new MissionStatus(List.of(), List.of(), List.of(), MissionStatus.Latest.NONE);
  private final List<List<Verdict>> feeds = List.of(new ArrayList<>(), new ArrayList<>());
  private CompletableFuture<Boolean> published = new CompletableFuture<>();

  public volatile CopyCheck copies = CopyCheck.NOTHING_HELD;
  public volatile CompletableFuture<Boolean> journalsRewritten =
      CompletableFuture.completedFuture(true);
  public volatile CopyCheck oldEvidence = CopyCheck.NOTHING_HELD;
  private volatile @Nullable Configuration configuration;

  public NodeServices services(Configuration first, Function<String, Disk> disks) {
    configuration = first;
    return new NodeServices(
        this,
        () -> CompletableFuture.completedFuture(tier),
        this::evidence,
        this::eventsOutside,
        (_, _, _) -> CompletableFuture.completedFuture(List.of()),
        (_, _, _, _, _) -> CompletableFuture.completedFuture(AwaitedLogs.State.WHOLE),
        _ -> CompletableFuture.completedFuture(Optional.empty()),
        OptionalLong::empty,
        () -> 0,
        () -> awaited,
        List::of,
        () -> groups,
        whole -> CompletableFuture.completedFuture(whole ? copies.plus(oldEvidence) : copies),
        () -> journalsRewritten,
        () -> CompletableFuture.completedFuture(true),
        name ->
            CompletableFuture.completedFuture(new RevocationGuard(name, Map.of(0, HOLDS_NO_SQUAD))),
        _ -> CompletableFuture.completedFuture((current, _) -> new Outcome(current, List.of())),
        () -> CompletableFuture.completedFuture(Restores.resume()),
        this,
        Optional::empty,
        disks,
        clock);
  }

  @Override
  public Configuration current() {
    return Objects.requireNonNull(configuration);
  }

  @Override
  public CompletableFuture<Long> confirm(long patienceMs) {
    return cutOff
        ? CompletableFuture.failedFuture(new TimeoutException("it is cut off"))
        : CompletableFuture.runAsync(hearsOfLatest).thenApply(_ -> current().revision());
  }

  @Override
  public CompletableFuture<AuditEntry> commit(Order order, Change change) {
    orders.add(order);
    if (keepsOutcomes) {
      commitChange((current, _) -> change.applyTo(current, clock.nowMs()));
      return CompletableFuture.completedFuture(
          new AuditEntry(current().revision(), 0, order, List.of()));
    }
    return CompletableFuture.runAsync(beforeCommit)
        .thenApply(_ -> new AuditEntry(2, 0, order, change.applyTo(current(), 0).changes()));
  }

  /** A cursor of an earlier history begins again, in this one. */
  public volatile long lostHistoriesBelow;

  /** Whether orders change its configuration. */
  volatile boolean keepsOutcomes;

  /** All that it has been asked to commit. */
  public final List<Order> orders = new CopyOnWriteArrayList<>();

  public void commitSetting(String name, String value) {
    commitChange((current, _) -> new Outcome(current.withSetting(name, value), List.of()));
  }

  public void commitChange(Change change) {
    Configuration now = change.applyTo(current(), 0).next();
    configuration =
        new Configuration(
            now.revision() + 1,
            now.mission(),
            now.placement(),
            now.settings(),
            now.keys(),
            now.plans(),
            now.audit());
  }

  public void publish(int shard, Verdict verdict) {
    CompletableFuture<Boolean> waiting;
    synchronized (this) {
      feeds.get(shard).add(verdict);
      waiting = published;
      published = new CompletableFuture<>();
    }
    waiting.complete(true);
  }

  @Override
  public CompletableFuture<Long> unsealedFromMsAt(int agent, long timeMs) {
    return CompletableFuture.completedFuture(timeMs);
  }

  @Override
  public Cursor start() {
    return Cursor.start(CLUSTER_ID, feeds.size());
  }

  @Override
  public synchronized CompletableFuture<Cursor> now() {
    return CompletableFuture.completedFuture(
        new Cursor(CLUSTER_ID, feeds.stream().map(feed -> (long) feed.size()).toList()));
  }

  @Override
  public Feed feed(Cursor after) {
    if (after.clusterId() != CLUSTER_ID) {
      throw new IllegalArgumentException("the cursor is from another cluster");
    }
    Cursor[] reached = {after};
    if (after.history() < lostHistoriesBelow) {
      Feed again = feed(start().in(lostHistoriesBelow));
      Feed.Page reset = new Feed.Page(List.of(), start().in(lostHistoriesBelow), List.of());
      Iterator<Feed.Page> first = List.of(reset).iterator();
      return () -> first.hasNext() ? CompletableFuture.completedFuture(first.next()) : again.next();
    }
    return () -> pageAfter(reached[0]).whenComplete((page, failure) -> reached[0] = page.cursor());
  }

  @Override
  public VerdictScan verdicts(Selection selection) {
    Iterator<CompletableFuture<VerdictScan.Page>> pages =
        List.of(
                CompletableFuture.completedFuture(new VerdictScan.Page(verdicts, List.of(), false)),
                failsAfterOnePage
                    ? CompletableFuture.<VerdictScan.Page>failedFuture(new UnavailableException(1))
                    : CompletableFuture.completedFuture(
                        new VerdictScan.Page(List.of(), unavailable, true)))
            .iterator();
    return pages::next;
  }

  @Override
  public CompletableFuture<List<Rollup>> rollups(
      Rollup.Level level, Selection selection, Focus focus) {
    return CompletableFuture.completedFuture(rollups);
  }

  @Override
  public CompletableFuture<MissionStatus> status(Focus focus) {
    // Slower than a heartbeat, as it is when a shard cannot be reached.
    return new CompletableFuture<MissionStatus>()
        .completeOnTimeout(status, 1_200, TimeUnit.MILLISECONDS);
  }

  private synchronized CompletableFuture<Feed.Page> pageAfter(Cursor after) {
    Feed.Page page = read(after);
    return page.items().isEmpty()
        ? published
            .copy()
            .completeOnTimeout(false, 200, TimeUnit.MILLISECONDS)
            .thenApply(woken -> read(after))
        : CompletableFuture.completedFuture(page);
  }

  private synchronized Feed.Page read(Cursor after) {
    List<Feed.Part> parts = new ArrayList<>();
    Cursor cursor = after;
    for (int shard = 0; shard < feeds.size(); shard++) {
      for (int i = after.positions().get(shard).intValue(); i < feeds.get(shard).size(); i++) {
        RecordCodec one = new RecordCodec();
        one.add(feeds.get(shard).get(i));
        parts.add(new Feed.Part(shard, FeedBlock.of(i, 0, one), cursor));
        cursor = cursor.with(shard, i + 1);
      }
    }
    return new Feed.Page(parts, cursor, unheardShards);
  }

  private CompletableFuture<RangeSet> eventsOutside(int agent, long fromMs, long toMs) {
    RangeSet outside = new RangeSet();
    events.stream()
        .filter(event -> event.timeMs() < fromMs || event.timeMs() >= toMs)
        .forEach(event -> outside.add(event.seq(), event.seq()));
    return CompletableFuture.completedFuture(outside);
  }

  private CompletableFuture<EvidencePage> evidence(int agent, long fromSeq) {
    return CompletableFuture.completedFuture(
        failsAfterOnePage && fromSeq > EVIDENCE_PAGE
            ? new EvidencePage.Unavailable("it is reconciling")
            : new EvidencePage.Events(
                events.stream().filter(e -> e.seq() >= fromSeq).limit(EVIDENCE_PAGE).toList()));
  }

  @Override
  public CompletableFuture<AwaitedAgents> awaited(Focus focus) {
    return CompletableFuture.completedFuture(
        new AwaitedAgents(status.blockers(), status.shards(), true));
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
    return situation();
  }

  @Override
  public synchronized CompletableFuture<List<MissionStatus.Shard>> shards() {
    return CompletableFuture.completedFuture(
        IntStream.range(0, feeds.size())
            .mapToObj(
                shard ->
                    unheardShards.contains(shard)
                        ? MissionStatus.Shard.away(shard)
                        : new MissionStatus.Shard(shard, true, 0, 0, feeds.get(shard).size()))
            .toList());
  }

  @Override
  public CompletableFuture<Situation> situation() {
    return CompletableFuture.completedFuture(new Situation(List.of(), List.of()));
  }
}
