package jigsaw.shard;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.consensus.Group;
import jigsaw.consensus.GroupStatus;
import jigsaw.consensus.log.Leader;
import jigsaw.control.HistoryStamps;
import jigsaw.control.Start;
import jigsaw.control.placement.NodeChanges;
import jigsaw.control.region.RegionLinks;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.shard.answer.Fencing;
import jigsaw.shard.answer.MissionQueries;
import jigsaw.shard.ledger.FormerLedger;
import jigsaw.shard.query.QueryService;
import jigsaw.shard.query.ShardNeeds;
import jigsaw.shard.region.BorderRouter;
import jigsaw.shard.state.HandoverData;
import jigsaw.shard.state.ProgressTokens;
import jigsaw.shard.state.ShardConfig;
import jigsaw.wire.GroupSettings;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.Placement;

/**
 * A node's part of the mission tier: its members of shards, if any, and the query service. It
 * starts when it is made. Any thread may call it.
 */
public final class MissionTier implements HistoryStamps.Shards {
  private static final long RETIRE_CHECK_MICROS = 10_000_000;

  private final Host host;
  private final Peers peers;
  private final ShardConfig first;
  private final Placement founding;
  private final GroupSettings settings;
  private final Start start;
  private final BooleanSupplier nodeIsBehind;
  private final Loop loop;
  private final Loop worker;
  private final QueryService queries;
  private final BorderRouter post;
  private final Map<Integer, ShardMember> members = new ConcurrentSkipListMap<>();

  /** Each shard's latest member. One that has left still answers other members' gates. */
  private final Map<Integer, Group> answering = new TreeMap<>();

  private volatile Placement placement;
  private volatile ShardConfig known;

  /**
   * Starts from the mission's first version, as each shard's log does; {@link #follow} brings later
   * ones.
   *
   * @param clusterId the same on every node of a cluster, and on no other
   */
  public MissionTier(Host host, Peers peers, Rulebook rules, Placement placement, long clusterId) {
    this(
        host,
        peers,
        rules,
        placement,
        placement,
        clusterId,
        GroupSettings.DEFAULT,
        () -> 1,
        RegionLinks.NONE,
        () -> false);
  }

  /**
   * {@code founding} is the cluster's first placement. {@code nodeIsBehind} says, on any thread,
   * whether evidence queues on this node.
   */
  public MissionTier(
      Host host,
      Peers peers,
      Rulebook rules,
      Placement founding,
      Placement placement,
      long clusterId,
      GroupSettings settings,
      Start start,
      RegionLinks links,
      BooleanSupplier nodeIsBehind) {
    this.nodeIsBehind = nodeIsBehind;
    this.start = start;
    this.founding = founding;
    this.host = host;
    this.peers = peers;
    this.first = new ShardConfig(1, rules, placement);
    this.known = first;
    this.settings = settings;
    this.placement = placement;
    loop = host.newLoop("queries");
    new ClusterClock(host.clock(), loop, peers, () -> this.placement).start();
    post = new BorderRouter(links, peers, host.newLoop("border"), this::mayLead);
    worker = host.newBackgroundWorker("roll-ups");
    queries =
        new QueryService(
            loop,
            host.newWorker("scans"),
            worker,
            peers,
            () -> known,
            () -> this.placement,
            clusterId,
            host.newRandom().nextLong());
    expectShardsFrom(0);
    join();
  }

  /** The latest version that this node has heard of, by which it answers queries. */
  public Mission mission() {
    return known.rules().mission();
  }

  public BorderRouter post() {
    return post;
  }

  public MissionQueries queries() {
    return queries;
  }

  /** What this node's members wait for, for a person. It is empty when they all serve. */
  public List<String> awaited() {
    Stream<String> shards =
        members.entrySet().stream()
            .filter(member -> isPlaced(member.getKey()))
            .map(member -> member.getValue().awaited());
    String time =
        host.clock().isAgreed() ? "" : "the time: no other node's clock has confirmed this one's";
    return Stream.concat(shards, Stream.of(time)).filter(text -> !text.isEmpty()).toList();
  }

  /** Whether its members have read their whole ledgers since the start, and know of no damage. */
  public boolean areLedgersVerified() {
    return members.entrySet().stream()
        .allMatch(member -> !isPlaced(member.getKey()) || member.getValue().isLedgerVerified());
  }

  /** Reads its members' ledgers again, and says whether all were whole. */
  public CompletableFuture<Boolean> readThrough() {
    return members.values().stream()
        .filter(member -> member.group().serving())
        .map(ShardMember::readLedgerThrough)
        .reduce(
            CompletableFuture.completedFuture(true),
            (some, more) -> some.thenCombine(more, Boolean::logicalAnd));
  }

  /** Whether its members' feeds have skipped all positions that a restore may have lost. */
  public boolean isRenumbered() {
    return members.values().stream().allMatch(ShardMember::isRenumbered);
  }

  /** The last time of which its members know that history was lost, or 0. */
  public long lostThroughMs() {
    return members.values().stream().mapToLong(ShardMember::lostThroughMs).max().orElse(0);
  }

  @Override
  public Map<Integer, Long> progressTokensMs() {
    Map<Integer, Long> times = new TreeMap<>();
    members.forEach((shard, member) -> times.put(shard, member.progressTokenMs()));
    return times;
  }

  @Override
  public void showProgressToken(int shard, HistoryStamp progressToken) {
    List<List<Integer>> placed = placement.shardMembers();
    if (shard < placed.size()) {
      ProgressTokens.show(progressToken, shard, placed.get(shard), peers);
    }
  }

