package jigsaw.evidence.store;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.probe.RareBranch;
import jigsaw.evidence.store.format.ByAgent;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.evidence.store.format.HeldRanges;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.evidence.store.format.JournalWriter;
import jigsaw.evidence.store.format.StoredBlock;
import jigsaw.host.Disk;
import jigsaw.host.GroupCommit;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The evidence store. An append goes to a journal, for the sync, and to the agent's blocks in
 * memory, for reads. When a generation is full its blocks become an immutable segment.
 */
public final class DiskStore implements EvidenceStore {
  private static final Logger LOG = LoggerFactory.getLogger(DiskStore.class);

  /** A commit starts at this size even if nobody has asked for one. */
  private static final int EAGER_COMMIT_BYTES = 1 << 20;

  /** A start checks this many first, some 25 minutes of the standard load. */
  private static final int RECENT_GENERATIONS = 64;

  private static final long SEGMENT_POLL_MICROS = 50_000;

  private final Loop loop;
  private final Loop journalWorker;
  private final ByAgent<HeldRanges> entryRanges = new ByAgent<>(HeldRanges::new);
  private final ByAgent<EntryRanges> journaledAsDurable;
  private final int generationBytes;
  private final Conflicts conflicts;
  private final Catalog catalog;
  private final JournalWriter journal;
  private final CommitSource source;
  private final GroupCommit commits;
  private final SegmentReader segments;
  private final Excerpts excerpts;
  private final EvidenceReader reader;
  private final Maintenance maintenance;
  private final Expiry expiry;
  private final BlockShipping shipping;
  private DamageListener listener = (agent, events, windows) -> {};
  private boolean verified;
  private boolean readThrough;
  private long losses;

  /** Recovers the store in the folder, blocking until that is done. */
  public static EvidenceStore open(Host host, Loop loop, String folder) {
    return open(host, loop, folder, StoreSettings.DEFAULT);
  }

  public static EvidenceStore open(Host host, Loop loop, String folder, StoreSettings settings) {
    return new DiskStore(host, loop, folder, settings);
  }

  private DiskStore(Host host, Loop loop, String folder, StoreSettings settings) {
    Disk disk = host.disk(folder);
    Recovery recovery = new Recovery(disk, SegmentAges.stamp(host.clock()));
    Compactor compactor = recovery.compactor;
    journaledAsDurable = recovery.durable;
    generationBytes = settings.generationBytes();
    long nextGeneration = compactor.lastGeneration() + 1;
    RandomGenerator random = host.newRandom();
    Scrubber scrubber = new Scrubber(disk, random.nextLong(nextGeneration));
    this.loop = loop;
    conflicts = new Conflicts(disk);
    catalog =
        new Catalog(compactor.indexes(), new Generation(nextGeneration, loop.wallMs()), conflicts);
    journal = new JournalWriter(disk, random, settings.generationBytes());
    journalWorker = host.newWorker(folder + "-journal");
    // All stores fill at one rate, and would else all compact at once and crowd the cores and
    // disks.
    int fullBytes = generationBytes - random.nextInt(1 + generationBytes / 8);
    source = new CommitSource(catalog, conflicts, journal, fullBytes, this::compact);
    commits = GroupCommit.onLoopWhenSmall(loop, journalWorker, source, source::isSmall);
    segments = new SegmentReader(disk);
    excerpts = new Excerpts(loop, host.newWorker(folder + "-reads"), disk);
    reader = new EvidenceReader(catalog, segments, excerpts, entryRanges, this::reportLost);
    shipping =
        new BlockShipping(loop, catalog, excerpts, entryRanges, settings, this::closeGeneration);
    long firstRecent = nextGeneration - RECENT_GENERATIONS;
    catalog.findHeld(disk, firstRecent, entryRanges);
    maintenance =
        new Maintenance(
            loop,
            host.clock(),
            host.newBackgroundWorker(folder + "-upkeep"),
            disk,
            compactor,
            excerpts);
    expiry = new Expiry(loop, this, disk, maintenance, compactor, entryRanges);
    verify(
        firstRecent,
        nextGeneration - 1,
        () -> {
          verified = true;
          readThrough = firstRecent <= 1;
          if (!readThrough) {
            verify(0, firstRecent - 1, () -> readThrough = true);
          }
        });
    maintenance.scrub(scrubber, settings.scrubIntervalMicros(), this::onFinding);
  }

  private void verify(long firstGeneration, long lastGeneration, Runnable done) {
    // One task later, so that the listener has heard of the last finding.
    maintenance.verify(firstGeneration, lastGeneration, this::onFinding, () -> loop.execute(done));
  }

