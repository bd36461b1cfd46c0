package jigsaw.evidence.repair;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.EventColumns;
import jigsaw.core.log.LogKind;
import jigsaw.core.probe.RareBranch;
import jigsaw.evidence.context.Coalesced;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.replication.LocalCopy;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.store.ShippedBlock;
import jigsaw.evidence.store.format.EncodedBatch;

/**
 * Fetches what is durable on a peer and missing here. The replica that lacks something asks for it,
 * so it sets the pace and nothing is sent twice. Small gaps, such as a dead peer's last blocks, go
 * first and with live priority. Large ones are filled in bulk: as stored blocks, newest first, or
 * else oldest first for a fold that waits for them.
 */
public final class Repair {
  private static final int FETCH_ENTRIES = 2 * Scheduler.READ_EVENTS;
  private static final int LIVE_REQUESTS = 2;
  private static final int BULK_REQUESTS = 8;

  /** More agents in a request for blocks make longer reads, and more of the index to look up. */
  private static final int BLOCK_FETCH_AGENTS = 32;

  /** How many agents one call may pass over because their peers are busy. */
  private static final int MOST_PASSED = 32;

  private record Target(Peer peer, Priority priority) {}

  /** What the agents of one request have in common. */
  private record Draft(Target target, boolean inBlocks) {}

  private static final class Request {
    final Target target;
    final List<PeerMessage.Want> wants = new ArrayList<>();
    final Map<AgentReplica, EntryRanges> overdue = new LinkedHashMap<>();
    long entries;
    final boolean inBlocks;

    Request(Draft draft) {
      target = draft.target;
      inBlocks = draft.inBlocks;
    }
  }

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final LocalCopy copy;
  private final PeerChannels channels;
  private final SequencedMap<AgentReplica, EntryRanges> waiting = new LinkedHashMap<>();
  private final Map<Target, FetchQueue<Request>> queues = new LinkedHashMap<>();

  /** The request that each agent waits for. */
  private final Map<AgentReplica, Request> requested = new HashMap<>();

  /** Sent, and neither lost nor stored yet. */
  private final List<Request> open = new ArrayList<>();

  private final EventColumns columns = new EventColumns();
  private final Coalesced fetchSoon;
  private boolean yielding;

