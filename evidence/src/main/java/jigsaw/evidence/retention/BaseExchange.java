package jigsaw.evidence.retention;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.peer.Peer;
import jigsaw.evidence.peer.PeerChannels;
import jigsaw.evidence.peer.PeerMessage;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.summary.SquadFold;

/** Keeps a squad's replicas on the same bases: the latest one that any of them has made. */
public final class BaseExchange {
  private static final long RESEND_MS = 500;

  private record Sent(int node, int agent) {}

  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final PeerChannels channels;
  private final Set<Sent> sentLately = new HashSet<>();

  /** By agent, how far its log may have expired unaware of an added place that looks back there. */
  private final Map<Integer, Long> unawareSeqs = new HashMap<>();

  private long forgetAtMs = Long.MIN_VALUE;

  public BaseExchange(
      StripeContext stripe, StoredLogs logs, Replicas replicas, PeerChannels channels) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.channels = channels;
  }

  /**
   * A peer that is behind is sent the base; one that is ahead is shown that this replica is behind.
   */
  public void onSummary(Peer peer, PeerMessage.Summary summary) {
    AgentReplica agent = replicas.sharedWith(peer, summary.agent());
    if (agent == null || summary.baseVersion() == agent.baseVersion()) {
      return;
    }
    if (stripe.nowMs() >= forgetAtMs) {
      sentLately.clear();
      forgetAtMs = stripe.nowMs() + RESEND_MS;
    }
    if (sentLately.add(new Sent(peer.node, agent.index))) {
      LogBase base = logs.store().base(agent.index);
      if (base != null && LogBase.maySupersede(agent.baseVersion(), summary.baseVersion())) {
        send(List.of(peer), Priority.BULK, base);
      } else {
        channels.send(peer, Priority.LIVE, agent.summary());
      }
    }
  }

  /** Adopts this replica's own bases. Peers' folds may be waiting, so they hear before the sync. */
  void adopt(List<LogBase> made, Runnable synced) {
    made.forEach(this::announce);
    logs.store().expiry().adopt(made, synced);
  }

  private void announce(LogBase base) {
    AgentReplica agent = replicas.agent(base.agent());
    if (agent != null) {
      send(agent.squad.peers(), Priority.LIVE, base);
    }
  }

  private void send(List<Peer> peers, Priority priority, LogBase base) {
    channels.send(
        peers,
        priority,
        new PeerMessage.NewBase(base, stripe.mission().changeNumber(), unawareSeq(base.agent())));
  }

  long unawareSeq(int agent) {
    return unawareSeqs.getOrDefault(agent, 0L);
  }

  /** No disk says what was known when its bases were made. */
  public void start() {
    List<LogBase> _ = notePlacesAddedAfter(0);
  }

  /**
   * A peer that heard of the change first has heard nothing from here since, and may be waiting.
   */
  public void followMission(int changeNumberBefore) {
    notePlacesAddedAfter(changeNumberBefore).forEach(this::announce);
  }

  /** Returns the bases that reach into those places' past. */
  private List<LogBase> notePlacesAddedAfter(int changeNumber) {
    List<LogBase> unaware = new ArrayList<>();
    long sinceMs = stripe.rulebook().sinceMsOfPlacesAfter(changeNumber);
    for (SquadReplica squad : replicas.squads()) {
      for (AgentReplica agent : squad.agents()) {
        LogBase base = logs.store().expiry().latestBase(agent.index);
        if (base != null && base.throughMs() >= sinceMs) {
          unawareSeqs.put(agent.index, base.lastSeq());
          unaware.add(base);
        }
      }
    }
    return unaware;
  }

  public void onBase(Peer peer, PeerMessage.NewBase offer) {
    LogBase base = offer.base();
    AgentReplica agent = replicas.sharedWith(peer, base.agent());
    if (agent == null) {
      return;
    }
    boolean stillUnaware =
        offer.changeNumber() < stripe.mission().changeNumber()
            && base.throughMs() >= stripe.rulebook().sinceMsOfPlacesAfter(offer.changeNumber());
    long unawareSeq = stillUnaware ? base.lastSeq() : Math.min(base.lastSeq(), offer.unawareSeq());
    if (unawareSeq > 0) {
      unawareSeqs.merge(agent.index, unawareSeq, Math::max);
    }
    logs.store().expiry().adopt(List.of(sparing(agent, base, unawareSeq)), () -> {});
  }

  /**
   * A peer's base deletes nothing here that a verdict may name and the peer may not have known of:
   * what this replica keeps already, and what expired there unaware of an added place, if any run
   * of this replica may have counted it. The base that keeps more wins, so the peer then gets those
   * events back through repair.
   */
  private LogBase sparing(AgentReplica agent, LogBase offered, long unawareSeq) {
    LogBase own = logs.store().expiry().latestBase(agent.index);
    RangeSet events = own == null ? new RangeSet() : own.keptEvents().copy();
    RangeSet windows = own == null ? new RangeSet() : own.keptWindows().copy();
    long ownSeq = own == null ? 0 : own.lastSeq();
    RangeSet counted =
        logs.store()
            .heldEvents(agent.index)
            .within(ownSeq + 1, unawareSeq)
            .minus(logs.promised.withheld(agent.index));
    if (!counted.isEmpty()
        && (own == null ? 0 : own.throughMs())
            < agent.squad.foldedForChangesUntilMs(stripe.mission())) {
      events.addAll(counted);
      windows.addAll(
          logs.store()
              .heldWindows(agent.index)
              .within(own == null ? 0 : own.marker().window(), Long.MAX_VALUE));
    }
    // To keep what no replica holds would leave a gap that repair could never fill.
    return logs.store().holds(agent.index, events) ? offered.keeping(events, windows) : offered;
  }

  /**
   * Follows bases that the store has adopted.
   *
   * @return the squads whose folds need what has expired, and so must begin again
   */
  public Set<SquadReplica> follow(List<LogBase> adopted) {
    Set<SquadReplica> overtaken = new LinkedHashSet<>();
    for (LogBase base : adopted) {
      AgentReplica agent = replicas.agent(base.agent());
      if (agent != null) {
        agent.followStore(logs);
        agent.noteChange();
        SquadFold fold = agent.squad.fold();
        if (fold != null && !fold.hasPassed(base)) {
          overtaken.add(agent.squad);
        }
      }
    }
    stripe.count(Counters.Name.BASES_ADOPTED, adopted.size());
    return overtaken;
  }
}
