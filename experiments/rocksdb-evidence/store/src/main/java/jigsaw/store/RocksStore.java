package jigsaw.store;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.store.RocksLogs.Table;
import org.jspecify.annotations.Nullable;

/**
 * The evidence store on RocksDB: one record for each batch in the wire's delta coding, and the
 * product's own group commit, so that the stripe's loop never waits for a write.
 */
public final class RocksStore implements EvidenceStore, GroupCommit.Source {
  private static final int READ_EVENTS = 1024;
  private static final int EVENTS_PER_SUMMARY = 1024;
  private static final int EAGER_COMMIT_BYTES = 1 << 20;
  private static final long MEASURE_DISK_MICROS = 1_000_000;

  /** One commit's content. */
  private record Changes(RocksLogs.Puts puts, List<EventBatch> batches, List<Marker> markers) {
    Changes() {
      this(new RocksLogs.Puts(), new ArrayList<>(), new ArrayList<>());
    }
  }

  private final Disk disk;
  private final Loop worker;
  private final RocksLogs db;
  private final Conflicts conflicts;
  private final GroupCommit commits;
  private final ByAgent<RocksSummary> summaries = new ByAgent<>(RocksSummary::new);
  private final ByteWriter value = new ByteWriter();
  private Changes filling = new Changes();
  private Changes writing = new Changes();
  private volatile long freeBytes;

  /** Recovers the store in the folder, blocking until that is done. */
  public RocksStore(Host host, Loop loop, String folder) {
    disk = host.disk(folder);
    worker = host.newWorker(folder + "-journal");
    db = new RocksLogs(disk.path().resolve("rocksdb"));
    conflicts = new Conflicts(disk);
    commits = new GroupCommit(loop, worker, this);
    db.forEachAgent(this::recover);
    measureDisk();
  }

  @Override
  public void append(EventBatch batch) {
    RangeSet held = heldEvents(batch.agent());
    long last = batch.lastSeq();
    for (long from = held.nextAbsent(batch.firstSeq());
        from <= last;
        from = held.nextAbsent(from)) {
      put(batch.slice(from, Math.min(last, held.nextPresent(from) - 1)));
    }
  }

  @Override
  public void append(Marker marker) {
    if (!heldWindows(marker.agent()).contains(marker.window())) {
      put(marker);
    }
  }

  /** Rewrites each record under its old key, so that records never overlap. */
  @Override
  public void supersede(EventBatch durable) {
    RangeSet held = heldEvents(durable.agent());
    for (long seq = held.nextPresent(durable.firstSeq()); seq <= durable.lastSeq(); ) {
      EventBatch old = recordsFrom(durable.agent(), seq, seq).getFirst();
      List<Event> events = new ArrayList<>(old.events());
      for (Event event : durable.slice(seq, Math.min(old.lastSeq(), durable.lastSeq())).events()) {
        events.set((int) (event.seq() - old.firstSeq()), event);
      }
      keepDifference(old, durable);
      put(new EventBatch(durable.agent(), events));
      seq = held.nextPresent(old.lastSeq() + 1);
    }
    append(durable);
  }

  @Override
  public void supersede(Marker durable) {
    Marker held = marker(durable.agent(), durable.window());
    if (held != null && !held.sameAccount(durable)) {
      keepConflict(held);
    }
    put(durable);
  }

  @Override
  public void keepConflict(EventBatch other) {
    for (long seq = other.firstSeq(); seq <= other.lastSeq(); ) {
      EventBatch held = read(other.agent(), seq, other.lastSeq());
      if (held != null && keepDifference(other, held)) {
        return;
      }
      seq = (held == null ? seq : held.lastSeq()) + 1;
    }
  }

  @Override
  public void keepConflict(Marker other) {
    keep(other.agent(), new Conflict.OfMarker(other));
  }

  @Override
  public List<Conflict> conflicts(int agent) {
    return conflicts.of(agent);
  }

  @Override
  public void sync(Runnable synced) {
    commits.await(0, synced);
  }

  @Override
  public void syncWithin(long delayMicros, Runnable synced) {
    commits.await(delayMicros, synced);
  }

  @Override
  public boolean isSynced(int agent) {
    return commits.isSynced(summaries.get(agent).lastCommit);
  }

  @Override
  public long unsyncedBytes() {
    return filling.puts.bytes() + writing.puts.bytes();
  }

  @Override
  public long syncWaitMicros() {
    return commits.longestWaitMicros();
  }

  @Override
  public RangeSet heldEvents(int agent) {
    return summaries.get(agent).events;
  }

  @Override
  public RangeSet heldWindows(int agent) {
    return summaries.get(agent).windows;
  }

