package jigsaw.agent.link;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import jigsaw.agent.link.FailureDetector.Health;
import jigsaw.core.spec.Mission;
import jigsaw.host.Loop;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an active link and a standby to a squad's replicas. The active one changes only for a
 * healthier one, so where all replicas are behind nothing moves. A failed link stays open until
 * another answers, as it may still carry data one way.
 */
final class ReplicaLinks implements ReplicaLink.Owner {
  private static final int MOST_UNANSWERED_PINGS = 64;

  /** The least rest between calls while another link works, and after a refusal that will last. */
  private static final long LINKED_REST_MS = 2000;

  private static final long REFUSED_REST_MS = 5000;

  /** What the links bring. */
  interface Listener {
    void heard(ReplicaLink link, ToAgent message);

    /** The link is no longer among the open ones. */
    void lost(ReplicaLink link);

    void moved(ToAgent.Moved moved);

    /** Whether an urgent event waits for a link. */
    boolean holdsUrgent();
  }

  private final Loop loop;
  private final Mission mission;
  private final RandomGenerator random;
  private final SquadRoute route;
  private final Listener listener;
  private final Backoff backoff = new Backoff();
  private final LinkDemand demand;
  final NodeSearch search;
  private final List<ReplicaLink> open = new ArrayList<>();

  /** The most preferred replica, the agent's home, is first. */
  private List<Redialer> redialers;

  private long placementVersion;
  private @Nullable ReplicaLink active;
  private long leastRoundTripMs = Long.MAX_VALUE;

  /** How long home must have been good before the agent returns to it. */
  private long holdDownMs;

  ReplicaLinks(
      SquadRoute route, Loop loop, Mission mission, RandomGenerator random, Listener listener) {
    this.loop = loop;
    this.mission = mission;
    this.random = random;
    this.route = route;
    this.listener = listener;
    demand = new LinkDemand(random);
    placementVersion = route.cluster().placementVersion();
    search = new NodeSearch(route, loop, mission, random, this::isReplica, this::follow);
    redialers = route.nodes().stream().map(node -> new Redialer(node, random)).toList();
  }

  /** The welcomed links, at most one for each node. */
  List<ReplicaLink> open() {
    return open;
  }

  /** The open link that carries new data. */
  @Nullable ReplicaLink active() {
    return active;
  }

  /** Of all links so far. A new link's own says little, as its node may be busy with handshakes. */
  long leastRoundTripMs() {
    return leastRoundTripMs;
  }

  /** The healthiest of the other links. */
  @Nullable ReplicaLink standby() {
    ReplicaLink best = null;
    for (int rank = 0; rank < redialers.size(); rank++) {
      ReplicaLink link = linkTo(redialers.get(rank).node);
      if (link != null
          && !link.equals(active)
          && (best == null || best.health().isWorseThan(link.health()))) {
        best = link;
      }
    }
    return best;
  }

  @Nullable ReplicaLink linkTo(int node) {
    for (int i = 0; i < open.size(); i++) {
      if (open.get(i).node == node) {
        return open.get(i);
      }
    }
    return null;
  }

  /** Asks for a link to every replica, or stops asking. The third is then kept for a while. */
  void wantAll(boolean wanted) {
    demand.wantAll(wanted, Alarm.nowMs(loop));
  }

  /** Judges the links anew, and picks the active one. */
  void choose(long nowMs) {
    for (int i = 0; i < open.size(); i++) {
      open.get(i).review(nowMs);
    }
    ReplicaLink standby = standby();
    ReplicaLink home = home();
    if (active == null) {
      active = standby;
    } else if (standby != null
        && standby.health().answers()
        && active.health().isWorseThan(standby.health())
        && !isBarelyBehind(active)) {
      holdDown();
      active = standby;
    } else if (home != null
        && home.health().answers()
        && !home.health().isWorseThan(active.health())
        // Its live acknowledgements are what shows that a backlog is only queued.
        && !(active.health() == Health.GOOD && active.owesReplay())
        && (holdDownMs == 0 || nowMs - home.goodSinceMs() >= holdDownMs)) {
      active = home;
    }
    if (usable() == 0) {
      // The fault was the radio's or every node's, and says nothing against home.
      holdDownMs = 0;
    }
  }

  /** Pings, calls and hangs up as is due, after {@link #choose}. Returns when to do both again. */
  long tend(long nowMs) {
    long nextMs = dropSurplus(nowMs);
    for (int i = open.size() - 1; i >= 0; i--) {
      ReplicaLink link = open.get(i);
      if (link.detector.unansweredPings() >= MOST_UNANSWERED_PINGS) {
        drop(link);
        continue;
      }
      if (nowMs >= link.detector.pingDueMs(nowMs, heartbeatMs(link, nowMs))) {
        link.ping();
      }
      nextMs = Math.min(nextMs, link.detector.pingDueMs(nowMs, heartbeatMs(link, nowMs)));
      nextMs = Math.min(nextMs, link.detector.nextChangeMs(nowMs));
    }
    long callFromMs = demand.callFromMs(nowMs, usable(), active);
    if (nowMs < callFromMs) {
      nextMs = Math.min(nextMs, callFromMs);
    }
    nextMs = Math.min(nextMs, tendCalls(nowMs, nowMs >= callFromMs));
    return Math.min(nextMs, tendSearch(nowMs));
  }

