package jigsaw.evidence.retention;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.core.log.LogBase;
import jigsaw.core.report.Coverage;
import jigsaw.core.spec.Mission;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.evidence.store.Expiry;
import jigsaw.summary.retention.Truncator;

/** One round of retention on one stripe: finds each agent's next base, and frees the space. */
public final class ExpiryRound {
  private final StripeContext stripe;
  private final StoredLogs logs;
  private final Expiry expiry;
  private final Replicas replicas;
  private final ExpiryConsent consent;
  private final BaseExchange bases;
  private final ExpiryTerms terms;
  private final Consumer<Map<Integer, Long>> done;
  private final Deque<AgentReplica> left = new ArrayDeque<>();
  private final List<LogBase> found = new ArrayList<>();
  private long agedGeneration;

  /** {@code done} is given, by agent, the last number of its base. */
  public ExpiryRound(
      StripeContext stripe,
      StoredLogs logs,
      Replicas replicas,
      ExpiryConsent consent,
      BaseExchange bases,
      ExpiryTerms terms,
      Consumer<Map<Integer, Long>> done) {
    this.stripe = stripe;
    this.logs = logs;
    this.expiry = logs.store().expiry();
    this.replicas = replicas;
    this.consent = consent;
    this.bases = bases;
    this.terms = terms;
    this.done = done;
  }

  public void start() {
    expiry.closeGeneration();
    replicas.squads().stream()
        .filter(squad -> terms.squads().contains(squad.index))
        .forEach(squad -> left.addAll(squad.agents()));
    expiry.findGenerationBefore(
        terms.nowMs() - terms.keepMs(),
        generation -> {
          agedGeneration = generation;
          cutNext();
        });
  }

  private void cutNext() {
    AgentReplica agent = left.poll();
    while (agent != null && !mayCut(agent)) {
      agent = left.poll();
    }
    if (!terms.needs().holdsFor(stripe.mission())) {
      // A fold may already have counted, for an added place, what the round would let expire.
      finish();
      return;
    }
    if (agent == null) {
      consent.seek(found, agreed -> bases.adopt(agreed ? found : List.of(), this::reclaim));
      return;
    }
    Mission mission = stripe.mission();
    Coverage sealed = Objects.requireNonNull(agent.squad.fold()).coverage(agent.index);
    LogBase present = logs.store().base(agent.index);
    expiry.study(
        agent.index,
        agedGeneration,
        log -> Optional.ofNullable(Truncator.next(mission, sealed, present, log, terms.needs())),
        next -> {
          next.ifPresent(found::add);
          cutNext();
        });
  }

  /**
   * A replica that is not reconciled may lack markers, or have a disk whose ages mean nothing yet.
   * A standby is sent the bases.
   */
  private boolean mayCut(AgentReplica agent) {
    return agent.squad.isReconciled() && agent.squad.fold() != null && agedGeneration > 0;
  }

  private void reclaim() {
    expiry.reclaim(terms.nowMs() - 2 * terms.keepMs(), this::finish);
  }

  private void finish() {
    Map<Integer, Long> baseSeqs = new TreeMap<>();
    for (SquadReplica squad : replicas.squads()) {
      for (AgentReplica agent : squad.agents()) {
        LogBase base = logs.store().base(agent.index);
        if (base != null) {
          baseSeqs.put(agent.index, base.lastSeq());
        }
      }
    }
    done.accept(baseSeqs);
  }
}
