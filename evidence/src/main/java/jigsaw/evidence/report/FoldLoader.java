package jigsaw.evidence.report;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Rulebook;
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

  /** A new fold with a snapshot's state, which {@code rest} makes ready on the stripe's loop. */
  private record Decoded(SquadFold fold, Runnable rest) {}

  /**
   * The decoding of a squad's latest snapshot, which is most of a takeover's work. A worker and the
   * loop may both offer to do it, and the first does.
   */
  final class Decoding implements Runnable {
    final SquadReports sink;
    private final SquadReplica squad;
    private final Rulebook rulebook = stripe.rulebook();
    private final @Nullable FoldSnapshot snapshot;
    private final AtomicBoolean claimed = new AtomicBoolean();
    private volatile boolean done;
    private @Nullable Decoded decoded;

    Decoding(SquadReplica squad, SquadReports sink) {
      this.squad = squad;
      this.sink = sink;
      snapshot = squad.snapshots.latest();
    }

    @Override
    public void run() {
      if (claim()) {
        decoded = snapshot == null ? null : decode(rulebook, squad, sink, snapshot.fold());
        done = true;
      }
    }

    /** Whether nobody had begun it. Nobody else will after this. */
    boolean claim() {
      return claimed.compareAndSet(false, true);
    }

    boolean isDone() {
      return done;
    }

    boolean isUnderWay() {
      return claimed.get() && !done;
    }

    /** The mission may have changed meanwhile, or the snapshot have been dropped. */
    @SuppressWarnings("ReferenceEquality") // Equal ones would be too dear to compare.
    private @Nullable Decoded of(FoldSnapshot wanted) {
      return done && wanted == snapshot && rulebook == stripe.rulebook()
          ? decoded
          : decode(stripe.rulebook(), squad, sink, wanted.fold());
    }
  }

  /** Queues the snapshot's open reports too, and so ahead of any coverage from the fold. */
  SquadFold load(Decoding decoding) {
    SquadReplica squad = decoding.squad;
    FoldSnapshot latest = squad.snapshots.latest();
    FoldSnapshot used = latest;
    SquadFold fold = null;
    while (used != null && (fold = restored(squad, decoding.of(used), used.open())) == null) {
      squad.snapshots.fallBack();
      used = squad.snapshots.latest();
    }
    if (fold == null) {
      fold = newFold(stripe.rulebook(), squad, decoding.sink);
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
      fold.inherit(readerOf(stripe.rulebook(), squad, unusable.fold()));
    } catch (MalformedException e) {
      LOG.warn("long budgets wait for the new fold: {}", e.getMessage());
    }
  }

  /** The same fold under the stripe's present mission version, or null if it cannot be had. */
  @Nullable SquadFold carryOver(SquadReplica squad, FoldSink sink, SquadFold earlier) {
    ByteWriter state = new ByteWriter(16 << 10);
    earlier.write(state);
    return restored(squad, decode(stripe.rulebook(), squad, sink, state.toBytes()), null);
  }

  /** Null if the state cannot be read. Any thread may call this. */
  private @Nullable Decoded decode(
      Rulebook rulebook, SquadReplica squad, FoldSink sink, byte[] state) {
    SquadFold fold = newFold(rulebook, squad, sink);
    try {
      return new Decoded(fold, fold.decode(readerOf(rulebook, squad, state)));
    } catch (MalformedException e) {
      noteUnusable(squad, e);
      return null;
    }
  }

  /** Null if the state is unusable, or needs evidence that has expired. */
  private @Nullable SquadFold restored(
      SquadReplica squad, @Nullable Decoded decoded, @Nullable OpenReports open) {
    if (decoded == null) {
      return null;
    }
    SquadFold fold = decoded.fold;
    try {
      decoded.rest.run();
      if (!basesOf(squad).stream().allMatch(fold::hasPassed)
          || fold.lacksSightings(stripe.loop().wallMs())) {
        return null;
      }
      if (open != null) {
        reports.inherit(open);
      }
      return fold;
    } catch (MalformedException e) {
      noteUnusable(squad, e);
      return null;
    }
  }

  private static void noteUnusable(SquadReplica squad, MalformedException cause) {
    RareBranch.SQUAD_IS_FOLDED_ANEW.reached();
    LOG.warn(
        "folding squad {} anew, from an earlier state if it has one: {}",
        squad.index,
        cause.getMessage());
  }

  private static ByteReader readerOf(Rulebook rulebook, SquadReplica squad, byte[] state) {
    return new ByteReader(FormerFold.migrate(rulebook.mission(), squad.index, state));
  }

  private SquadFold newFold(Rulebook rulebook, SquadReplica squad, FoldSink sink) {
    return new SquadFold(
        rulebook,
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
