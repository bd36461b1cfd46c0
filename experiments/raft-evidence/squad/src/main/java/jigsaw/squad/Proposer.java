package jigsaw.squad;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.consensus.Group;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Sends this node's parcels to a group's leader until they commit. Agents thus stay spread over all
 * three nodes and need not find the leader. The stripe's loop owns it.
 */
final class Proposer {
  /** The same wait that the leaderless design has before a lazy sync. */
  private static final long LAZY_MICROS = 20_000;

  /** A replay shares the log with live events, so little of it may be ahead of them. */
  private static final int REPLAY_BUNDLES_UNDER_WAY = 4;

  private static final long PATIENCE_MS = 100;
  private static final long EXPIRY_MS = 4000;

  private static final class Pending {
    final Bundle bundle;
    final byte[] bytes;
    final long firstSentMs;
    long repeatAtMs;

    Pending(Bundle bundle, long nowMs) {
      this.bundle = bundle;
      this.bytes = bundle.encode();
      this.firstSentMs = nowMs;
    }
  }

  private final StripeContext stripe;
  private final Group group;
  private final String topic;
  private final Coalesced flush;
  private final Map<Long, Pending> pending = new LinkedHashMap<>();
  private final Deque<Bundle.Item> replay = new ArrayDeque<>();
  private List<Bundle.Item> live = new ArrayList<>();
  private boolean liveDue;
  private Loop.@Nullable Timer lazyFlush;
  private int replayUnderWay;
  private long latestSent;
  private long latestCommitted;

  Proposer(StripeContext stripe, Group group, String topic) {
    this.stripe = stripe;
    this.group = group;
    this.topic = topic;
    this.flush = new Coalesced(stripe.loop(), this::flush);
  }

  void submit(Bundle.Item item, Priority priority) {
    if (priority != Priority.LIVE) {
      replay.add(item);
      flush.request();
      return;
    }
    live.add(item);
    if (item.urgent()) {
      flushLive();
    } else if (lazyFlush == null) {
      lazyFlush = stripe.loop().schedule(LAZY_MICROS, this::flushLive);
    }
  }

  /** The bundle, if this run of this node proposed it and still waits for it. */
  @Nullable Bundle committed(long origin, long id) {
    Pending own = origin == stripe.peers().incarnation() ? pending.get(id) : null;
    if (own == null) {
      return null;
    }
    latestCommitted = Math.max(latestCommitted, id);
    forget(own);
    return own.bundle;
  }

  void onNewLeader() {
    pending.values().forEach(this::send);
  }

  /** Repeats a bundle only if a later one has committed or it is the latest, as offers are. */
  void tick() {
    long nowMs = stripe.nowMs();
    for (Pending late : pending.values().stream().filter(p -> p.repeatAtMs <= nowMs).toList()) {
      if (nowMs - late.firstSentMs > Steadiness.USUAL_WAIT_MS) {
        stripe.steadiness().upset();
      }
      if (nowMs - late.firstSentMs >= EXPIRY_MS) {
        forget(late);
        late.bundle.items().forEach(item -> item.outcome().finished(false));
      } else if (late.bundle.id() < latestCommitted || late.bundle.id() == latestSent) {
        stripe.count(Counters.Name.OFFERS_REPEATED, 1);
        send(late);
      }
    }
  }

  private void flushLive() {
    liveDue = true;
    flush.request();
  }

  private void flush() {
    if (liveDue && !live.isEmpty()) {
      if (lazyFlush != null) {
        lazyFlush.cancel();
        lazyFlush = null;
      }
      propose(Priority.LIVE, live);
      live = new ArrayList<>();
    }
    liveDue = false;
    while (!replay.isEmpty() && replayUnderWay < REPLAY_BUNDLES_UNDER_WAY) {
      List<Bundle.Item> items = new ArrayList<>();
      for (int entries = 0; entries < Parcel.STEP_EVENTS && !replay.isEmpty(); ) {
        items.add(replay.removeFirst());
        entries += items.getLast().parcel().count();
      }
      replayUnderWay++;
      propose(Priority.REPLAY, items);
    }
  }

  private void propose(Priority priority, List<Bundle.Item> items) {
    Bundle bundle = new Bundle(stripe.peers().incarnation(), ++latestSent, priority, items);
    Pending proposal = new Pending(bundle, stripe.nowMs());
    pending.put(bundle.id(), proposal);
    send(proposal);
  }

  private void send(Pending proposal) {
    long nowMs = stripe.nowMs();
    proposal.repeatAtMs = nowMs + Math.max(PATIENCE_MS, nowMs - proposal.firstSentMs);
    int leader = group.leader();
    if (leader != Group.NO_LEADER) {
      stripe.peers().send(leader, topic, proposal.bytes);
    }
  }

  private void forget(Pending proposal) {
    pending.remove(proposal.bundle.id());
    if (proposal.bundle.priority() != Priority.LIVE) {
      replayUnderWay--;
      flush.request();
    }
  }
}
