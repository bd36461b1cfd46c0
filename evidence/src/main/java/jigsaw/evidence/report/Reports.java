package jigsaw.evidence.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Demands;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Near;
import jigsaw.core.report.Outline;
import jigsaw.core.report.Report;
import jigsaw.core.verdict.Verdict;
import jigsaw.evidence.context.Coalesced;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.state.OpenReports;
import jigsaw.wire.Placement;
import jigsaw.wire.Timings;

/** Routes what the folds find to the shards' streams, and decides what may not wait for a batch. */
public final class Reports implements FoldSink {
  /** What may wait for all shards together, at about 100 bytes each. */
  public static final int MAX_WAITING_ITEMS = 200_000;

  /** One event can make a fact for every place, so backlogs wait while this many facts do. */
  private static final int BACKED_UP_ITEMS = MAX_WAITING_ITEMS / 4;

  /** Input that is older than this when it is folded is no live traffic. */
  static final long LIVE_AGE_MS = 3000;

  /** Input that is older than this was held up, and its facts do not also wait for a batch. */
  private static final long HELD_UP_MS = 1200;

  /** Taking a rule's leeway away costs a frame for each agent, so it does not come back at once. */
  private static final long UNHINTED_FOR_MS = 30_000;

  final WindowRanks windows;

  private final StripeContext stripe;

  /** Those of the squads that have a fold here. */
  private final List<SquadReports> sinks = new ArrayList<>();

  private final List<ReportStream> streams = new ArrayList<>();
  private final List<RangeSet> nearByShard = new ArrayList<>();
  private long[] hintedMs = {};
  private boolean[] hinted = {};
  private final Coalesced sendUrgent;
  final StandingRequests standing = new StandingRequests();
  private Placement placement;
  public final HintedPlaces hintedPlaces;
  public final NewsCopy news;

  /**
   * The open reports that have been taken on, by identity. All snapshots that a peer took together
   * share one, which holds its whole backlog.
   */
  private final Set<OpenReports> inherited = Collections.newSetFromMap(new WeakHashMap<>());

  /** The rules that some shard has lately named in {@link #noteUnhinted}, and when last. */
  private long unhintedRules;

  private long unhintedMs;
  private long easedRules;

  private boolean urgent;

  /** When the last event of the urgent batch that is being folded was recorded. */
  private long urgentEventMs = Long.MIN_VALUE;

  /** How long ago the input that is being folded was recorded. */
  private long ageMs = Long.MAX_VALUE;

  private long foldingAtMs;

  public Reports(StripeContext stripe, Placement placement) {
    this.stripe = stripe;
    this.placement = placement;
    this.windows = new WindowRanks(stripe);
    this.hintedPlaces = new HintedPlaces(stripe::rulebook);
    this.news = new NewsCopy(stripe);
    this.sendUrgent =
        new Coalesced(
            stripe.loop(),
            () -> {
              standing.answerDue();
              streams.forEach(ReportStream::send);
            });
    addStreams();
  }

  private void addStreams() {
    hintedMs = Arrays.copyOf(hintedMs, placement.shardCount());
    hinted = Arrays.copyOf(hinted, placement.shardCount());
    for (int shard = streams.size(); shard < placement.shardCount(); shard++) {
      hintedMs[shard] = stripe.nowMs() - Timings.HOT_LIFE_MS;
      streams.add(
          new ReportStream(
              stripe,
              windows,
              shard,
              placement.shardMembers().get(shard),
              MAX_WAITING_ITEMS / placement.shardCount()));
      nearByShard.add(new RangeSet());
    }
  }

  /** Returns whether there are new shards, which need all coverage. */
  public boolean apply(Placement next) {
    boolean grown = next.shardCount() > streams.size();
    placement = next;
    addStreams();
    for (int shard = 0; shard < streams.size(); shard++) {
      streams.get(shard).route.setMembers(next.shardMembers().get(shard));
    }
    return grown;
  }

  /** Forgets all that it was given. Each fold must then begin again from a snapshot. */
  public void restart() {
    sinks.forEach(SquadReports::release);
    streams.forEach(ReportStream::restart);
    inherited.clear();
  }

  /** Takes on what the shards may lack of a snapshot's facts. */
  void inherit(OpenReports open) {
    if (!inherited.contains(open)) {
      List<OpenReports.OfShard> byShard = open.byShard(stripe.rulebook());
      // A shard that has been added since had no place then.
      if (byShard.size() > streams.size()) {
        throw new MalformedException("its reports are for " + byShard.size() + " shards");
      }
      for (int shard = 0; shard < byShard.size(); shard++) {
        streams.get(shard).inherit(byShard.get(shard));
      }
      inherited.add(open);
    }
  }

