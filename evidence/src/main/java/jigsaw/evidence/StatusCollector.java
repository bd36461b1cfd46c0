package jigsaw.evidence;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.intake.Sessions;
import jigsaw.evidence.query.AgentStatus;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.evidence.query.TierLag;
import jigsaw.evidence.query.TierStatus;
import jigsaw.evidence.report.ReportStream;
import jigsaw.evidence.report.Reports;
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
  private final Reports reports;
  private final Slices slices;
  private final BacklogTrend ownLag = new BacklogTrend(TierLag.SQUADS);
  private final List<BacklogTrend> shardLags = new ArrayList<>();

  StatusCollector(
      StripeContext stripe,
      StoredLogs logs,
      Replicas replicas,
      Sessions sessions,
      Reports reports) {
    this.reports = reports;
    this.stripe = stripe;
    this.logs = logs;
    this.replicas = replicas;
    this.sessions = sessions;
    this.slices = new Slices(stripe.loop());
  }

  void tick() {
    long nowMs = stripe.nowMs();
    ownLag.tick(nowMs, sessions.behindMs(), this::owedEvents);
    for (int shard = 0; shard < reports.streams().size(); shard++) {
      if (shard == shardLags.size()) {
        shardLags.add(new BacklogTrend(TierLag.ofShard(shard)));
      }
      ReportStream stream = reports.streams().get(shard);
      shardLags.get(shard).tick(nowMs, stream.lagMs(), stream::uncommittedItems);
    }
  }

  /** An agent sends its live events first, so its backlog is a hole in its log. */
  private long owedEvents() {
    long owed = 0;
    for (SquadReplica squad : replicas.squads()) {
      for (AgentReplica agent : squad.agents()) {
        RangeSet held = agent.durable().events();
        long lacking = held.max() - held.size();
        owed += lacking > 0 && sessions.isConnected(agent) ? lacking : 0;
      }
    }
    return owed;
  }

  private List<TierLag> lags() {
    return Stream.concat(Stream.of(ownLag), shardLags.stream()).map(BacklogTrend::lag).toList();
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
                new TierStatus(
                    agents, squads, logs.isFull(), stripe.counters().snapshot(), lags()));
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
