package jigsaw.squad.query;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.host.Slices;
import jigsaw.squad.ingest.Sessions;
import jigsaw.squad.state.AgentReplica;
import jigsaw.squad.state.Replicas;
import jigsaw.squad.state.SquadReplica;
import jigsaw.squad.state.StoredLogs;
import jigsaw.squad.state.StripeContext;

/** Takes a stripe's status a squad at a time. All at once would hold up its evidence for 10 ms. */
public final class StatusCollector {
  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final Sessions sessions;
  private final Slices slices;

  public StatusCollector(
      StripeContext stripe, StoredLogs logs, Replicas replicas, Sessions sessions) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.sessions = sessions;
    this.slices = new Slices(stripe.loop());
  }

  public void take(Consumer<TierStatus> taken) {
    Deque<SquadReplica> left = new ArrayDeque<>(replicas.squads());
    List<AgentStatus> agents = new ArrayList<>();
    List<SquadStatus> squads = new ArrayList<>();
    slices.repeat(
        () -> {
          SquadReplica squad = left.poll();
          if (squad == null) {
            taken.accept(
                new TierStatus(agents, squads, logs.isFull(), stripe.counters().snapshot()));
            return false;
          }
          squads.add(squad.status(stripe.nowMs(), logs.isFit()));
          squad.agents.forEach(agent -> agents.add(statusOf(agent)));
          return true;
        });
  }

  private AgentStatus statusOf(AgentReplica agent) {
    return new AgentStatus(
        agent.index,
        sessions.isConnected(agent),
        agent.lastHeardMs,
        agent.clockOffset.ms(),
        agent.problemsAt(stripe.loop().wallMs()));
  }
}