  public void sendBatch() {
    streams.forEach(ReportStream::sendBatch);
  }

  /** The same on the timer. */
  public void sendRoutineBatch() {
    streams.forEach(ReportStream::sendRoutineBatch);
  }

  RangeSet stalledShards() {
    RangeSet stalled = new RangeSet();
    for (int shard = 0; shard < streams.size(); shard++) {
      if (streams.get(shard).isLate()) {
        stalled.add(shard, shard);
      }
    }
    return stalled;
  }

  public boolean hasOverflowed() {
    return streams.stream().anyMatch(ReportStream::overflowed);
  }

  /** By shard. */
  public List<ReportStream> streams() {
    return streams;
  }

  void attach(SquadReports sink) {
    sinks.add(sink);
  }

  /** Takes what the sink still holds, and goes on with new streams. */
  void detach(SquadReports sink) {
    sinks.remove(sink);
    sink.release();
    streams.forEach(ReportStream::renew);
  }

  /** What a snapshot needs beside it. That includes what the squads hold back. */
  public OpenReports open() {
    List<Fact> held = sinks.stream().flatMap(SquadReports::heldFacts).toList();
    List<OpenReports.OfShard> byShard = new ArrayList<>();
    for (ReportStream stream : streams) {
      OpenReports.OfShard open = stream.open();
      List<Report> reports = new ArrayList<>(open.uncommitted());
      reports.add(Report.of(held.stream().filter(fact -> streamOf(fact).equals(stream)).toList()));
      byShard.add(new OpenReports.OfShard(open.committed(), reports));
    }
    return OpenReports.of(byShard);
  }

  /** Says whether what is folded next came in an urgent batch, and when it was recorded. */
  void beginFolding(boolean isUrgent, long recordedMs) {
    urgent = isUrgent;
    foldingAtMs = stripe.loop().wallMs();
    ageMs = foldingAtMs - recordedMs;
  }

  void noteUrgentEvent(long recordedMs) {
    urgentEventMs = recordedMs;
  }

  /** Whether the fact is of the live event for whose sake the present batch was sent at once. */
  boolean madeBatchUrgent(Fact fact) {
    return urgent && fact.throughMs() == urgentEventMs && ageMs <= LIVE_AGE_MS;
  }

  void endFolding() {
    urgentEventMs = Long.MIN_VALUE;
    urgent = false;
    ageMs = Long.MAX_VALUE;
  }

  public boolean isBackedUp() {
    return waitingCount() > BACKED_UP_ITEMS;
  }

  /** Whether so much waits that even a takeover must pause: it may add a peer's unsent facts. */
  boolean isNearlyFull() {
    return waitingCount() > 3 * BACKED_UP_ITEMS;
  }

  private int waitingCount() {
    int count = 0;
    for (SquadReports sink : sinks) {
      count += sink.heldCount();
    }
    for (ReportStream stream : streams) {
      count += stream.waitingCount();
    }
    return count;
  }

  /**
   * Whether a continuation that is being folded is known to complete no violation. Once the mission
   * has ended no place is hot, and no marker would take it along.
   */
  boolean canWait(Fact fact) {
    return fact.throughMs() <= stripe.mission().endsMs()
        && hinted[placement.shardOf(fact.rule(), fact.place())]
        && ageMs <= LIVE_AGE_MS
        && foldingAtMs < fact.heldUntilMs()
        && !hintedPlaces.demandsAny(fact.rule(), fact.place());
  }

  /** Sends the continuations as soon as some shard's hints are out of date. */
  public void tick() {
    windows.tick();
    boolean behind = false;
    for (int shard = 0; shard < hinted.length; shard++) {
      boolean wasHinted = hinted[shard];
      hinted[shard] = stripe.nowMs() - hintedMs[shard] < Timings.HOT_LIFE_MS;
      behind |= hinted[shard] && streams.get(shard).isShardBehind();
      if (wasHinted && !hinted[shard]) {
        sinks.forEach(SquadReports::release);
        streams.get(shard).sendBatch();
      }
    }
    hintedPlaces.tick(behind, stripe.nowMs());
    reviewEase();
    streams.forEach(ReportStream::tick);
    if (isBackedUp()) {
      sinks.forEach(SquadReports::release);
      sendBatch();
    }
  }

