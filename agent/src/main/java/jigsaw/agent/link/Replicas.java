package jigsaw.agent.link;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import jigsaw.host.Dialer;
import jigsaw.host.Loop;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two answering links to a squad's replicas. A silent link stays open until a better one
 * replaces it, as it may still carry data one way.
 */
final class Replicas implements Session.Owner {
  private static final int WANTED = 2;
  private static final long HEARTBEAT_MS = 7000;

  /** Pings mark the end of what a silent link has queued, which must drain before it is trusted. */
  private static final long SILENT_PING_MS = 2000;

  /** After calling a replica for this long in vain, the next one is called as well. */
  private static final long HEDGE_MS = 1500;

  /** When a node dies, thousands of agents want a new standby. Few are in a hurry. */
  private static final long STANDBY_SPREAD_MS = 4000;

  private static final long RETRY_MS = 150;
  private static final long SLOW_RETRY_MS = 2000;
  private static final long REFUSED_RETRY_MS = 5000;

  /** What the links bring. */
  interface Listener {
    void heard(Session session, ToAgent message);

    /** The session is no longer among the open ones. */
    void lost(Session session);

    void moved(ToAgent.Moved moved);
  }

  final Suspicion suspicion = new Suspicion();

  private final Loop loop;
  private final Dialer dialer;
  private final RandomGenerator random;
  private final Function<byte[], FromAgent.Hello> hello;
  private final Listener listener;
  private List<Redialer> redialers;
  private long placementVersion;
  private final List<Session> open = new ArrayList<>();
  private long standbyFromMs = Long.MIN_VALUE;
  private long lastHandshakeMs;

  Replicas(Route route, Loop loop, RandomGenerator random, Listener listener) {
    this.loop = loop;
    this.dialer = route.dialer();
    this.random = random;
    this.hello = route.hello();
    this.listener = listener;
    placementVersion = route.placementVersion();
    redialers = route.nodes().stream().map(node -> new Redialer(node, random)).toList();
  }

  /** The welcomed sessions, at most one for each node. */
  List<Session> open() {
    return open;
  }

  /** The session with the replica that this agent prefers. */
  @Nullable Session home() {
    return sessionAt(redialers.getFirst().node);
  }

  /** The most preferred healthy session but the given one. */
  @Nullable Session bestBut(@Nullable Session other, long nowMs) {
    for (Redialer redialer : redialers) {
      Session session = sessionAt(redialer.node);
      if (session != null && !session.equals(other) && session.healthy(nowMs)) {
        return session;
      }
    }
    return null;
  }

  /**
   * Pings, calls and hangs up as is due.
   *
   * @param wantHome call the preferred replica even if two others answer
   * @return when to call this again
   */
  long tend(long nowMs, @Nullable Session active, boolean wantHome) {
    long nextMs = nowMs + HEARTBEAT_MS;
    int healthy = 0;
    for (Session session : List.copyOf(open)) {
      if (nowMs >= pingDueMs(session) && !session.ping()) {
        drop(session);
        continue;
      }
      nextMs = Math.min(nextMs, pingDueMs(session));
      if (session.healthy(nowMs)) {
        healthy++;
        nextMs = Math.min(nextMs, session.suspectFromMs());
      }
    }
    if (healthy >= WANTED) {
      standbyFromMs = Long.MAX_VALUE;
      dropSurplus(nowMs, active);
    } else if (standbyFromMs == Long.MAX_VALUE || healthy == 0) {
      standbyFromMs = nowMs + random.nextLong(STANDBY_SPREAD_MS / 4, STANDBY_SPREAD_MS);
    }
    boolean resting = healthy > 0 && nowMs < standbyFromMs;
    // One call at a time: when a whole fleet returns, its standbys must not delay its first links.
    int lacking = resting || healthy >= WANTED ? 0 : 1;
    return Math.min(
        Math.min(nextMs, resting ? standbyFromMs : Long.MAX_VALUE),
        tendCalls(nowMs, lacking, wantHome));
  }

  /**
   * Brings the call for a standby forward, as the only link is late. A slow handshake is the sign
   * of a fleet that is returning at once, so the call still waits as long as the last one took.
   */
  void hurryStandby(long nowMs) {
    if (open.size() == 1) {
      standbyFromMs = Math.min(standbyFromMs, nowMs + lastHandshakeMs);
    }
  }

