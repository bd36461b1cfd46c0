package jigsaw.mission.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import jigsaw.core.decide.Recall;
import jigsaw.core.probe.RareBranch;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.Loop;
import jigsaw.mission.ledger.DamagedLedgerException;
import jigsaw.mission.ledger.Ledger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's part in recalls: it reads the pages off its loop, and queues them for the log. */
final class Recalls {
  private static final Logger LOG = LoggerFactory.getLogger(Recalls.class);
  private static final int MOST_UNDER_WAY = 256;
  private static final int MOST_QUEUED_BYTES = 1 << 20;

  /** With these, an entry takes a few milliseconds to apply, and new Violations wait no longer. */
  private static final int ENTRY_BYTES = 32 << 10;

  private static final int ENTRY_PARTS = 64;
  private static final int READ_AT_ONCE = 16;
  private static final long RETRY_MICROS = 300_000;

  private final ShardState state;
  private final Loop loop;
  private final ArchiveReader reader;
  private final Runnable handOver;
  private final Runnable onParts;
  private final Set<Recall.Id> underWay = new HashSet<>();
  private final Deque<Recall.Part> parts = new ArrayDeque<>();
  private long queuedBytes;
  private boolean reading;

  Recalls(ShardState state, Loop loop, ArchiveReader reader, Runnable onParts, Runnable handOver) {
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
    if (reading || queuedBytes > MOST_QUEUED_BYTES || !state.isDeciderAtHand()) {
      return;
    }
    if (!state.decider().hasRecalls()) {
      underWay.clear();
      reader.delay().forget();
      return;
    }
    List<Recall> open = state.decider().recalls().limit(MOST_UNDER_WAY).toList();
    underWay.retainAll(open.stream().map(Recall::id).collect(Collectors.toSet()));
    List<Recall> fresh =
        open.stream()
            .filter(recall -> !underWay.contains(recall.id()))
            .limit(READ_AT_ONCE)
            .toList();
    if (!fresh.isEmpty()) {
      reading = true;
      List<Supplier<List<Recall.Part>>> tasks = fresh.stream().map(this::taskFor).toList();
      reader.worker().execute(() -> read(fresh, tasks));
    }
  }

  boolean hasParts() {
    return !parts.isEmpty();
  }

  /** The parts for the next entry. */
  List<Recall.Part> takeParts() {
    List<Recall.Part> taken = new ArrayList<>();
    int bytes = 0;
    while (!parts.isEmpty() && bytes < ENTRY_BYTES && taken.size() < ENTRY_PARTS) {
      taken.add(parts.remove());
      bytes += taken.getLast().sizeBytes();
    }
    queuedBytes -= bytes;
    return taken;
  }

  private Supplier<List<Recall.Part>> taskFor(Recall recall) {
    Ledger ledger = reader.ledger();
    Supplier<List<Verdict>> settled = ledger.settled(recall.settledSpan());
    return () ->
        recall.read(
            address -> reader.delay().read(() -> ledger.archived(address)),
            () -> reader.delay().read(settled));
  }

  private void read(List<Recall> recalls, List<Supplier<List<Recall.Part>>> tasks) {
    try {
      List<Recall.Part> read = tasks.stream().flatMap(task -> task.get().stream()).toList();
      loop.execute(() -> onRead(recalls, read));
    } catch (DamagedLedgerException e) {
      LOG.warn("{}; repairing it from the other members", e.getMessage());
      loop.execute(
          () -> {
            reader.repair().scrub();
            loop.schedule(RETRY_MICROS, () -> reading = false);
          });
    }
  }

  private void onRead(List<Recall> recalls, List<Recall.Part> read) {
    reading = false;
    recalls.forEach(recall -> underWay.add(recall.id()));
    parts.addAll(read);
    queuedBytes += read.stream().mapToLong(Recall.Part::sizeBytes).sum();
    onParts.run();
    update();
  }
}