  @Override
  public @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
    long heldThrough = Math.min(throughSeq, heldEvents(agent).nextAbsent(fromSeq) - 1);
    if (heldThrough < fromSeq) {
      return null;
    }
    long last = Math.min(heldThrough, fromSeq + READ_EVENTS - 1);
    List<Event> events = new ArrayList<>();
    recordsFrom(agent, fromSeq, last).forEach(batch -> events.addAll(batch.events()));
    EventBatch all = new EventBatch(agent, events);
    return all.slice(fromSeq, Math.min(last, all.lastSeq()));
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    RangeSet numbers = summaries.get(agent).numbersAround(fromMs, toMs);
    for (int i = 0; i < numbers.rangeCount(); i++) {
      for (long seq = numbers.first(i); seq <= numbers.last(i); ) {
        EventBatch batch = Objects.requireNonNull(read(agent, seq, numbers.last(i)));
        batches.accept(batch);
        seq = batch.lastSeq() + 1;
      }
    }
  }

  @Override
  public List<Marker> markers(int agent, long fromWindow, long throughWindow) {
    if (!heldWindows(agent).intersects(fromWindow, throughWindow)) {
      return List.of();
    }
    NavigableMap<Long, Marker> found = new TreeMap<>();
    db.visit(
        agent,
        Table.MARKERS,
        Math.max(0, fromWindow),
        (window, in) -> {
          found.put(window, Marker.read(agent, in));
          return window < throughWindow;
        });
    summaries.get(agent).unsyncedMarkers.forEach(marker -> found.put(marker.window(), marker));
    return List.copyOf(found.subMap(fromWindow, true, throughWindow, true).values());
  }

  /** RocksDB reports damage for a file, not for an agent's numbers, so damage stops the node. */
  @Override
  public void onDamage(DamageListener listener) {}

  @Override
  public long freeBytes() {
    return freeBytes;
  }

  @Override
  public void close() {
    commits.close();
    // RocksDB locks its folder, so the next store cannot open until this is done.
    CompletableFuture.runAsync(db::close, worker).join();
  }

  @Override
  public Runnable takeCommit() {
    Changes taken = filling;
    writing = taken;
    filling = new Changes();
    Runnable saveConflicts = conflicts.takeSave();
    return () -> {
      if (saveConflicts != null) {
        saveConflicts.run();
      }
      db.commit(taken.puts);
    };
  }

  @Override
  public void committed() {
    writing.batches.forEach(batch -> summaries.get(batch.agent()).unsyncedBatches.removeFirst());
    writing.markers.forEach(marker -> summaries.get(marker.agent()).unsyncedMarkers.removeFirst());
    writing = new Changes();
  }

  /** Whole records, from the one that has {@code fromSeq}. The numbers must all be held. */
  private List<EventBatch> recordsFrom(int agent, long fromSeq, long throughSeq) {
    long last = throughSeq;
    for (EventBatch unsynced : summaries.get(agent).unsyncedBatches.reversed()) {
      if (unsynced.firstSeq() > fromSeq) {
        last = Math.min(last, unsynced.firstSeq() - 1);
      } else if (unsynced.lastSeq() >= fromSeq) {
        return List.of(unsynced);
      }
    }
    long lastSynced = last;
    List<EventBatch> records = new ArrayList<>();
    db.visit(
        agent,
        Table.EVENTS,
        fromSeq,
        (lastSeq, in) -> records.add(EventBatch.read(agent, in)) && lastSeq < lastSynced);
    return records;
  }

  private void put(EventBatch batch) {
    RocksSummary summary = changed(batch.agent());
    put(batch.agent(), Table.EVENTS, batch.lastSeq(), batch::write);
    filling.batches.add(batch);
    summary.unsyncedBatches.add(batch);
    summary.add(batch);
    summary.eventsSinceSaved += batch.events().size();
    if (summary.eventsSinceSaved >= EVENTS_PER_SUMMARY) {
      summary.eventsSinceSaved = 0;
      put(batch.agent(), Table.SUMMARY, 0, summary::write);
    }
  }

  private void put(Marker marker) {
    RocksSummary summary = changed(marker.agent());
    put(marker.agent(), Table.MARKERS, marker.window(), marker::write);
    filling.markers.add(marker);
    summary.unsyncedMarkers.add(marker);
    summary.windows.add(marker.window(), marker.window());
  }

  private void put(int agent, Table table, long number, Consumer<ByteWriter> content) {
    value.clear();
    content.accept(value);
    filling.puts.add(agent, table, number, value);
    if (filling.puts.bytes() >= EAGER_COMMIT_BYTES) {
      commits.startSoon();
    }
  }

  private RocksSummary changed(int agent) {
    RocksSummary summary = summaries.get(agent);
    summary.lastCommit = commits.changed();
    return summary;
  }

  private boolean keepDifference(EventBatch proof, EventBatch rival) {
    long last = Math.min(proof.lastSeq(), rival.lastSeq());
    for (long seq = Math.max(proof.firstSeq(), rival.firstSeq()); seq <= last; seq++) {
      if (!proof.slice(seq, seq).equals(rival.slice(seq, seq))) {
        long through = Math.min(proof.lastSeq(), seq + Conflicts.MAX_EVENTS - 1);
        List<Event> events = List.copyOf(proof.slice(seq, through).events());
        keep(proof.agent(), new Conflict.OfEvents(new EventBatch(proof.agent(), events)));
        return true;
      }
    }
    return false;
  }

  private void keep(int agent, Conflict proof) {
    if (conflicts.add(agent, proof)) {
      changed(agent);
    }
  }

  private void recover(int agent) {
    RocksSummary summary = summaries.get(agent);
    db.visit(
        agent,
        Table.SUMMARY,
        0,
        (_, in) -> {
          summary.restore(in);
          return false;
        });
    visitGaps(agent, Table.EVENTS, summary.events, in -> summary.add(EventBatch.read(agent, in)));
    visitGaps(
        agent,
        Table.MARKERS,
        summary.windows,
        in -> {
          long window = Marker.read(agent, in).window();
          summary.windows.add(window, window);
        });
  }

  private void visitGaps(int agent, Table table, RangeSet known, Consumer<ByteReader> found) {
    RangeSet gaps = RangeSet.of(0, Long.MAX_VALUE / 2).minus(known);
    for (int i = 0; i < gaps.rangeCount(); i++) {
      long last = gaps.last(i);
      db.visit(
          agent,
          table,
          gaps.first(i),
          (number, in) -> {
            found.accept(in);
            return number < last;
          });
    }
  }

  private void measureDisk() {
    freeBytes = disk.freeBytes();
    worker.schedule(MEASURE_DISK_MICROS, this::measureDisk);
  }
}
