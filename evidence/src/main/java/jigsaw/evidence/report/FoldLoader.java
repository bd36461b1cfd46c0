package jigsaw.evidence.report;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.report.FoldSink;
import jigsaw.evidence.context.StoredLogs;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.state.AgentReplica;
import jigsaw.evidence.state.FoldSnapshot;
import jigsaw.evidence.state.OpenReports;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.migration.FormerFold;
import jigsaw.summary.SquadFold;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a squad's fold from the latest state that can be used. */
record FoldLoader(
    StripeContext stripe, StoredLogs logs, Reports reports, Predicate<Marker> unrevoked) {
  private static final Logger LOG = LoggerFactory.getLogger(FoldLoader.class);

  /** Queues the snapshot's open reports too, and so ahead of any coverage from the fold. */
  SquadFold load(SquadReplica squad, FoldSink sink) {
    FoldSnapshot latest = squad.snapshots.latest();
    FoldSnapshot used = latest;
    SquadFold fold = null;
    while (used != null && (fold = restored(squad, sink, used.fold(), used.open())) == null) {
      squad.snapshots.fallBack();
      used = squad.snapshots.latest();
    }
    if (fold == null) {
      fold = newFold(squad, sink);
      basesOf(squad).forEach(fold::skipTo);
    }
    if (latest != null && !latest.equals(used)) {
      inherit(squad, fold, latest);
    }
    for (AgentReplica agent : squad.agents()) {
      if (!agent.disputes.isEmpty()) {
        fold.twoAccounts(agent.index, agent.disputes.first(0));
      }
    }
    return fold;
  }

  private void inherit(SquadReplica squad, SquadFold fold, FoldSnapshot unusable) {
    try {
      fold.inherit(readerOf(squad, unusable.fold()));
    } catch (MalformedException e) {
      LOG.warn("long budgets wait for the new fold: {}", e.getMessage());
    }
  }

  /** The same fold under the stripe's present mission version, or null if it cannot be had. */
  @Nullable SquadFold carryOver(SquadReplica squad, FoldSink sink, SquadFold earlier) {
    ByteWriter state = new ByteWriter(16 << 10);
    earlier.write(state);
    return restored(squad, sink, state.toBytes(), null);
  }

  /** Null if the state is unusable, or needs evidence that has expired. */
  private @Nullable SquadFold restored(
      SquadReplica squad, FoldSink sink, byte[] state, @Nullable OpenReports open) {
    SquadFold fold = newFold(squad, sink);
    try {
      fold.restore(readerOf(squad, state));
      if (!basesOf(squad).stream().allMatch(fold::hasPassed)
          || fold.lacksSightings(stripe.loop().wallMs())) {
        return null;
      }
      if (open != null) {
        reports.inherit(open);
      }
      return fold;
    } catch (MalformedException e) {
      RareBranch.SQUAD_IS_FOLDED_ANEW.reached();
      LOG.warn(
          "folding squad {} anew, from an earlier state if it has one: {}",
          squad.index,
          e.getMessage());
      return null;
    }
  }

  private ByteReader readerOf(SquadReplica squad, byte[] state) {
    return new ByteReader(FormerFold.migrate(stripe.rulebook().mission(), squad.index, state));
  }

  private SquadFold newFold(SquadReplica squad, FoldSink sink) {
    return new SquadFold(
        stripe.rulebook(),
        squad.index,
        new DurableEvents(logs.store(), logs.old, logs.promised, agent -> durableOf(squad, agent)),
        sink,
        unrevoked);
  }

  private RangeSet durableOf(SquadReplica squad, int agent) {
    return squad.agents().get(stripe.rulebook().roster().slotOf(agent)).durable().events();
  }

  private List<LogBase> basesOf(SquadReplica squad) {
    return squad.agents().stream()
        .map(agent -> logs.store().base(agent.index))
        .filter(Objects::nonNull)
        .toList();
  }
}
