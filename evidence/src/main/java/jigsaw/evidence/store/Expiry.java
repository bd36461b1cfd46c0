package jigsaw.evidence.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.Bases;
import jigsaw.evidence.store.format.ByAgent;
import jigsaw.evidence.store.format.HeldRanges;
import jigsaw.evidence.store.format.IndexFile;
import jigsaw.evidence.store.format.StoredBlock;
import jigsaw.host.Disk;
import jigsaw.host.Loop;
import jigsaw.summary.retention.AgedLog;
import org.jspecify.annotations.Nullable;

/**
 * A store's part in retention. The store decides nothing: evidence expires when it is given a
 * {@link LogBase}, and otherwise only what it is told to erase is ever deleted. Call it on the
 * stripe's loop.
 */
public final class Expiry {
  /** A start may have cut short the trimming after an erasure, and has more urgent work first. */
  private static final long TRIM_AFTER_START_MICROS = 30_000_000;

  private final Loop loop;
  private final DiskStore store;
  private final Disk disk;
  private final Maintenance maintenance;
  private final Compactor compactor;
  private final ByAgent<HeldRanges> entryRanges;
  private final Bases bases;
  private final SegmentAges ages;

  /** The passes that delete segments. They take turns, and the first is under way. */
  private final Deque<Runnable> passes = new ArrayDeque<>();

  private volatile long throughMs;
  private Consumer<List<LogBase>> listener = _ -> {};

  /** Reads the bases, blocking, and marks what they let expire in the ranges. */
  Expiry(
      Loop loop,
      DiskStore store,
      Disk disk,
      Maintenance maintenance,
      Compactor compactor,
      ByAgent<HeldRanges> entryRanges) {
    this.loop = loop;
    this.store = store;
    this.disk = disk;
    this.maintenance = maintenance;
    this.compactor = compactor;
    this.entryRanges = entryRanges;
    ages = new SegmentAges(disk, maintenance.worker());
    bases = new Bases(disk, loop, maintenance.worker(), this::apply);
    apply(bases.all());
    maintenance.trim(TRIM_AFTER_START_MICROS);
  }

  @Nullable LogBase base(int agent) {
    return bases.of(agent);
  }

  /** The agent's base, or a later one that is about to count. */
  public @Nullable LogBase latestBase(int agent) {
    return bases.latestOf(agent);
  }

  /** The {@link LogBase#version} of the agent's base. */
  public long version(int agent) {
    return bases.versionOf(agent);
  }

  /** Nothing dated later has expired, and 0 says that nothing has. Any thread may call this. */
  public long throughMs() {
    return throughMs;
  }

  /** The numbers that count as held and cannot be read. Do not change the set. */
  public RangeSet events(int agent) {
    return entryRanges.get(agent).expired(LogKind.EVENTS);
  }

  /** The same for the windows of markers. */
  public RangeSet windows(int agent) {
    return entryRanges.get(agent).expired(LogKind.MARKERS);
  }

  /** Replaces the listener, which hears of bases in the task in which they begin to count. */
  public void onAdopted(Consumer<List<LogBase>> newListener) {
    listener = newListener;
  }

  /** Makes those that are later than the present ones durable, and then lets them count. */
  public void adopt(List<LogBase> offered, Runnable done) {
    offered.forEach(bases::adopt);
    bases.save(done);
  }

  /** Ends the present generation, since evidence ages only in a segment. */
  public void closeGeneration() {
    store.closeGeneration();
  }

  /** Gives the loop the last generation all of which arrived before the time, or 0. */
  public void findGenerationBefore(long timeMs, Consumer<Long> found) {
    maintenance.call(() -> generationBefore(timeMs), found);
  }

  /**
   * Runs the reader on the background worker, and gives the loop its result. Damage that it meets
   * is reported, or the log would expire no further until the scrub came by.
   */
  public <T> void study(
      int agent, long agedGeneration, Function<AgedLog, T> reader, Consumer<T> result) {
    LogBase base = bases.of(agent);
    Set<StoredBlock> damaged = new LinkedHashSet<>();
    maintenance.call(
        () -> {
          SegmentReader segments = new SegmentReader(disk);
          T read =
              reader.apply(
                  new SegmentLog(
                      agent, base, compactor.indexes(), segments, agedGeneration, damaged::add));
          segments.close();
          return read;
        },
        read -> {
          damaged.forEach(block -> store.audit(agent, block));
          result.accept(read);
        });
  }

  /**
   * Deletes the segments that are mostly expired.
   *
   * @param staleBeforeMs what arrived earlier and has still not expired may be moved, and then
   *     counts as newly arrived
   */
  public void reclaim(long staleBeforeMs, Runnable done) {
    inTurn(
        () -> {
          List<LogBase> present = bases.all();
          free(
              () ->
                  ReclaimPlanner.plan(
                      present,
                      compactor.indexes(),
                      compactor.segments(),
                      generationBefore(staleBeforeMs)),
              Set.of(),
              done);
        });
  }

  /**
   * Whether {@link #erase} would find anything of the agent. What has expired or is damaged counts,
   * since the next start might take it as held.
   */
  public boolean hasAnythingOf(int agent) {
    return store.lists(agent);
  }

  /**
   * Durably forgets the agents' events and markers, and deletes the segments that were mostly
   * theirs. The others are trimmed afterwards. Their bases and proofs stay. Append nothing for them
   * until it is done.
   */
  public void erase(Set<Integer> agents, Runnable done) {
    inTurn(
        () ->
            store.whenAllInSegments(
                () ->
                    free(
                        () ->
                            ReclaimPlanner.without(
                                agents, compactor.indexes(), compactor.segments()),
                        agents,
                        () -> {
                          maintenance.trim(0);
                          done.run();
                        })));
  }

  private void inTurn(Runnable pass) {
    passes.add(pass);
    if (passes.size() == 1) {
      pass.run();
    }
  }

  private void endTurn(Runnable done) {
    passes.removeFirst();
    if (!passes.isEmpty()) {
      passes.getFirst().run();
    }
    done.run();
  }

  private void free(Supplier<ReclaimPlanner.Plan> planner, Set<Integer> erased, Runnable done) {
    maintenance.call(
        planner,
        plan ->
            new Reclamation(loop, store, plan, emptied -> drop(emptied, erased, plan, done))
                .step());
  }

  private void drop(
      RangeSet generations, Set<Integer> erased, ReclaimPlanner.Plan plan, Runnable done) {
    record Change(List<IndexFile> replaced, List<IndexFile> indexes) {}
    maintenance.call(
        () -> new Change(compactor.forget(generations, erased), compactor.indexes()),
        change -> {
          erased.forEach(agent -> entryRanges.get(agent).erase());
          store.readFrom(change.indexes, plan.damagedAgents());
          maintenance.afterReads(
              () ->
                  maintenance.call(
                      () -> compactor.delete(generations, change.replaced), _ -> endTurn(done)));
        });
  }

  private void apply(List<LogBase> adopted) {
    long latestMs = throughMs;
    for (LogBase base : adopted) {
      entryRanges.get(base.agent()).expire(base);
      latestMs = Math.max(latestMs, base.throughMs());
    }
    throughMs = latestMs;
    listener.accept(adopted);
  }

  private long generationBefore(long timeMs) {
    return ages.lastBefore(timeMs, compactor.segments());
  }
}