  /** An agent that is away from home, or may soon leave it, needs fresh word of the others. */
  private long heartbeatMs(ReplicaLink link, long nowMs) {
    boolean settled = active != null && active.equals(home()) && active.health() == Health.GOOD;
    // A new standby may be a node that has just come back, and is about to fall behind.
    boolean proven = nowMs - link.goodSinceMs() >= Timings.HOLD_DOWN_MS;
    if (!settled || !proven || link.equals(active)) {
      return Timings.AGENT_HEARTBEAT_MS;
    }
    // The estimate of the round trip rises in steps, and the choice of links waits for it.
    return link.lastRoundTripMs() > link.detector.roundTripMs()
        ? Timings.PROBE_INTERVAL_MS
        : Timings.STANDBY_HEARTBEAT_MS;
  }

  void close() {
    search.stop();
    redialers.forEach(Redialer::hangUp);
    open.forEach(ReplicaLink::close);
    open.clear();
    active = null;
  }

  @Override
  public FromAgent.Hello hello(ReplicaLink link, byte[] binding) {
    return route.hello().apply(binding).offering(link.version());
  }

  @Override
  public void heard(ReplicaLink link, ToAgent message) {
    if (message instanceof ToAgent.Refused refused && callsAgainInOlderVersion(link, refused)) {
      return;
    }
    boolean welcome = message instanceof ToAgent.Welcome;
    if (welcome) {
      redialerOf(link).succeeded();
      redialers.forEach(Redialer::expectNoQueue);
      demand.onWelcome(Alarm.nowMs(loop) - link.dialledMs);
      ReplicaLink replaced = linkTo(link.node);
      if (replaced != null) {
        drop(replaced);
      }
      open.add(link);
    }
    if (message instanceof ToAgent.Moved moved) {
      follow(moved);
    }
    if (message instanceof ToAgent.Pong && link.lastRoundTripMs() < Timings.DEAD_MS) {
      backoff.onPromptPong();
      leastRoundTripMs = Math.min(leastRoundTripMs, link.lastRoundTripMs());
    }
    if (message instanceof ToAgent.Ack ack && !ack.events().isEmpty() && !link.owesReplay()) {
      backoff.onBacklogAnswered();
    }
    listener.heard(link, message);
    if (welcome && !link.detector.awaitsPong()) {
      // For the round trip and the cluster's time, unless a backlog's first burst has asked.
      link.ping();
    }
    if (message instanceof ToAgent.Refused refused) {
      redialerOf(link).refused();
      end(link, refused.cause() != ToAgent.Refused.Cause.BUSY);
    }
  }

  /**
   * A node of an earlier release refuses a version that it does not know. Only the next call offers
   * less, so that the agent uses the newest version as soon as that node has been upgraded.
   */
  private boolean callsAgainInOlderVersion(ReplicaLink link, ToAgent.Refused refusal) {
    int older = refusal.newestVersion().orElse(link.version());
    if (link.wasWelcomed() || older >= link.version() || older < FromAgent.OLDEST_VERSION) {
      return false;
    }
    ReplicaLink next = newLink(link.node);
    next.offer(older);
    redialerOf(link).dialInstead(next, search.dialer());
    return true;
  }

  private ReplicaLink newLink(int node) {
    return new ReplicaLink(node, loop, mission, backoff, route.signer(), this);
  }

  @Override
  public void broke(ReplicaLink link) {
    end(link, false);
  }

  /** A newcomer takes the rank of the node that it replaces, so the squad stays evenly spread. */
  void use(ToAgent.Moved moved) {
    List<Integer> placed = moved.replicas().stream().map(ToAgent.Address::node).toList();
    if (placed.size() != redialers.size()) {
      return;
    }
    moved
        .replicas()
        .forEach(at -> search.dialer().learn(at.node(), at.name(), at.host(), at.port()));
    List<Integer> newcomers = new ArrayList<>(placed);
    redialers.forEach(redialer -> newcomers.remove(Integer.valueOf(redialer.node)));
    List<Redialer> next = new ArrayList<>();
    for (Redialer redialer : redialers) {
      if (placed.contains(redialer.node)) {
        next.add(redialer);
      } else {
        redialer.hangUp();
        next.add(new Redialer(newcomers.removeFirst(), random));
      }
    }
    redialers = next;
    open.stream().filter(link -> !placed.contains(link.node)).toList().forEach(this::drop);
  }

  private void follow(ToAgent.Moved moved) {
    if (moved.placementVersion() > placementVersion) {
      placementVersion = moved.placementVersion();
      use(moved);
      listener.moved(moved);
    }
  }

  private boolean isReplica(int node) {
    return redialers.stream().anyMatch(redialer -> redialer.node == node);
  }

