package jigsaw.mission.shard;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Inquiry;
import jigsaw.wire.Placement;
import jigsaw.wire.report.FromShard;

/** What a leader tells the squads unasked: that it leads, its hot places and its inquiries. */
final class Briefings {
  private static final long REFRESH_NANOS = 1_000_000_000;

  /** Squads hold back continuations only while they hear, at each wake, what is hot. */
  private static final long HINT_REFRESH_NANOS = 90_000_000;

  private static final long FIRST_RETRY_NANOS = 100_000_000;

  /** A window that begins later than this can wait for one replica of each squad, and a retry. */
  private static final long LEISURE_MS = 1000;

  private static final long LEISURELY_RETRY_NANOS = 400_000_000;

  /** Three answers from each of more squads would take longer than the slowest single one. */
  private static final int MOST_SQUADS_ASKED_THRICE = 32;

  private record Asked(long againAtNanos, long waitNanos) {}

  private final FromShard.Leader leader;

  private final ShardState state;
  private final Stripes stripes;
  private Map<Inquiry, Asked> asked = new HashMap<>();
  private HotPlaces hot = HotPlaces.NONE;
  private RangeSet nearSquads = new RangeSet();
  private Set<Source> everyStripe = Set.of();
  private Set<Source> nearStripes = Set.of();
  private long placementVersion = -1;
  private long regularHintNanos;
  private long refreshAtNanos;

  Briefings(FromShard.Leader leader, ShardState state, Stripes stripes, long nowNanos) {
    this.leader = leader;

    this.state = state;
    this.stripes = stripes;
    this.refreshAtNanos = nowNanos;
  }

  /** Sends what is new or due again. */
  void update(long nowNanos) {
    boolean refresh = nowNanos - refreshAtNanos >= 0;
    boolean regular = refresh || nowNanos - regularHintNanos >= HINT_REFRESH_NANOS;
    if (regular) {
      regularHintNanos = nowNanos;
      findStripes();
    }
    if (refresh) {
      refreshAtNanos = nowNanos + REFRESH_NANOS;
      stripes.send(everyStripe, leader);
    }
    ask(nowNanos);
    HotPlaces nowHot = state.decider().hotPlaces();
    if (regular || !nowHot.equals(hot)) {
      hot = nowHot;
      ByteWriter out = new ByteWriter();
      hot.write(out);
      stripes.send(
          regular ? everyStripe : nearStripes,
          new FromShard.Hot(leader.shard(), missionVersion(), out.toBytes(), nearSquads));
    }
  }

  /** In a large fleet that takes too long to do for each message. */
  private void findStripes() {
    Placement placement = stripes.placement().get();
    RangeSet near = state.decider().nearSquads();
    if (placement.version() != placementVersion || !near.equals(nearSquads)) {
      placementVersion = placement.version();
      nearSquads = near;
      int squads = placement.squadReplicas().size();
      everyStripe = stripes.holding(IntStream.range(0, squads));
      nearStripes = stripes.holding(IntStream.range(0, squads).filter(near::contains));
    }
  }

  private int missionVersion() {
    return state.edition().rules().mission().version();
  }

  private void ask(long nowNanos) {
    Map<Inquiry, Asked> stillOpen = new HashMap<>();
    for (Inquiry inquiry : state.decider().inquiries()) {
      Asked last = asked.get(inquiry);
      if (last == null) {
        last = askFirst(inquiry, nowNanos);
      } else if (nowNanos - last.againAtNanos >= 0) {
        last = askAgain(inquiry, Math.min(2 * last.waitNanos, REFRESH_NANOS), nowNanos);
      }
      stillOpen.put(inquiry, last);
    }
    asked = stillOpen;
  }

  private Asked askFirst(Inquiry inquiry, long nowNanos) {
    boolean leisurely =
        state.edition().rules().mission().startOf(inquiry.window()) > state.timeMs() + LEISURE_MS;
    send(inquiry, !leisurely && inquiry.squads().size() <= MOST_SQUADS_ASKED_THRICE);
    long waitNanos = leisurely ? LEISURELY_RETRY_NANOS : FIRST_RETRY_NANOS;
    return new Asked(nowNanos + waitNanos, waitNanos);
  }

  /** A squad that stays silent must not keep the others from giving better answers in the end. */
  private Asked askAgain(Inquiry inquiry, long waitNanos, long nowNanos) {
    List<Integer> unheard = state.decider().unheard(inquiry);
    send(unheard.isEmpty() || waitNanos == REFRESH_NANOS ? inquiry : inquiry.to(unheard), true);
    return new Asked(nowNanos + waitNanos, waitNanos);
  }

  private void send(Inquiry inquiry, boolean everyReplica) {
    ByteWriter out = new ByteWriter();
    inquiry.write(out);
    stripes.send(
        stripes.holding(inquiry.squads().stream().mapToInt(squad -> squad)),
        new FromShard.Ask(leader.shard(), missionVersion(), everyReplica, out.toBytes()));
  }
}
