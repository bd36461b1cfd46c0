package jigsaw.agent.link;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import jigsaw.core.spec.Mission;
import jigsaw.host.Dialer;
import jigsaw.host.Loop;
import jigsaw.wire.Timings;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;
import org.jspecify.annotations.Nullable;

/**
 * Asks the cluster's other nodes in turn where the squad is, while none of its replicas answers.
 * All three may have been replaced during a jam. Every other call asks the region's partner for the
 * region's nodes, since it may have been taken over.
 */
final class NodeSearch implements ReplicaLink.Owner {
  /** Any node knows the answer, so one that is slow is not waited for as a replica is. */
  private static final long HANDSHAKE_MS = 8000;

  private final SquadRoute route;
  private final Loop loop;
  private final Mission mission;
  private final RandomGenerator random;
  private final IntPredicate isReplica;
  private final Consumer<ToAgent.Moved> found;
  private Dialer dialer;
  private List<ToAgent.Address> nodes;
  private long placementVersion;
  private @Nullable ReplicaLink call;
  private long nextCallMs = FailureDetector.NEVER;
  private int turn;
  private long unansweredMs;
  private ToAgent.Partner partner = new ToAgent.Partner("", List.of());
  private boolean asksPartner;
  private int partnerTurn;

  NodeSearch(
      SquadRoute route,
      Loop loop,
      Mission mission,
      RandomGenerator random,
      IntPredicate isReplica,
      Consumer<ToAgent.Moved> found) {
    this.route = route;
    this.loop = loop;
    this.mission = mission;
    this.random = random;
    this.isReplica = isReplica;
    this.found = found;
    nodes = route.cluster().addresses();
    placementVersion = route.cluster().placementVersion();
    dialer = route.dialer().knowing(placementVersion);
  }

  /** It accepts the nodes that the agent knows, and those that it cannot have heard of. */
  Dialer dialer() {
    return dialer;
  }

  /** Returns whether the list is the latest that the agent has heard. */
  boolean follow(ToAgent.Nodes told) {
    if (told.placementVersion() <= placementVersion) {
      return false;
    }
    placementVersion = told.placementVersion();
    use(told);
    return true;
  }

  void use(ToAgent.Nodes told) {
    nodes = told.addresses();
    dialer = route.dialer().knowing(told.placementVersion());
    nodes.forEach(at -> route.dialer().learn(at.node(), at.name(), at.host(), at.port()));
  }

  boolean hasPartner() {
    return !partner.addresses().isEmpty();
  }

  void use(ToAgent.Partner told) {
    partner = told;
    told.addresses()
        .forEach(at -> route.dialer().learn(at.node(), at.name(), at.host(), at.port()));
  }

  /** Call it while no replica answers. Returns when to call it again. */
  long tend(long nowMs) {
    if (nowMs >= expiresMs()) {
      hangUp();
    }
    if (call == null && (nextCallMs == FailureDetector.NEVER || nowMs >= nextCallMs)) {
      if (nowMs >= nextCallMs) {
        callNext();
      }
      nextCallMs = nowMs + random.nextLong(Timings.SEARCH_PAUSE_MS, 2 * Timings.SEARCH_PAUSE_MS);
    }
    return call == null ? nextCallMs : expiresMs();
  }

  void stop() {
    hangUp();
    nextCallMs = FailureDetector.NEVER;
  }

  void hangUp() {
    if (call != null) {
      call.close();
      call = null;
    }
  }

  @Override
  public FromAgent hello(ReplicaLink link, byte[] binding) {
    return asksPartner
        ? new FromAgent.Seek(mission.name(), partner.region())
        : route.hello().apply(binding).offering(FromAgent.OLDEST_VERSION);
  }

  @Override
  public void heard(ReplicaLink link, ToAgent message) {
    if (message instanceof ToAgent.Moved moved) {
      hangUp();
      found.accept(moved);
    } else if (message instanceof ToAgent.Nodes told) {
      hangUp();
      // It is stored only once one of those nodes has welcomed the agent, and has said the same.
      if (told.placementVersion() > placementVersion) {
        use(told);
        nextCallMs = asksPartner ? Alarm.nowMs(loop) : nextCallMs;
      }
    }
  }

  @Override
  public void broke(ReplicaLink link) {
    hangUp();
  }

  private long expiresMs() {
    return call == null
        ? FailureDetector.NEVER
        : call.dialledMs + (call.reached() ? HANDSHAKE_MS : unansweredMs);
  }

  private void callNext() {
    int[] others =
        nodes.stream().mapToInt(ToAgent.Address::node).filter(isReplica.negate()).toArray();
    int[] partners = partner.addresses().stream().mapToInt(ToAgent.Address::node).toArray();
    asksPartner = partners.length > 0 && (!asksPartner || others.length == 0);
    if (asksPartner) {
      callOneOf(partners, partnerTurn++);
    } else if (others.length > 0) {
      callOneOf(others, turn++);
    }
  }

  private void callOneOf(int[] some, int calls) {
    // Every other round waits longer, or a slow link could never be opened.
    unansweredMs = calls / some.length % 2 == 0 ? Timings.NEXT_CALL_MS : HANDSHAKE_MS;
    call =
        new ReplicaLink(
            some[Math.floorMod(calls, some.length)],
            loop,
            mission,
            new Backoff(),
            route.signer(),
            this);
    call.dial(dialer);
  }
}
