package jigsaw.squad;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import jigsaw.core.log.RangeSet;

/**
 * Fetches what is durable on a peer and missing here. There are two: the live one takes the newest
 * entries of each log, and the bulk one the rest, oldest first. The replica that lacks something
 * asks for it, so it sets the pace and nothing is sent twice.
 */
final class Repair {
  private static final int RECENT_EVENTS = 64;
  private static final int RECENT_WINDOWS = 2;
  private static final int FETCH_ENTRIES = 2 * Parcel.STEP_EVENTS;

  /** How many agents one call may pass over because their peers are busy. */
  private static final int MOST_PASSED = 32;

  private static final class Request {
    final Peer peer;
    final List<PeerMessage.Want> wants = new ArrayList<>();
    final Map<AgentReplica, Holdings> overdue = new LinkedHashMap<>();
    final long sentMs;
    long entries;
    boolean supplied;

    Request(Peer peer, long sentMs) {
      this.peer = peer;
      this.sentMs = sentMs;
    }
  }

  private final StripeContext stripe;
  private final Priority priority;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final LocalCopy copy;
  private final PeerChannels channels;
  private final int requestsPerPeer;
  private final long patienceMs;
  private final SequencedMap<AgentReplica, Holdings> waiting = new LinkedHashMap<>();
  private final Set<AgentReplica> requested = new HashSet<>();
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private boolean yielding;

  Repair(
      StripeContext stripe,
      Priority priority,
      StoredLogs logs,
      Replicas replicas,
      LocalCopy copy,
      PeerChannels channels) {
    this.stripe = stripe;
    this.priority = priority;
    this.logs = logs;
    this.replicas = replicas;
    this.copy = copy;
    this.channels = channels;
    this.requestsPerPeer = priority == Priority.LIVE ? 2 : 8;
    this.patienceMs = priority == Priority.LIVE ? 200 : 1000;
  }

  void add(AgentReplica agent, Holdings overdue) {
    if (!requested.contains(agent)) {
      waiting.put(agent, overdue);
    }
  }

  /**
   * Gives up on unanswered requests, and makes new ones.
   *
   * @param giveWay ask only now, and not again as answers come, because what is missing is likely
   *     to be a replay that is still on its way
   */
  void tick(boolean giveWay) {
    yielding = giveWay;
    long nowMs = stripe.nowMs();
    for (long id : List.copyOf(requests.keySet())) {
      Request request = requests.get(id);
      if (request != null && !request.supplied && nowMs - request.sentMs > patienceMs) {
        finish(id, request, true);
      }
    }
    fetch();
  }

  private void fetch() {
    if (waiting.isEmpty() || logs.isFull() || (yielding && !requests.isEmpty())) {
      return;
    }
    Map<Peer, Request> drafts = new LinkedHashMap<>();
    int passed = 0;
    for (int left = waiting.size(); left > 0 && passed < MOST_PASSED; left--) {
      Map.Entry<AgentReplica, Holdings> next = waiting.pollFirstEntry();
      if (!assign(next.getKey(), next.getValue(), drafts)) {
        waiting.put(next.getKey(), next.getValue());
        passed++;
      }
    }
    drafts.values().forEach(this::send);
  }

  /** Adds the agent to a request, or finds nothing to ask for; false if it has to wait its turn. */
  private boolean assign(AgentReplica agent, Holdings overdue, Map<Peer, Request> drafts) {
    // Older entries wait for what is already on the disk, so that the fold gets them in order.
    if (agent.squad.dropped || (priority == Priority.BULK && !agent.isConfirmed())) {
      return true;
    }
    boolean mustWait = false;
    List<Peer> latestHeardFirst = new ArrayList<>(agent.squad.peers);
    latestHeardFirst.sort(Comparator.comparingLong(peer -> -peer.lastHeardMs));
    for (Peer peer : latestHeardFirst) {
      Holdings theirs = agent.durableAt.get(peer);
      if (theirs == null || !peer.isHeard(stripe.nowMs())) {
        continue;
      }
      if (!drafts.containsKey(peer) && !hasRoom(peer)) {
        mustWait = true;
        continue;
      }
      Holdings wanted = wanted(agent, overdue, theirs);
      if (!wanted.isEmpty()) {
        Request draft = drafts.computeIfAbsent(peer, to -> new Request(to, stripe.nowMs()));
        draft.wants.add(new PeerMessage.Want(agent.index, wanted));
        draft.overdue.put(agent, overdue);
        draft.entries += wanted.events().size() + wanted.windows().size();
        requested.add(agent);
        if (draft.entries >= FETCH_ENTRIES) {
          drafts.remove(peer);
          send(draft);
        }
        return true;
      }
    }
    return !mustWait;
  }

