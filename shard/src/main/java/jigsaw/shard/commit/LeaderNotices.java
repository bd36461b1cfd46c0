package jigsaw.shard.commit;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Demands;
import jigsaw.core.report.HotPlaces;
import jigsaw.shard.region.Crossing;
import jigsaw.shard.state.Source;
import jigsaw.wire.Placement;
import jigsaw.wire.Timings;
import jigsaw.wire.report.FromShard;
import org.jspecify.annotations.Nullable;

/** What a leader tells the squads unasked: that it leads, and its hot places. */
final class LeaderNotices {
  private static final long REFRESH_NANOS = 1_000_000_000;

  /** Squads hold back continuations only while they hear, at each wake, what is hot. */
  private static final long HINT_REFRESH_NANOS = Timings.HOT_REFRESH_MS * 1_000_000;

  /** Between nodes this far apart a hint is slow on every link, so a full cell counts as hot. */
  private static final long DISTANT_NANOS = 20_000_000;

  final NewsPublisher news;

  private final FromShard.Leader leader;

  private final LeaderState state;
  private final Stripes stripes;
  private final Lookahead lookahead;

  /** What facts that wait for a slice have made places demand, until the draft can say so. */
  private final Map<Long, Long> heated = new HashMap<>();

  private @Nullable Crossing crossing;
  private boolean hasNews;
  private long unhintedRules;
  private Demands hot = Demands.NONE;
  private byte[] full = bytesOf(HotPlaces.NONE::write);
  private RangeSet nearSquads = new RangeSet();
  private Set<Source> everyStripe = Set.of();
  private Set<Source> nearStripes = Set.of();
  private long placementVersion = -1;
  private long regularHintNanos;
  private long refreshAtNanos;

  LeaderNotices(
      FromShard.Leader leader,
      LeaderState state,
      Stripes stripes,
      Lookahead lookahead,
      long nowNanos) {
    this.lookahead = lookahead;
    this.leader = leader;

    this.state = state;
    this.stripes = stripes;
    this.refreshAtNanos = nowNanos;
    news = new NewsPublisher(leader, state, stripes);
  }

  /** From now on, hints also pass between regions. */
  void shareWith(Crossing other) {
    crossing = other;
  }

  /** Sends what is due again. A commit's time says how far apart the nodes are. */
  void update(long nowNanos, long quickestCommitNanos) {
    news.update(nowNanos, nearStripes);
    boolean refresh = nowNanos - refreshAtNanos >= 0;
    if (!refresh && nowNanos - regularHintNanos < HINT_REFRESH_NANOS) {
      return;
    }
    regularHintNanos = nowNanos;
    if (refresh || stripes.placement().get().version() != placementVersion) {
      findStripes();
    }
    if (refresh) {
      refreshAtNanos = nowNanos + REFRESH_NANOS;
      stripes.send(everyStripe, leader);
    }
    heated.keySet().removeIf(place -> !lookahead.hasUndecided(place));
    hot = state.latestDecider().hints().demands().union(news.demands());
    HotPlaces nowFull = state.latestDecider().hints().fullPlaces();
    if (crossing != null) {
      // A hint takes a round trip to cross a border, so there too a full cell counts as hot.
      HotPlaces shared = crossing.sharedAmong(nowFull.union(hot.ofAgents().places()));
      hot = hot.union(Demands.everyPieceOf(crossing.hotPlaces().union(shared)));
    }
    full = bytesOf(nowFull::write);
    if (quickestCommitNanos > DISTANT_NANOS) {
      hot = hot.union(Demands.everyPieceOf(nowFull.union(hot.ofAgents().places())));
    }
    HotPlaces crowded = state.latestDecider().hints().crowdedPlaces();
    unhintedRules = crowded.ruleBits() | (crossing == null ? 0 : crossing.exchangeCrowded(crowded));
    sendHot(everyStripe);
  }

  /** Takes a {@link HotPlaces#key}, and what that place demands. */
  void heat(long place, long demand) {
    heated.merge(place, demand, Math::max);
    hasNews |= demand > hot.of(place);
  }

  void sendNews() {
    if (hasNews) {
      sendHot(nearStripes);
    }
  }

  private void sendHot(Set<Source> to) {
    hasNews = false;
    hot = hot.union(new Demands(heated));
    if (crossing != null) {
      crossing.hint(hot.ofAgents().places());
    }
    int missionVersion = state.config().rules().mission().version();
    stripes.send(
        to,
        new FromShard.Hot(
            leader.shard(), missionVersion, bytesOf(hot::write), full, nearSquads, unhintedRules));
  }

  private static byte[] bytesOf(Consumer<ByteWriter> writer) {
    ByteWriter out = new ByteWriter();
    writer.accept(out);
    return out.toBytes();
  }

  /** In a large fleet that takes too long to do for each message. */
  private void findStripes() {
    Placement placement = stripes.placement().get();
    // Any agent may be a guest elsewhere, and only entries cross a border.
    RangeSet near =
        crossing != null && leader.shard() == Placement.BORDER_SHARD
            ? RangeSet.of(0, state.config().rules().roster().squadCount() - 1L)
            : state.latestDecider().hints().nearSquads();
    if (placement.version() != placementVersion || !near.equals(nearSquads)) {
      placementVersion = placement.version();
      nearSquads = near;
      int squads = placement.squadReplicas().size();
      everyStripe = stripes.holding(IntStream.range(0, squads));
      nearStripes = stripes.holding(IntStream.range(0, squads).filter(near::contains));
    }
  }
}
