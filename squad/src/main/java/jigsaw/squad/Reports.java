package jigsaw.squad;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Outline;
import jigsaw.core.report.Report;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.Placement;
import jigsaw.wire.report.StreamPosition;
import jigsaw.wire.report.ToShard;

/** Routes what the folds find to the shards' streams, and decides what may not wait for a batch. */
final class Reports implements FoldSink {
  /** What may wait for all shards together, at about 150 bytes each. */
  static final int MAX_WAITING_ITEMS = 200_000;

  /** One event can make a fact for every place, so backlogs wait while this many facts do. */
  private static final int BACKED_UP_ITEMS = MAX_WAITING_ITEMS / 4;

  /** Input that is older than this when it is folded is no live traffic. */
  private static final long LIVE_AGE_MS = 3000;

  /** With no newer word of what is hot, a continuation could be a violation's last piece. */
  private static final long HINT_LIFE_MS = 220;

  private final StripeContext stripe;
  private final Map<Integer, SquadReports> sinks = new TreeMap<>();
  private final List<ReportStream> streams = new ArrayList<>();
  private final List<HotPlaces> hotByShard = new ArrayList<>();
  private final List<RangeSet> nearByShard = new ArrayList<>();
  private final long[] hintedMs;
  private final boolean[] hinted;
  private final Coalesced sendUrgent;
  private Placement placement;
  private HotPlaces hot = HotPlaces.NONE;

  private boolean urgent;
  private boolean past = true;

  /** Whether what is being folded was held up by a jam, and live windows look back on it. */
  private boolean overdue;

  Reports(StripeContext stripe, Placement placement) {
    this.stripe = stripe;
    this.hintedMs = new long[placement.shardCount()];
    Arrays.fill(hintedMs, stripe.nowMs() - HINT_LIFE_MS);
    this.hinted = new boolean[placement.shardCount()];
    this.placement = placement;
    this.sendUrgent = new Coalesced(stripe.loop(), () -> streams.forEach(ReportStream::send));
    for (int shard = 0; shard < placement.shardCount(); shard++) {
      streams.add(
          new ReportStream(
              stripe,
              shard,
              placement.shardMembers().get(shard),
              MAX_WAITING_ITEMS / placement.shardCount()));
      hotByShard.add(HotPlaces.NONE);
      nearByShard.add(new RangeSet());
    }
  }

  void apply(Placement next) {
    placement = next;
    for (int shard = 0; shard < streams.size(); shard++) {
      streams.get(shard).setMembers(next.shardMembers().get(shard));
    }
  }

  /** Goes back to what a checkpoint had saved. */
  void restart(List<ReportStream.Saved> byShard) {
    for (int shard = 0; shard < streams.size(); shard++) {
      streams
          .get(shard)
          .restart(shard < byShard.size() ? byShard.get(shard) : ReportStream.Saved.NOTHING);
    }
  }

  /** By shard. */
  List<ReportStream> streams() {
    return streams;
  }

  SquadReports sinkOf(int squad) {
    return sinks.computeIfAbsent(squad, _ -> new SquadReports(this));
  }

  /** By shard, what a checkpoint keeps, with all that the squads hold back. */
  List<ReportStream.Saved> save() {
    List<Report> held = sinks.values().stream().flatMap(SquadReports::heldState).toList();
    List<Doubt> doubts = held.stream().flatMap(report -> report.doubts().stream()).toList();
    List<ReportStream.Saved> byShard = new ArrayList<>();
    for (ReportStream stream : streams) {
      List<Fact> facts =
          held.stream()
              .flatMap(report -> report.facts().stream())
              .filter(fact -> streamOf(fact).equals(stream))
              .toList();
      ReportStream.Saved saved = stream.save();
      List<Report> reports = new ArrayList<>(saved.uncommitted());
      reports.add(new Report(facts, doubts, List.of(), List.of()));
      byShard.add(new ReportStream.Saved(saved.committed(), reports));
    }
    return byShard;
  }

  /** Says whether what is folded next came in an urgent batch, and when it was recorded. */
  void beginFolding(boolean isUrgent, long recordedMs) {
    urgent = isUrgent;
    long ageMs = stripe.loop().wallMs() - recordedMs;
    past = ageMs > LIVE_AGE_MS;
    overdue = past && ageMs < stripe.rulebook().recentMs() + stripe.mission().windowMs();
  }

  void endFolding() {
    urgent = false;
    past = true;
    overdue = false;
  }

  boolean isBackedUp() {
    return waitingCount() > BACKED_UP_ITEMS;
  }