  private boolean hasRoom(Peer peer) {
    int open = 0;
    for (Request request : requests.values()) {
      open += request.peer.equals(peer) ? 1 : 0;
    }
    return open < (yielding ? 1 : requestsPerPeer);
  }

  private Holdings wanted(AgentReplica agent, Holdings overdue, Holdings theirs) {
    long recentSeq = Math.max(0, theirs.events().max() - RECENT_EVENTS + 1);
    long recentWindow = Math.max(0, theirs.windows().max() - RECENT_WINDOWS + 1);
    Holdings recent =
        new Holdings(
            RangeSet.of(recentSeq, theirs.events().max()),
            RangeSet.of(recentWindow, theirs.windows().max()));
    // What is stored is on its way to being durable, unless it may be the wrong account or this
    // replica has no vote to offer it with.
    Holdings present =
        agent.contested || !agent.squad.votes() ? agent.durable : logs.held(agent.index);
    Holdings missing = overdue.sharedWith(theirs).minus(present);
    return priority == Priority.LIVE ? missing.sharedWith(recent) : missing.minus(recent);
  }

  private void send(Request request) {
    long id = stripe.random().nextLong();
    requests.put(id, request);
    stripe.steadiness().upset();
    channels.send(request.peer, priority, new PeerMessage.Fetch(id, request.wants));
  }

  void onSupply(Peer peer, PeerMessage.Supply supply) {
    Request request = requests.get(supply.id());
    if (request == null || request.supplied || !request.peer.equals(peer)) {
      return;
    }
    request.supplied = true;
    List<Parcel> adopted = new ArrayList<>();
    Scheduler scheduler = stripe.scheduler();
    for (Parcel parcel : supply.parcels()) {
      scheduler.run(priority, () -> adopt(peer, parcel, adopted));
    }
    scheduler.run(
        priority,
        () -> {
          logs.whenSynced(
              priority, priority == Priority.LIVE, () -> settle(supply.id(), request, adopted));
          return 0;
        });
  }

  private int adopt(Peer peer, Parcel parcel, List<Parcel> adopted) {
    AgentReplica agent = replicas.sharedWith(peer, parcel.agent());
    if (agent != null && copy.adopt(agent, parcel)) {
      adopted.add(parcel);
    }
    return parcel.count();
  }

  private void settle(long id, Request request, List<Parcel> synced) {
    for (Parcel parcel : synced) {
      stripe.scheduler().run(priority, () -> settle(parcel));
    }
    stripe
        .scheduler()
        .run(
            priority,
            () -> {
              finish(id, request, !synced.isEmpty());
              if (!yielding) {
                fetch();
              }
              return 0;
            });
  }

  private int settle(Parcel parcel) {
    AgentReplica agent = replicas.agent(parcel.agent());
    if (agent != null
        && copy.settle(agent, parcel.encoded(), priority == Priority.LIVE) != null
        && parcel.log() == Log.EVENTS) {
      stripe.count(Counters.Name.EVENTS_REPAIRED, parcel.count());
    }
    return parcel.count();
  }

  private void finish(long id, Request request, boolean askAgain) {
    requests.remove(id);
    request.overdue.forEach(
        (agent, overdue) -> {
          requested.remove(agent);
          if (askAgain) {
            waiting.put(agent, overdue);
          }
        });
  }
}