  public Repair(
      StripeContext stripe,
      StoredLogs logs,
      Replicas replicas,
      LocalCopy copy,
      PeerChannels channels) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.copy = copy;
    this.channels = channels;
    fetchSoon = new Coalesced(stripe.loop(), this::fetch);
  }

  void add(AgentReplica agent, EntryRanges overdue) {
    if (requested.containsKey(agent)) {
      return;
    }
    if (priorityOf(overdue) == Priority.LIVE) {
      waiting.putFirst(agent, overdue);
    } else {
      waiting.put(agent, overdue);
    }
  }

  /** Whether anything is being fetched. */
  boolean isBusy() {
    return !open.isEmpty();
  }

  private Priority priorityOf(EntryRanges gap) {
    return logs.store().shipping().isSmall(gap) ? Priority.LIVE : Priority.BULK;
  }

  /**
   * Lets other peers be asked for what is overdue, and makes new requests.
   *
   * @param giveWay ask for bulk only now, and not again as answers come, because what is missing is
   *     likely to be a replay that is still on its way
   */
  public void tick(boolean giveWay) {
    yielding = giveWay;
    if (waiting.isEmpty() && open.isEmpty()) {
      return;
    }
    for (Target target : List.copyOf(queues.keySet())) {
      FetchQueue<Request> queue = queueTo(target);
      queue.tick(stripe.nowMs());
      if (!channels.peers().contains(target.peer)) {
        queues.remove(target);
        queue.unanswered().forEach(request -> finish(request, true));
      } else if (queue.isStalled()) {
        queue.unanswered().forEach(request -> release(request, true));
      }
    }
    fetch();
  }

  private void fetch() {
    if (!waiting.isEmpty() && !logs.isFull()) {
      requestWaiting();
    }
    if (open.isEmpty()) {
      logs.store().shipping().writeSoon();
    }
  }

  private void requestWaiting() {
    Map<Draft, Request> drafts = new LinkedHashMap<>();
    int passed = 0;
    for (int left = waiting.size(); left > 0 && passed < MOST_PASSED; left--) {
      Map.Entry<AgentReplica, EntryRanges> next = waiting.pollFirstEntry();
      if (!assign(next.getKey(), next.getValue(), drafts)) {
        waiting.put(next.getKey(), next.getValue());
        passed++;
      }
    }
    drafts.values().forEach(this::send);
  }

  /** Adds the agent to a request, or finds nothing to ask for; false if it has to wait its turn. */
  private boolean assign(AgentReplica agent, EntryRanges overdue, Map<Draft, Request> drafts) {
    Priority priority = priorityOf(overdue);
    // Older entries wait for what is already on the disk, so that the fold gets them in order.
    if (agent.squad.isDropped() || (priority == Priority.BULK && !agent.isConfirmed())) {
      return true;
    }
    boolean mustWait = false;
    List<Peer> latestHeardFirst = new ArrayList<>(agent.squad.peers());
    latestHeardFirst.sort(Comparator.comparingLong(peer -> -peer.lastHeardMs()));
    for (Peer peer : latestHeardFirst) {
      EntryRanges theirs = agent.durableAt.get(peer);
      if (theirs == null || !peer.isHeard(stripe.nowMs())) {
        continue;
      }
      Target target = new Target(peer, priority);
      Draft key = new Draft(target, priority == Priority.BULK && wantsBlocks(agent, overdue));
      if ((!drafts.containsKey(key) && !hasRoom(key)) || isAsked(target, agent)) {
        mustWait = true;
        continue;
      }
      EntryRanges wanted = wanted(agent, overdue, theirs);
      if (!wanted.isEmpty()) {
        Request draft = drafts.computeIfAbsent(key, Request::new);
        draft.wants.add(new PeerMessage.Want(agent.index, wanted));
        draft.overdue.put(agent, overdue);
        draft.entries += wanted.size();
        requested.put(agent, draft);
        if (draft.inBlocks
            ? draft.wants.size() >= BLOCK_FETCH_AGENTS
            : draft.entries >= FETCH_ENTRIES) {
          drafts.remove(key);
          send(draft);
        }
        return true;
      }
    }
    return !mustWait;
  }

  /** Blocks come newest first, which does not suit a fold that waits for the oldest event. */
  private boolean wantsBlocks(AgentReplica agent, EntryRanges overdue) {
    long oldest = overdue.events().nextPresent(0);
    return copy.takesBlocks(agent) && !agent.isAwaitedByFold(oldest, oldest);
  }

  private boolean hasRoom(Draft draft) {
    Target target = draft.target;
    int count = 0;
    for (Request request : open) {
      count += request.target.equals(target) ? 1 : 0;
    }
    return !queueTo(target).isStalled()
        && (!draft.inBlocks || logs.store().shipping().hasRoom())
        && count
            < (target.priority == Priority.LIVE ? LIVE_REQUESTS : yielding ? 1 : BULK_REQUESTS);
  }

  private boolean isAsked(Target target, AgentReplica agent) {
    for (Request request : open) {
      if (request.target.equals(target) && request.overdue.containsKey(agent)) {
        return true;
      }
    }
    return false;
  }

  private FetchQueue<Request> queueTo(Target target) {
    return queues.computeIfAbsent(
        target, to -> new FetchQueue<>(channels, to.peer, to.priority, stripe.random().nextLong()));
  }

  private EntryRanges wanted(AgentReplica agent, EntryRanges overdue, EntryRanges theirs) {
    // What is stored is on its way to being durable, unless it may be the wrong account or this
    // replica has no vote to replicate it with.
    EntryRanges present =
        agent.isContested() || !agent.squad.votes() ? agent.durable() : logs.held(agent.index);
    return overdue
        .sharedWith(theirs)
        .minus(present)
        .minus(logs.store().shipping().underWay(agent.index));
  }

  private void send(Request request) {
    open.add(request);
    queueTo(request.target).send(request, request.wants, request.inBlocks, stripe.nowMs());
  }

  /** An answer is stored however late it comes. */
  public void onFetchResponse(Peer peer, Priority priority, PeerMessage.FetchResponse response) {
    Request request =
        queueTo(new Target(peer, priority))
            .answered(response.id(), stripe.nowMs(), lost -> finish(lost, true));
    if (request == null) {
      return;
    }
    if (request.inBlocks && takeBlocks(request, response.blocks())) {
      // The next are fetched while these are written.
      finishInTurn(request, true);
      return;
    }
    List<EncodedBatch> adopted = new ArrayList<>();
    Scheduler scheduler = stripe.scheduler();
    for (ShippedBlock block : response.blocks()) {
      scheduler.run(
          priority,
          () ->
              block.unpack(columns).stream().mapToInt(batch -> adopt(peer, batch, adopted)).sum());
    }
    for (EncodedBatch batch : response.batches()) {
      scheduler.run(priority, () -> adopt(peer, batch, adopted));
    }
    scheduler.run(
        priority,
        () -> {
          logs.store().sync(() -> settle(request, adopted));
          return 0;
        });
  }

  /** Says whether the store has taken them as they are. */
  private boolean takeBlocks(Request request, List<ShippedBlock> blocks) {
    Peer supplier = request.target.peer;
    for (ShippedBlock block : blocks) {
      AgentReplica agent = replicas.sharedWith(supplier, block.agent());
      if (agent == null || !copy.takesBlocks(agent)) {
        return false;
      }
    }
    return logs.store().shipping().take(blocks, held -> settleBlocks(supplier, held));
  }

  private void settleBlocks(Peer supplier, List<ShippedBlock> held) {
    for (ShippedBlock block : held) {
      AgentReplica agent = replicas.agent(block.agent());
      RareBranch.REPAIR_TAKES_STORED_BLOCKS.reached();
      if (agent == null || !copy.settleBlock(agent, block, supplier)) {
        stripe
            .scheduler()
            .defer(
                Priority.BULK,
                () ->
                    block.unpack(columns).stream()
                        .mapToInt(batch -> settle(batch, supplier, false))
                        .sum());
      } else if (block.log() == LogKind.EVENTS) {
        stripe.count(Counters.Name.EVENTS_REPAIRED, block.count());
      }
    }
    if (!yielding) {
      fetchSoon.request();
    }
  }

  private int adopt(Peer peer, EncodedBatch batch, List<EncodedBatch> adopted) {
    AgentReplica agent = replicas.sharedWith(peer, batch.agent());
    if (agent != null && copy.adopt(agent, batch)) {
      adopted.add(batch);
    }
    return batch.count();
  }

  private void settle(Request request, List<EncodedBatch> synced) {
    Priority priority = request.target.priority;
    for (EncodedBatch batch : synced) {
      stripe
          .scheduler()
          .run(priority, () -> settle(batch, request.target.peer, priority == Priority.LIVE));
    }
    finishInTurn(request, !synced.isEmpty());
  }

  private void finishInTurn(Request request, boolean askAgain) {
    Priority priority = request.target.priority;
    stripe
        .scheduler()
        .run(
            priority,
            () -> {
              finish(request, askAgain);
              if (!yielding || priority == Priority.LIVE) {
                fetch();
              }
              return 0;
            });
  }

  private int settle(EncodedBatch batch, Peer supplier, boolean urgent) {
    AgentReplica agent = replicas.agent(batch.agent());
    if (agent != null
        && copy.settle(agent, batch, supplier, urgent) != null
        && batch.log() == LogKind.EVENTS) {
      stripe.count(Counters.Name.EVENTS_REPAIRED, batch.count());
    }
    return batch.count();
  }

  private void finish(Request request, boolean askAgain) {
    open.remove(request);
    release(request, askAgain);
  }

  /** Its agents wait for it no longer. */
  private void release(Request request, boolean askAgain) {
    request.overdue.forEach(
        (agent, overdue) -> {
          if (requested.remove(agent, request) && askAgain) {
            waiting.put(agent, overdue);
          }
        });
  }
}