  void close() {
    redialers.forEach(Redialer::hangUp);
    open.forEach(Session::close);
    open.clear();
  }

  @Override
  public FromAgent.Hello hello(byte[] binding) {
    return hello.apply(binding);
  }

  @Override
  public void heard(Session session, ToAgent message) {
    if (message instanceof ToAgent.Welcome) {
      redialerOf(session).succeeded();
      lastHandshakeMs = session.heardMs() - session.dialledMs;
      Session replaced = sessionAt(session.node);
      open.add(session);
      session.ping();
      if (replaced != null) {
        drop(replaced);
      }
    }
    if (message instanceof ToAgent.Moved moved && moved.placementVersion() > placementVersion) {
      placementVersion = moved.placementVersion();
      use(moved);
      listener.moved(moved);
    }
    listener.heard(session, message);
    if (message instanceof ToAgent.Refused refused) {
      end(session, refused.cause() == ToAgent.Refused.Cause.BUSY ? retryMs() : REFUSED_RETRY_MS);
    }
  }

  @Override
  public void broke(Session session) {
    end(session, retryMs());
  }

  /** A newcomer takes the rank of the node that it replaces, so the squad stays evenly spread. */
  void use(ToAgent.Moved moved) {
    List<Integer> placed = moved.replicas().stream().map(ToAgent.Moved.Replica::node).toList();
    if (placed.size() != redialers.size()) {
      return;
    }
    moved.replicas().forEach(at -> dialer.learn(at.node(), at.name(), at.host(), at.port()));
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
    open.stream().filter(session -> !placed.contains(session.node)).toList().forEach(this::drop);
  }

  private long retryMs() {
    return bestBut(null, Alarm.nowMs(loop)) == null ? RETRY_MS : SLOW_RETRY_MS;
  }

  private void end(Session session, long restMs) {
    Redialer redialer = redialerOf(session);
    if (session.equals(redialer.call())) {
      redialer.hangUp();
      redialer.rest(Alarm.nowMs(loop), restMs);
    } else {
      // A node that closes every link that it welcomes must not be called in a tight loop.
      redialer.rest(session.dialledMs, restMs);
    }
    drop(session);
  }

  private void drop(Session session) {
    session.close();
    open.remove(session);
    listener.lost(session);
  }

  private void dropSurplus(long nowMs, @Nullable Session active) {
    Session standby = bestBut(active, nowMs);
    for (Session session : List.copyOf(open)) {
      boolean spare = !session.equals(active) && !session.equals(standby);
      boolean finished = session.outstanding.isEmpty() || !session.healthy(nowMs);
      if (spare && finished && !(session.equals(home()) && session.healthy(nowMs))) {
        drop(session);
      }
    }
  }

  private long tendCalls(long nowMs, int lacking, boolean wantHome) {
    long nextMs = Long.MAX_VALUE;
    for (Redialer redialer : redialers) {
      Session present = sessionAt(redialer.node);
      boolean wanted = lacking > 0 || (wantHome && redialer.equals(redialers.getFirst()));
      boolean answering = present != null && present.healthy(nowMs);
      if (answering) {
        redialer.hangUp();
      } else if (redialer.expired(nowMs)) {
        redialer.giveUp();
      }
      if (wanted && !answering && redialer.call() == null) {
        if (nowMs >= redialer.restUntilMs()) {
          redialer.dial(new Session(redialer.node, loop, suspicion, this), dialer);
        } else {
          nextMs = Math.min(nextMs, redialer.restUntilMs());
        }
      }
      if (redialer.call() != null) {
        nextMs = Math.min(nextMs, redialer.expiresMs());
        long hedgeMs = redialer.callingSinceMs() + HEDGE_MS;
        if (nowMs < hedgeMs) {
          lacking--;
          nextMs = Math.min(nextMs, hedgeMs);
        }
      }
    }
    return nextMs;
  }

  private static long pingDueMs(Session session) {
    return session.awaitsPong()
        ? session.lastAskedMs() + SILENT_PING_MS
        : session.heardMs() + HEARTBEAT_MS;
  }

  private @Nullable Session sessionAt(int node) {
    for (Session session : open) {
      if (session.node == node) {
        return session;
      }
    }
    return null;
  }

  private Redialer redialerOf(Session session) {
    return redialers.stream().filter(each -> each.node == session.node).findFirst().orElseThrow();
  }
}
