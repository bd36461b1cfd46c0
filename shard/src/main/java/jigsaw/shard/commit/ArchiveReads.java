package jigsaw.shard.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.archive.ArchiveRead;
import jigsaw.host.Loop;
import jigsaw.shard.ledger.DamagedLedgerException;
import jigsaw.shard.ledger.Ledger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's part in archive reads: it reads the pages off its loop, and queues them for the log.
 */
final class ArchiveReads {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveReads.class);
  private static final int MOST_UNDER_WAY = 256;
  private static final int MOST_QUEUED_BYTES = 1 << 20;

  /** With these, an entry takes a few milliseconds to apply, and new Violations wait no longer. */
  private static final int ENTRY_BYTES = 32 << 10;

  private static final int ENTRY_PARTS = 64;
  private static final int READ_AT_ONCE = 16;
  private static final long RETRY_MICROS = 300_000;

  private final LeaderState state;
  private final Loop loop;
  private final Executor onceStored;
  private final ArchiveReader reader;
  private final Runnable handOver;
  private final Runnable onParts;
  private final Set<ArchiveRead.Id> underWay = new HashSet<>();
  private final Deque<ArchiveRead.Part> parts = new ArrayDeque<>();
  private long queuedBytes;
  private boolean reading;
  private volatile boolean ended;

  ArchiveReads(
      LeaderState state,
      Loop loop,
      Executor onceStored,
      ArchiveReader reader,
      Runnable onParts,
      Runnable handOver) {
    this.onceStored = onceStored;
    this.handOver = handOver;
    this.state = state;
    this.loop = loop;
    this.reader = reader;
    this.onParts = onParts;
  }

  /** Starts to read the next few. */
  void update() {
    if (reading && reader.delay().shouldHandOver(loop.monotonicNanos())) {
      RareBranch.LEADER_YIELDS_TO_SLOW_ARCHIVE.reached();
      LOG.warn("the disk is slow to read the archive; offering the lead to another member");
      handOver.run();
    }
    if (reading || queuedBytes > MOST_QUEUED_BYTES) {
      return;
    }
    if (!state.latestDecider().hasArchiveReads()) {
      underWay.clear();
      reader.delay().forget();
      return;
    }
    List<ArchiveRead> open = state.latestDecider().archiveReads().limit(MOST_UNDER_WAY).toList();
    underWay.retainAll(open.stream().map(ArchiveRead::id).collect(Collectors.toSet()));
    List<ArchiveRead> fresh =
        open.stream()
            .filter(archiveRead -> !underWay.contains(archiveRead.id()))
            .limit(READ_AT_ONCE)
            .toList();
    if (!fresh.isEmpty()) {
      reading = true;
      onceStored.execute(
          () -> {
            List<Supplier<List<ArchiveRead.Part>>> tasks =
                fresh.stream().map(this::taskFor).toList();
            reader.worker().execute(() -> read(fresh, tasks));
          });
    }
  }

  /** The leadership is over. Its reads must not keep a slow disk from those of the next one. */
  void end() {
    ended = true;
  }

  boolean hasParts() {
    return !parts.isEmpty();
  }

  /** The parts for the next entry. */
  List<ArchiveRead.Part> takeParts() {
    List<ArchiveRead.Part> taken = new ArrayList<>();
    int bytes = 0;
    while (!parts.isEmpty() && bytes < ENTRY_BYTES && taken.size() < ENTRY_PARTS) {
      taken.add(parts.remove());
      bytes += taken.getLast().sizeBytes();
    }
    queuedBytes -= bytes;
    return taken;
  }

  private Supplier<List<ArchiveRead.Part>> taskFor(ArchiveRead archiveRead) {
    Ledger ledger = reader.ledger();
    Supplier<List<Verdict>> settled = ledger.settled(archiveRead.settledSpan());
    return () ->
        archiveRead.read(
            address -> reader.delay().read(() -> ledger.archived(address)),
            () -> reader.delay().read(settled));
  }

  private void read(List<ArchiveRead> archiveReads, List<Supplier<List<ArchiveRead.Part>>> tasks) {
    try {
      List<ArchiveRead.Part> read =
          tasks.stream().takeWhile(_ -> !ended).flatMap(task -> task.get().stream()).toList();
      loop.execute(() -> onRead(archiveReads, read));
    } catch (DamagedLedgerException e) {
      LOG.warn("{}; repairing it from the other members", e.getMessage());
      loop.execute(
          () -> {
            reader.scrub().run();
            loop.schedule(RETRY_MICROS, () -> reading = false);
          });
    }
  }

  private void onRead(List<ArchiveRead> archiveReads, List<ArchiveRead.Part> read) {
    if (ended) {
      return;
    }
    reading = false;
    archiveReads.forEach(archiveRead -> underWay.add(archiveRead.id()));
    parts.addAll(read);
    queuedBytes += read.stream().mapToLong(ArchiveRead.Part::sizeBytes).sum();
    onParts.run();
    update();
  }
}
