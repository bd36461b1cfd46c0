package jigsaw.squad;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.rule.Rulebook;
import jigsaw.host.Disk;
import jigsaw.host.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes checkpoints without holding up the loop: one squad in each slice, then the uncommitted
 * reports, and the file on a worker. The reports are taken last, so they include all that any of
 * the saved folds had reported; that they may include more is harmless, as merges are idempotent.
 */
final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
  private static final String FILE = "checkpoint";
  private static final long INTERVAL_MS = 5000;

  private final StripeContext stripe;
  private final Replicas replicas;
  private final Reports reports;
  private final Disk disk;
  private final Loop worker;
  private long dueMs;
  private long savedChanges;
  private boolean underWay;
  private boolean abandoned;

  Checkpointer(StripeContext stripe, Replicas replicas, Reports reports, Disk disk, Loop worker) {
    this.stripe = stripe;
    this.replicas = replicas;
    this.reports = reports;
    this.disk = disk;
    this.worker = worker;
    // At a random phase, so that a squad's three replicas do not all pause together.
    this.dueMs = stripe.nowMs() + stripe.random().nextLong(INTERVAL_MS);
  }

  /** Blocks. Without a usable checkpoint, all stored evidence is confirmed and folded again. */
  static Checkpoint load(Disk disk, Rulebook rulebook) {
    byte[] file = disk.readAll(FILE);
    try {
      return file == null ? Checkpoint.NONE : Checkpoint.read(file, rulebook);
    } catch (MalformedException e) {
      LOG.warn("folding all stored evidence, as a checkpoint is unusable: {}", e.getMessage());
      return Checkpoint.NONE;
    }
  }

  /** Gives the loop the checkpoint that is on the disk. */
  void reload(Consumer<Checkpoint> loaded) {
    worker.execute(
        () -> {
          Checkpoint latest = load(disk, stripe.rulebook());
          stripe.loop().execute(() -> loaded.accept(latest));
        });
  }

  /** The folds have been replaced, so those that are saved so far no longer fit the reports. */
  void abandon() {
    abandoned = underWay;
  }

  void tick() {
    if (!underWay && stripe.nowMs() >= dueMs && replicas.parcelsFolded() != savedChanges) {
      underWay = true;
      abandoned = false;
      savedChanges = replicas.parcelsFolded();
      queueStep(new ArrayDeque<>(replicas.squads()), new TreeMap<>());
    }
  }

  private void queueStep(Deque<SquadReplica> left, Map<Integer, byte[]> saved) {
    stripe.scheduler().defer(Priority.REPLAY, () -> step(left, saved));
  }

  private int step(Deque<SquadReplica> left, Map<Integer, byte[]> saved) {
    SquadReplica squad = left.poll();
    if (abandoned || reports.streams().stream().anyMatch(ReportStream::overflowed)) {
      underWay = false;
      dueMs = stripe.nowMs() + INTERVAL_MS;
    } else if (squad == null) {
      Checkpoint checkpoint = new Checkpoint(saved, reports.save());
      worker.execute(() -> write(checkpoint));
    } else {
      ByteWriter out = new ByteWriter(16 << 10);
      squad.write(out);
      saved.put(squad.index, out.toBytes());
      queueStep(left, saved);
    }
    return Parcel.STEP_EVENTS / 2;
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
              underWay = false;
              dueMs = stripe.nowMs() + INTERVAL_MS;
              stripe.count(Counters.Name.CHECKPOINTS, fits ? 1 : 0);
              stripe.count(Counters.Name.CHECKPOINT_BYTES, fits ? file.length : 0);
            });
  }
}