  private void onFinding(Scrubber.Finding finding) {
    audit(finding.agent(), finding.block());
  }

  @Override
  public void append(EventBatch batch) {
    RangeSet held = heldEvents(batch.agent());
    long last = batch.lastSeq();
    for (long from = held.nextAbsent(batch.firstSeq());
        from <= last;
        from = held.nextAbsent(from)) {
      put(batch.slice(from, Math.min(last, held.nextPresent(from) - 1)), false);
    }
  }

  @Override
  public void append(EncodedBatch batch) {
    RangeSet held = entryRanges.get(batch.agent()).of(batch.log());
    if (!held.intersects(batch.first(), batch.last())) {
      put(batch, false);
    } else if (!held.containsAll(batch.first(), batch.last())) {
      append(batch.events());
    }
  }

  @Override
  public void append(Marker marker) {
    if (!heldWindows(marker.agent()).contains(marker.window())) {
      put(marker, false);
    }
  }

  @Override
  public void noteDurable(int agent, LogKind log, long first, long last) {
    source.noteDurable(agent, log, first, last);
  }

  @Override
  public EntryRanges takeNotedAsDurable(int agent) {
    return Objects.requireNonNullElseGet(journaledAsDurable.remove(agent), EntryRanges::none);
  }

  @Override
  public void supersede(EventBatch durable) {
    int agent = durable.agent();
    long seq = heldEvents(agent).nextPresent(durable.firstSeq());
    while (seq <= durable.lastSeq()) {
      EventBatch held = read(agent, seq, durable.lastSeq());
      if (held != null && keepDifference(held, durable)) {
        break;
      }
      seq = heldEvents(agent).nextPresent((held == null ? seq : held.lastSeq()) + 1);
    }
    put(durable, true);
  }

  @Override
  public void supersede(Marker durable) {
    Marker held = marker(durable.agent(), durable.window());
    if (held != null && !held.sameAccount(durable)) {
      keepConflict(held);
    }
    put(durable, true);
  }

  @Override
  public void keepConflict(EventBatch other) {
    long seq = other.firstSeq();
    if (expiry.events(other.agent()).contains(seq)) {
      keep(
          other.agent(),
          new Conflict.OfEvents(new EventBatch(other.agent(), List.of(other.first()))));
      return;
    }
    while (seq <= other.lastSeq() && conflicts.hasRoom(other.agent())) {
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
    commits.await(synced);
    commits.startSoon();
  }

  @Override
  public void syncOnWorker(Runnable synced) {
    source.keepNextOffTheLoop();
    sync(synced);
  }

  @Override
  public void afterNextSync(Runnable synced) {
    commits.await(synced);
  }

  @Override
  public long unsyncedBytes() {
    return source.unsyncedBytes();
  }

  @Override
  public void releaseBuffers() {
    source.releaseBuffers();
  }

  @Override
  public long syncWaitMicros() {
    return commits.longestWaitMicros();
  }

  @Override
  public RangeSet heldEvents(int agent) {
    return entryRanges.get(agent).events;
  }

  @Override
  public RangeSet heldWindows(int agent) {
    return entryRanges.get(agent).windows;
  }

  @Override
  public @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
    return reader.read(agent, fromSeq, throughSeq);
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    reader.scan(agent, fromMs, toMs, batches);
  }

  @Override
  public boolean isAtHand(Wanted wanted) {
    return reader.isAtHand(wanted);
  }

  @Override
  public void fetch(List<Wanted> wanted, Consumer<Runnable> fetched) {
    excerpts.fetch(wanted, catalog.indexes(), fetched);
  }

  @Override
  public RangeSet eventsOutside(int agent, long fromMs, long toMs) {
    return reader.eventsOutside(agent, fromMs, toMs);
  }

  @Override
  public List<Marker> markers(int agent, long fromWindow, long throughWindow) {
    return reader.markers(agent, fromWindow, throughWindow);
  }

  @Override
  public void onDamage(DamageListener newListener) {
    listener = newListener;
  }

  @Override
  public boolean isVerified() {
    return verified;
  }

  @Override
  public boolean isReadThrough() {
    return readThrough;
  }

  @Override
  public void readThrough(Consumer<Boolean> wasWhole) {
    long before = losses;
    verify(0, catalog.active().number(), () -> wasWhole.accept(losses == before));
  }

  @Override
  public @Nullable LogBase base(int agent) {
    return expiry.base(agent);
  }