  /** The shards in which this node votes and answers. */
  public List<Integer> servedShards() {
    return members.entrySet().stream()
        .filter(
            member -> {
              GroupStatus status = member.getValue().group().status();
              return status.serving() && status.voters().contains(peers.self());
            })
        .map(Map.Entry::getKey)
        .toList();
  }

  /** This node's Raft members, for their status and for the operator's override of the gate. */
  public List<Group> groups() {
    return members.values().stream().map(ShardMember::group).toList();
  }

  /**
   * Follows a newer placement: joins and leaves shards, and sends to the squads' new replicas.
   *
   * @throws IllegalArgumentException if it moves places between shards
   */
  public synchronized void apply(Placement next) {
    if (next.version() <= placement.version()) {
      return;
    }
    if (!next.keepsPlacesOf(placement)) {
      throw new IllegalArgumentException(
          "placement " + next.version() + " moves places between shards");
    }
    int had = placement.shardCount();
    placement = next;
    expectShardsFrom(had);
    answering.forEach(
        (shard, group) ->
            NodeChanges.place(group, next, next.shardMembers().get(shard), start.outsiders()));
    members
        .keySet()
        .forEach(
            shard -> {
              if (!isPlaced(shard)) {
                loop.schedule(RETIRE_CHECK_MICROS, () -> retire(shard));
              }
            });
    join();
  }

  /**
   * Follows a later configuration: its placement here, and its mission through the shards' logs.
   */
  public synchronized void follow(ShardConfig next) {
    apply(next.placement());
    known = next;
    members.values().forEach(ShardMember::advance);
  }

  /** See {@link jigsaw.control.placement.Restores#lineage}. */
  public void followHistories(List<Long> lineage, LongToIntFunction shardsKeptSince) {
    queries.followHistories(lineage, shardsKeptSince);
  }

  /** By shard, what it needs of the evidence. It fails if one cannot be reached. */
  public CompletableFuture<List<ShardNeeds>> needs() {
    List<CompletableFuture<ShardNeeds>> parts =
        IntStream.range(0, placement.shardCount()).mapToObj(queries::needs).toList();
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> parts.stream().map(CompletableFuture::resultNow).toList());
  }

  /**
   * Says whether this node leads the one shard that has all these places, and has committed them.
   */
  public CompletableFuture<Boolean> takeHandoverData(HandoverData handed) {
    Verdict first = handed.records().getFirst();
    ShardMember member = members.get(placement.shardOf(first.rule(), first.place()));
    return member == null
        ? CompletableFuture.completedFuture(false)
        : member.takeHandoverData(handed);
  }

  /** It blocks. */
  public void run(TrialStart trial, Disk scratch) {
    trial.run(first, known, scratch);
  }

  /**
   * The feed's position, if this node's member of the first shard has applied the halt at that
   * revision.
   */
  public CompletableFuture<OptionalLong> positionAtHalt(long revision) {
    ShardMember member = members.get(0);
    return member == null
        ? CompletableFuture.completedFuture(OptionalLong.empty())
        : member.positionAt(revision);
  }

  /** Asks a shard to decide nothing from that time on, until the revision is superseded. */
  CompletableFuture<Fencing> fence(int shard, long revision, long fromMs) {
    return queries.fence(shard, revision, fromMs);
  }

  /** Whether one of this node's members has a fence that waits for the next revision. */
  boolean isFencedAt(long revision) {
    return members.values().stream().anyMatch(member -> member.isFencedAt(revision));
  }

  private void expectShardsFrom(int firstShard) {
    IntStream.range(firstShard, placement.shardCount())
        .forEach(
            shard -> {
              Group.whenSummoned(peers, ShardMember.groupName(shard), loop, () -> open(shard));
              FormerLedger.offer(host, peers, shard, worker);
            });
  }

  private void join() {
    for (int shard = 0; shard < placement.shardCount(); shard++) {
      if (isPlaced(shard)) {
        open(shard);
      }
    }
  }

  private synchronized void open(int shard) {
    if (!members.containsKey(shard) && !start.outsiders().contains(peers.self())) {
      members.put(
          shard,
          new ShardMember(
              host,
              peers,
              first,
              () -> known,
              start,
              shard,
              founding,
              () -> placement,
              settings,
              queries.feedRouter(),
              post,
              nodeIsBehind));
      Group group = Objects.requireNonNull(members.get(shard)).group();
      answering.put(shard, group);
      NarrowLinks.watch(peers, shard, group);
      if (!isPlaced(shard)) {
        loop.schedule(RETIRE_CHECK_MICROS, () -> retire(shard));
      }
    }
  }

  /** A dropped member stays for as long as it is a voter: the change may need its vote. */
  private synchronized void retire(int shard) {
    ShardMember member = members.get(shard);
    if (member == null || isPlaced(shard)) {
      return;
    }
    if (member.group().status().voters().contains(peers.self())) {
      loop.schedule(RETIRE_CHECK_MICROS, () -> retire(shard));
    } else {
      members.remove(shard);
      member.close();
    }
  }

  private List<Integer> mayLead(int shard) {
    ShardMember member = members.get(shard);
    int leader = member == null ? Leader.NONE : member.group().leader();
    if (leader != Leader.NONE) {
      return List.of(leader);
    }
    return shard < placement.shardCount() ? placement.shardMembers().get(shard) : List.of();
  }

  private boolean isPlaced(int shard) {
    return placement.shardMembers().get(shard).contains(peers.self());
  }
}