  /**
   * It gives way to a handshake with a replica, so that a jam's end brings no more of them. But a
   * region whose nodes hang may have been taken over.
   */
  private long tendSearch(long nowMs) {
    if (usable() > 0) {
      search.stop();
    } else if (isHandshaking()
        && !(search.hasPartner() && redialers.stream().anyMatch(each -> each.hangs(nowMs)))) {
      search.hangUp();
    } else {
      return search.tend(nowMs);
    }
    return FailureDetector.NEVER;
  }

  private boolean isHandshaking() {
    return redialers.stream().anyMatch(Redialer::isHandshaking);
  }

  /** Moving a node's agents for that would only put the next node behind. */
  private static boolean isBarelyBehind(ReplicaLink link) {
    return link.health() == Health.BEHIND
        && !link.gate.holding()
        && link.detector.lagMs() <= Timings.LEAST_LAG_MS;
  }

  /** The link to the most preferred replica. */
  @Nullable ReplicaLink home() {
    return linkTo(redialers.getFirst().node);
  }

  private int usable() {
    int usable = 0;
    for (int i = 0; i < open.size(); i++) {
      usable += open.get(i).health() == Health.FAILED ? 0 : 1;
    }
    return usable;
  }

  private void holdDown() {
    holdDownMs = random.nextLong(Timings.HOLD_DOWN_MS, 2 * Timings.HOLD_DOWN_MS);
  }

  private void end(ReplicaLink link, boolean forGood) {
    Redialer redialer = redialerOf(link);
    if (open.contains(link)) {
      demand.onBroken();
    }
    drop(link);
    long leastRestMs = forGood ? REFUSED_REST_MS : usable() > 0 ? LINKED_REST_MS : 0;
    redialer.ended(link, Alarm.nowMs(loop), leastRestMs, redialer.equals(redialers.getFirst()));
  }

  private void drop(ReplicaLink link) {
    link.close();
    if (open.remove(link) && !link.outstanding.isEmpty()) {
      if (link.detector.isSilent(Alarm.nowMs(loop))) {
        backoff.onSilent();
      } else if (link.detector.isStalled(Alarm.nowMs(loop))) {
        backoff.onStalled();
      }
    }
    if (link.equals(active)) {
      active = null;
      if (usable() > 0) {
        holdDown();
      }
    }
    listener.lost(link);
  }

  /**
   * Drops a third link, and one whose items another should take over. When a jam ends, one link
   * answers a little before the other, which must not be given up for that.
   */
  private long dropSurplus(long nowMs) {
    long nextMs = FailureDetector.NEVER;
    ReplicaLink kept = active;
    if (kept == null || !kept.health().answers()) {
      return nextMs;
    }
    long trustedFromMs = kept.answeringSinceMs() + kept.detector.patienceMs();
    ReplicaLink standby = standby();
    for (int i = open.size() - 1; i >= 0; i--) {
      ReplicaLink link = open.get(i);
      boolean failed = link.health() == Health.FAILED;
      if (link.equals(kept)) {
        continue;
      }
      if (link.outstanding.isEmpty()) {
        if (!link.equals(standby)
            && (failed || (!link.equals(home()) && !demand.wantsAll(nowMs)))) {
          drop(link);
        }
      } else if (failed || (kept.health() == Health.GOOD && link.detector.isStalled(nowMs))) {
        if (nowMs >= trustedFromMs) {
          drop(link);
        } else {
          nextMs = trustedFromMs;
        }
      }
    }
    return nextMs;
  }

  /**
   * One call at a time: when a whole fleet returns, its standbys must not delay its first links.
   */
  private long tendCalls(long nowMs, boolean lacking) {
    boolean spare = active != null && active.health().answers() && !active.gate.holding();
    long nextMs = FailureDetector.NEVER;
    for (int rank = 0; rank < redialers.size(); rank++) {
      Redialer redialer = redialers.get(rank);
      ReplicaLink present = linkTo(redialer.node);
      boolean linked = present != null && present.health() != Health.FAILED;
      if (linked || redialer.expired(nowMs)) {
        redialer.hangUp();
      }
      if (!linked && (lacking || rank == 0) && redialer.call() == null) {
        long fromMs = redialer.restUntilMs(spare, open.isEmpty() && listener.holdsUrgent());
        for (int other = 0; rank > 0 && other < redialers.size(); other++) {
          fromMs = Math.max(fromMs, redialers.get(other).blocksUntilMs(redialer, nowMs));
        }
        if (nowMs >= fromMs) {
          redialer.dial(
              newLink(redialer.node),
              search.dialer(),
              isHandshaking(),
              spare,
              redialers.stream().noneMatch(Redialer::lingers));
        } else {
          nextMs = Math.min(nextMs, fromMs);
        }
      }
      nextMs = Math.min(nextMs, redialer.expiresMs());
    }
    return nextMs;
  }

  private Redialer redialerOf(ReplicaLink link) {
    return redialers.stream().filter(each -> each.node == link.node).findFirst().orElseThrow();
  }
}