  @Override
  public Expiry expiry() {
    return expiry;
  }

  @Override
  public BlockShipping shipping() {
    return shipping;
  }

  @Override
  public long freeBytes() {
    return maintenance.freeBytes();
  }

  @Override
  public void close() {
    commits.close();
    maintenance.close();
    segments.close();
    journalWorker.execute(journal::close);
  }

  void closeGeneration() {
    if (source.closeGeneration()) {
      commits.changed();
      commits.startSoon();
    }
  }

  @Override
  public void whenAllInSegments(Runnable done) {
    long active = catalog.active().number();
    awaitSegment(catalog.active().weightBytes() > 0 ? active : active - 1, done);
  }

  private void awaitSegment(long generation, Runnable done) {
    long active = catalog.active().number();
    if (generation < (catalog.isCompacting() ? active - 1 : active)) {
      done.run();
      return;
    }
    if (generation == active) {
      closeGeneration();
    }
    loop.schedule(SEGMENT_POLL_MICROS, () -> awaitSegment(generation, done));
  }

  /** Copies some entries of the range into the present generation, and returns how far it got. */
  long appendAgain(int agent, LogKind log, long first, long last) {
    RangeSet readable = entryRanges.get(agent).readable(log, first, last);
    if (readable.isEmpty()) {
      return last;
    }
    if (log == LogKind.MARKERS) {
      markers(agent, first, last).forEach(marker -> put(marker, true));
      return last;
    }
    // What cannot be read stops being held, and the next call passes over it.
    EventBatch batch = read(agent, readable.first(0), readable.last(0));
    if (batch == null) {
      return first - 1;
    }
    put(batch, true);
    return batch.lastSeq();
  }

  boolean lists(int agent) {
    return catalog.lists(agent);
  }

  void audit(int agent, StoredBlock damaged) {
    reader.audit(agent, damaged);
  }

  /** Lets go of segments that are about to be deleted. */
  void readFrom(List<IndexFile> indexes, Set<Integer> damagedAgents) {
    catalog.readFrom(indexes);
    excerpts.forget();
    segments.close();
    damagedAgents.forEach(agent -> reader.audit(agent, StoredBlock.HOLE));
  }

  private void put(EventBatch batch, boolean supersedes) {
    put(EncodedBatch.of(batch), supersedes);
  }

  private void put(Marker marker, boolean supersedes) {
    put(EncodedBatch.of(marker), supersedes);
  }

  private void put(EncodedBatch batch, boolean supersedes) {
    RangeSet held = entryRanges.get(batch.agent()).of(batch.log());
    source.add(batch, supersedes, held.contains(batch.first() - 1));
    changed();
    held.add(batch.first(), batch.last());
  }

  private void changed() {
    commits.changed();
    if (source.unsyncedBytes() >= EAGER_COMMIT_BYTES) {
      commits.startSoon();
    }
  }

  /** Keeps a few of {@code proof}'s events from where the two first differ, if they do. */
  private boolean keepDifference(EventBatch proof, EventBatch rival) {
    long last = Math.min(proof.lastSeq(), rival.lastSeq());
    for (long seq = Math.max(proof.firstSeq(), rival.firstSeq()); seq <= last; seq++) {
      if (!eventOf(proof, seq).equals(eventOf(rival, seq))) {
        long through = Math.min(proof.lastSeq(), seq + Conflicts.MAX_EVENTS - 1);
        List<Event> events = List.copyOf(proof.slice(seq, through).events());
        keep(proof.agent(), new Conflict.OfEvents(new EventBatch(proof.agent(), events)));
        return true;
      }
    }
    return false;
  }

  private static Event eventOf(EventBatch batch, long seq) {
    return batch.events().get((int) (seq - batch.firstSeq()));
  }

  private void keep(int agent, Conflict proof) {
    if (conflicts.add(agent, proof)) {
      changed();
    }
  }

  private void compact(Generation full) {
    catalog.rotate(loop.wallMs());
    maintenance.compact(
        full,
        result -> {
          catalog.compacted(result);
          full.release(generationBytes);
          excerpts.forget();
          journal.release(full.number());
          commits.resume();
          shipping.compacted(full.number());
        });
  }

  private void reportLost(int agent, RangeSet events, RangeSet windows) {
    RareBranch.READ_FINDS_EVIDENCE_DAMAGED.reached();
    losses++;
    LOG.warn("damage on disk: agent {} lost events {} and markers {}", agent, events, windows);
    loop.execute(() -> listener.lost(agent, events, windows));
  }
}