  private int waitingCount() {
    int count = 0;
    for (SquadReports sink : sinks.values()) {
      count += sink.heldCount();
    }
    for (ReportStream stream : streams) {
      count += stream.waitingCount();
    }
    return count;
  }

  /** Whether a continuation that is being folded is known to complete no violation. */
  boolean canWait(Fact fact) {
    return hinted[placement.shardOf(fact.rule(), fact.place())]
        && !past
        && !hot.contains(fact.rule(), fact.place());
  }

  /** Sends the continuations as soon as some shard's hints are out of date. */
  void tick() {
    for (int shard = 0; shard < hinted.length; shard++) {
      boolean wasHinted = hinted[shard];
      hinted[shard] = stripe.nowMs() - hintedMs[shard] < HINT_LIFE_MS;
      if (wasHinted && !hinted[shard]) {
        sinks.values().stream()
            .filter(SquadReports::isSpeaking)
            .forEach(SquadReports::releaseState);
        streams.get(shard).sendBatch();
      }
    }
    streams.forEach(ReportStream::tick);
    if (isBackedUp()) {
      sinks.values().forEach(SquadReports::releaseState);
      streams.forEach(ReportStream::sendBatch);
    }
  }

  boolean isUrgent(Fact fact) {
    return urgent || hot.contains(fact.rule(), fact.place());
  }

  HotPlaces hotPlaces() {
    return hot;
  }

  /** Returns the places that have become hot, whose waiting facts now leave at once. */
  HotPlaces setHotPlaces(int shard, HotPlaces places) {
    hintedMs[shard] = stripe.nowMs();
    HotPlaces before = hotByShard.set(shard, places);
    if (before.equals(places)) {
      return HotPlaces.NONE;
    }
    hot = hotByShard.stream().reduce(HotPlaces.NONE, HotPlaces::union);
    HotPlaces added = places.minus(before);
    streams.get(shard).lazy.moveFacts(added, this);
    sinks.values().forEach(sink -> sink.sendFactsOf(added));
    return added;
  }

  /** Returns the squads that the shard did not call near before, and whose entries it may lack. */
  RangeSet setNearSquads(int shard, RangeSet squads) {
    return squads.minus(nearByShard.set(shard, squads));
  }

  /** Leaves out facts of which a peer has had as much committed, by those positions. */
  void rely(int node, List<StreamPosition> byShard, Report vouched) {
    vouched.doubts().forEach(this::doubt);
    Map<Integer, List<Fact>> facts = new TreeMap<>();
    for (Fact fact : vouched.facts()) {
      facts
          .computeIfAbsent(placement.shardOf(fact.rule(), fact.place()), _ -> new ArrayList<>())
          .add(fact);
    }
    facts.forEach(
        (shard, ofShard) ->
            streams.get(shard).rely(new ToShard.Reliance(node, byShard.get(shard)), ofShard));
  }

  /** Adds what a squad has held back to the next batch. */
  void addAll(Report held) {
    held.facts().forEach(fact -> streamOf(fact).lazy.fact(fact));
    held.doubts().forEach(this::doubt);
    held.coverage().forEach(this::coverage);
    held.outlines().forEach(this::outline);
  }

  private ReportStream streamOf(Fact fact) {
    return streams.get(placement.shardOf(fact.rule(), fact.place()));
  }

  @Override
  public void fact(Fact fact) {
    ReportStream stream = streamOf(fact);
    if (isUrgent(fact)) {
      stream.urgent.fact(fact);
      sendUrgent.request();
    } else {
      stream.lazy.fact(fact);
      if (overdue) {
        stream.hurryBatch();
      }
    }
  }

  @Override
  public void doubt(Doubt doubt) {
    streams.forEach(stream -> stream.lazy.doubt(doubt));
  }

  @Override
  public void breach(Breach breach) {
    streams.forEach(stream -> stream.urgent.breach(breach));
    sendUrgent.request();
  }

  /** Goes to the shard that decides the agent's limits, and to those that it may block. */
  @Override
  public void coverage(Coverage coverage) {
    int home = placement.shardOf(Verdict.LIMITS, coverage.agent());
    int squad = stripe.rulebook().roster().squadOf(coverage.agent());
    for (int shard = 0; shard < streams.size(); shard++) {
      if (shard == home || coverage.strayed() || nearByShard.get(shard).contains(squad)) {
        streams.get(shard).lazy.coverage(coverage);
      }
    }
  }

  @Override
  public void outline(Outline outline) {
    streams.forEach(stream -> stream.lazy.outline(outline));
  }
}
