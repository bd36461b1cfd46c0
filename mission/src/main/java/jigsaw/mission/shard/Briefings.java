package jigsaw.mission.shard;

import java.util.HashMap;
import java.util.Map;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Inquiry;
import jigsaw.wire.report.FromShard;

/** What a leader tells the squads unasked: that it leads, its hot places and its inquiries. */
final class Briefings {
  private static final long REFRESH_NANOS = 1_000_000_000;

  /** Squads hold back continuations only while they hear, at each wake, what is hot. */
  private static final long HINT_REFRESH_NANOS = 90_000_000;

  private static final long FIRST_RETRY_NANOS = 100_000_000;

  private record Asked(long againAtNanos, long waitNanos) {}

  private final FromShard.Leader leader;

  private final ShardState state;
  private final Stripes stripes;
  private Map<Inquiry, Asked> asked = new HashMap<>();
  private HotPlaces hot = HotPlaces.NONE;
  private long refreshAtNanos;
  private long hintedNanos;

  Briefings(FromShard.Leader leader, ShardState state, Stripes stripes, long nowNanos) {
    this.leader = leader;

    this.state = state;
    this.stripes = stripes;
    this.refreshAtNanos = nowNanos;
  }

  /** Sends what is new or due again. */
  void update(long nowNanos) {
    boolean refresh = nowNanos - refreshAtNanos >= 0;
    if (refresh) {
      refreshAtNanos = nowNanos + REFRESH_NANOS;
      stripes.sendToAll(leader);
    }
    ask(nowNanos);
    HotPlaces nowHot = state.decider().hotPlaces();
    if (refresh || nowNanos - hintedNanos >= HINT_REFRESH_NANOS || !nowHot.equals(hot)) {
      hintedNanos = nowNanos;
      hot = nowHot;
      ByteWriter out = new ByteWriter();
      hot.write(out);
      stripes.sendToAll(new FromShard.Hot(leader.shard(), missionVersion(), out.toBytes()));
    }
  }

  private int missionVersion() {
    return state.edition().rules().mission().version();
  }

  private void ask(long nowNanos) {
    Map<Inquiry, Asked> stillOpen = new HashMap<>();
    for (Inquiry inquiry : state.decider().inquiries()) {
      Asked last = asked.get(inquiry);
      if (last == null || nowNanos - last.againAtNanos >= 0) {
        long waitNanos =
            last == null ? FIRST_RETRY_NANOS : Math.min(2 * last.waitNanos, REFRESH_NANOS);
        last = new Asked(nowNanos + waitNanos, waitNanos);
        ByteWriter out = new ByteWriter();
        inquiry.write(out);
        stripes.sendToReplicas(
            inquiry.squads(), new FromShard.Ask(leader.shard(), missionVersion(), out.toBytes()));
      }
      stillOpen.put(inquiry, last);
    }
    asked = stillOpen;
  }
}