  /** The rules for which this stripe would hint its agents in time. */
  public long easedRules() {
    return easedRules;
  }

  /** Takes the rules for which a shard cannot hint in time; true if one was eased until now. */
  boolean noteUnhinted(long rules) {
    if (rules == 0) {
      return false;
    }
    boolean news = (easedRules & rules) != 0;
    unhintedRules |= rules;
    unhintedMs = stripe.nowMs();
    easedRules &= ~rules;
    return news;
  }

  /** An election or a busy leader ends no leeway: more frames would not bring the hints back. */
  private void reviewEase() {
    long nowMs = stripe.nowMs();
    if (nowMs - unhintedMs > UNHINTED_FOR_MS) {
      unhintedRules = 0;
    }
    int rules = stripe.mission().rules().size();
    easedRules = ~unhintedRules & (rules < Long.SIZE ? (1L << rules) - 1 : -1);
    for (int shard = 0; shard < hinted.length; shard++) {
      easedRules = nowMs - hintedMs[shard] > Timings.DEAD_MS ? 0 : easedRules;
    }
  }

  /**
   * A backlog's urgent batch also raises many totals a little, and none of those made it urgent.
   */
  private boolean isUrgent(Fact fact) {
    return (urgent && !(isFoldingBacklog() && fact.isMinor()))
        || hintedPlaces.isHot(fact.rule(), fact.place());
  }

  /** Returns the places that demand more than they did, whose waiting facts now leave at once. */
  HotPlaces setDemands(int shard, Demands demands) {
    hintedMs[shard] = stripe.nowMs();
    HotPlaces raised = hintedPlaces.setDemands(shard, demands, stripe.nowMs());
    if (!raised.isEmpty()) {
      streams.get(shard).batches.copyLiveFacts(raised, this::sendAhead);
      beginFolding(true, stripe.loop().wallMs());
      sinks.forEach(sink -> sink.sendFactsOf(raised));
      endFolding();
    }
    return raised;
  }

  /** Returns the squads that the shard did not call near before, and whose entries it may lack. */
  RangeSet setNearSquads(int shard, RangeSet squads) {
    return squads.minus(nearByShard.set(shard, squads));
  }

  /** Takes a fact that has been held back, and so is in no hurry. */
  void addToBatch(Fact fact) {
    streamOf(fact).batches.open().add(fact);
  }

  boolean isFoldingBacklog() {
    return ageMs > LIVE_AGE_MS;
  }

  /** See {@link WindowedOutbox#addRepeat}. */
  void addRepeat(Fact fact) {
    ReportStream stream = streamOf(fact);
    stream.batches.open().addRepeat(fact);
    stream.hurryBatch();
  }

  private ReportStream streamOf(Fact fact) {
    return streams.get(placement.shardOf(fact.rule(), fact.place()));
  }

  @Override
  public void fact(Fact fact) {
    ReportStream stream = streamOf(fact);
    stream.batches.open().add(fact);
    if (isUrgent(fact)) {
      sendAhead(fact);
    } else if (ageMs > HELD_UP_MS) {
      stream.hurryBatch();
    }
  }

  private void sendAhead(Fact fact) {
    if (!(fact instanceof Near)) {
      streamOf(fact).sendAhead(fact);
      standing.noteUrgent(fact);
      sendUrgent.request();
    }
  }

  @Override
  public void doubt(Doubt doubt) {
    streams.forEach(stream -> stream.batches.open().rest.doubt(doubt));
  }

  @Override
  public void breach(Breach breach) {
    for (ReportStream stream : streams) {
      stream.batches.open().rest.breach(breach);
      stream.sendAhead(breach);
    }
    sendUrgent.request();
  }

  /**
   * Goes to the shard that decides the agent's limits, and to those that it may block. If it has
   * ever strayed that is all of them, since any may hold an older view that excuses it.
   */
  @Override
  public void coverage(Coverage coverage) {
    int home = placement.shardOf(Verdict.LIMITS, coverage.agent());
    int squad = stripe.rulebook().roster().squadOf(coverage.agent());
    for (int shard = 0; shard < streams.size(); shard++) {
      if (shard == home || coverage.strayedSeq() > 0 || nearByShard.get(shard).contains(squad)) {
        streams.get(shard).batches.open().rest.coverage(coverage);
        streams.get(shard).hurryBatch();
      }
    }
  }

  @Override
  public void outline(Outline outline) {
    streams.forEach(stream -> stream.batches.open().rest.outline(outline));
  }
}
