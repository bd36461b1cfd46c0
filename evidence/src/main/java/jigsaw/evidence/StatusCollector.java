package jigsaw.evidence;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.intake.Sessions;
import jigsaw.evidence.query.AgentStatus;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.evidence.query.TierStatus;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.host.Slices;

/** Takes a stripe's status a squad at a time. All at once would hold up its evidence for 10 ms. */
final class StatusCollector {
  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Replicas replicas;
  private final Sessions sessions;
  private final Slices slices;

  StatusCollector(StripeContext stripe, StoredLogs logs, Replicas replicas, Sessions sessions) {
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.sessions = sessions;
    this.slices = new Slices(stripe.loop());
  }

  void take(Consumer<TierStatus> taken) {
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
          for (AgentReplica agent : squad.agents()) {
            agents.add(agent.status(sessions.isConnected(agent), stripe.loop().wallMs()));
          }
          return true;
        });
  }
}
