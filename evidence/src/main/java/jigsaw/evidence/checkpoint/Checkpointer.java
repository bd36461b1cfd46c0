package jigsaw.evidence.checkpoint;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.probe.RareBranch;
import jigsaw.evidence.context.Counters;
import jigsaw.evidence.context.Priority;
import jigsaw.evidence.context.Scheduler;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.query.TierStatus;
import jigsaw.evidence.report.Folds;
import jigsaw.evidence.report.Reports;
import jigsaw.evidence.state.FoldSnapshot;
import jigsaw.evidence.state.OpenReports;
import jigsaw.evidence.state.Replicas;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.evidence.state.SquadReplica.Role;
import jigsaw.host.Disk;
import jigsaw.host.Loop;
import jigsaw.summary.SquadFold;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes snapshots of the squads that this stripe folds, ships them, and saves every squad's latest
 * one. It encodes one squad in each slice and writes on a worker, so as not to hold up the loop.
 * The open reports are taken last, so they include all that any of the snapshots had reported; that
 * they may include more is harmless, as merges are idempotent.
 */
public final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
  private static final String FILE = "checkpoint";

  /** A change applies from a window's start, so snapshots are set aside this long before one. */
  private static final long ASIDE_LEAD_MS = 1000;

  private static final long SHORTEST_ASIDE_MS = 10_000;

  /** A restart can afford to read more than a takeover, so not every round is saved. */
  private static final long LEAST_SAVE_GAP_MS = 4500;

  /** By then the peers' snapshots of the same round have come. */
  private static final long SAVE_DELAY_MS = 2000;

  private static final long NEVER = Long.MAX_VALUE;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Encoded(SquadFold fold, long size, byte[] bytes) {}

  private final StripeContext stripe;
  private final Replicas replicas;
  private final Folds folds;
  private final Reports reports;
  private final SnapshotShipping shipping;
  private final Disk disk;
  private final Loop worker;
  private final Deque<SquadReplica> left = new ArrayDeque<>();
  private final Map<SquadReplica, Encoded> encoded = new LinkedHashMap<>();
  private final ByteWriter out = new ByteWriter(16 << 10);
  private final SnapshotSchedule schedule;
  private long saveDueMs = NEVER;
  private long savedMs = Long.MIN_VALUE / 2;
  private long asideTurn;
  private long foldsBegun;
  private long eventsAtLastRound;
  private boolean encoding;
  private boolean writing;

  /** Tells whether there is anything new to save. */
  private long savedSize;

  public Checkpointer(
      StripeContext stripe,
      Replicas replicas,
      Folds folds,
      Reports reports,
      SnapshotShipping shipping,
      Disk disk,
      Loop worker) {
    this.stripe = stripe;
    this.replicas = replicas;
    this.folds = folds;
    this.reports = reports;
    this.shipping = shipping;
    this.disk = disk;
    this.worker = worker;
    this.schedule = new SnapshotSchedule(stripe.random(), stripe.nowMs());
  }

  /** Blocks. Without a usable checkpoint, all stored evidence is confirmed and folded again. */
  public static Checkpoint load(Disk disk, StripeContext stripe) {
    byte[] file = disk.readAll(FILE);
    try {
      return file == null
          ? Checkpoint.NONE
          : Checkpoint.read(file, stripe.rulebook(), stripe.peers().self());
    } catch (MalformedException e) {
      RareBranch.CHECKPOINT_IS_UNUSABLE.reached();
      LOG.warn("reading all stored evidence, as a checkpoint is unusable: {}", e.getMessage());
      return Checkpoint.NONE;
    }
  }

  public void tick() {
    long windowMs = stripe.mission().windowMs();
    long periodMs = windowMs * Math.ceilDiv(SHORTEST_ASIDE_MS, windowMs);
    long turn = (stripe.loop().wallMs() + ASIDE_LEAD_MS) / periodMs;
    if (turn != asideTurn) {
      asideTurn = turn;
      replicas.squads().forEach(squad -> squad.snapshots.setAside());
    }
    long nowMs = stripe.nowMs();
    if (nowMs >= saveDueMs && !writing) {
      saveDueMs = NEVER;
      savedMs = nowMs;
      save();
    }
    if (!encoding && schedule.mayBeDue(nowMs) && isDue(nowMs)) {
      encoding = true;
      eventsAtLastRound = folds.eventsFolded();
      left.addAll(folds.running());
      stripe.scheduler().defer(Priority.REPLAY, this::step);
    }
  }

  /** A peer has restarted, or the placement or the mission has changed. */
  public void hurry() {
    schedule.unsettle(stripe.nowMs());
  }

  private boolean isDue(long nowMs) {
    boolean changingHands = folds.begun() != foldsBegun;
    foldsBegun = folds.begun();
    for (SquadReplica squad : folds.running()) {
      changingHands |= squad.isOutrankedByOneHeard(nowMs);
    }
    if (changingHands) {
      hurry();
    }
    return schedule.isDue(nowMs, folds.eventsFolded() - eventsAtLastRound);
  }

  private int step() {
    SquadReplica squad = left.poll();
    if (squad == null) {
      finish();
    } else {
      SquadFold fold = squad.fold();
      if (fold != null) {
        out.clear();
        fold.write(out);
        encoded.put(squad, new Encoded(fold, fold.size(), out.toBytes()));
      }
      stripe.scheduler().defer(Priority.REPLAY, this::step);
    }
    return Scheduler.READ_EVENTS / 2;
  }

  private void finish() {
    // A fold that has been replaced meanwhile may have had its reports dropped with it.
    encoded.entrySet().removeIf(entry -> !entry.getValue().fold.equals(entry.getKey().fold()));
    if (!encoded.isEmpty() && !reports.hasOverflowed()) {
      OpenReports open = reports.open();
      List<FoldSnapshot> taken = new ArrayList<>();
      encoded.forEach(
          (squad, state) -> {
            FoldSnapshot snapshot = new FoldSnapshot(squad.index, state.size, state.bytes, open);
            squad.snapshots.keepIfLater(snapshot);
            // A peer that is active too would take it as leave to stand by.
            if (squad.role() == Role.FOLDING) {
              taken.add(snapshot);
            }
          });
      shipping.ship(taken);
    }
    long nowMs = stripe.nowMs();
    long bytes = encoded.values().stream().mapToLong(state -> state.bytes.length).sum();
    schedule.taken(nowMs, stripe.loop().wallMs(), bytes);
    saveDueMs = Math.min(saveDueMs, Math.max(nowMs + SAVE_DELAY_MS, savedMs + LEAST_SAVE_GAP_MS));
    encoded.clear();
    encoding = false;
  }

  private void save() {
    List<FoldSnapshot> snapshots =
        replicas.squads().stream()
            .map(squad -> squad.snapshots.latest())
            .filter(Objects::nonNull)
            .toList();
    long size = folds.batchesDurable() + snapshots.stream().mapToLong(FoldSnapshot::size).sum();
    if (size == savedSize) {
      return;
    }
    savedSize = size;
    writing = true;
    Map<Integer, List<EntryRanges>> durable = new TreeMap<>();
    replicas.squads().forEach(squad -> durable.put(squad.index, squad.copyOfDurable()));
    Checkpoint checkpoint = new Checkpoint(durable, snapshots);
    worker.execute(() -> write(checkpoint));
  }

  private void write(Checkpoint checkpoint) {
    byte[] file = checkpoint.toBytes(stripe.mission());
    // On a full disk the last checkpoint stands; a restart then only has more to read.
    boolean fits = disk.freeBytes() > 2L * file.length + TierStatus.RESERVE_BYTES / 4;
    if (fits) {
      disk.replace(FILE, file);
    }
    stripe
        .loop()
        .execute(
            () -> {
              writing = false;
              stripe.count(Counters.Name.CHECKPOINTS, fits ? 1 : 0);
              stripe.count(Counters.Name.CHECKPOINT_BYTES, fits ? file.length : 0);
            });
  }
}
