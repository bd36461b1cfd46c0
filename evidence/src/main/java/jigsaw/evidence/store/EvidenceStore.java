package jigsaw.evidence.store;

import java.util.List;
import java.util.function.Consumer;
import jigsaw.core.log.EntryRanges;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.LogKind;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.evidence.store.format.EncodedBatch;
import org.jspecify.annotations.Nullable;

/**
 * The events and markers of one stripe's agents, on disk. Call it only on the stripe's loop. Reads
 * and held ranges include what is appended and not yet synced; just after opening, all that is held
 * is synced. Each read returns a bounded amount, and waits for the disk unless it is {@link
 * #isAtHand}.
 */
public interface EvidenceStore extends EventSource, AutoCloseable {
  /** Stores the events whose numbers are not held, and skips the rest without comparing them. */
  void append(EventBatch batch);

  /** Stores sound bytes likewise. They are copied, and decoded only if some are held already. */
  void append(EncodedBatch batch);

  /** Stores the marker, unless one is held for its window. */
  void append(Marker marker);

  /**
   * Notes that these held entries are synced here and on another machine, so that a restart need
   * not confirm them again. The note goes with the next commit and starts none. It may be lost.
   */
  void noteDurable(int agent, LogKind log, long first, long last);

  /** What recovery has found noted as durable for the agent. Only the first call gets it. */
  EntryRanges takeNotedAsDurable(int agent);

  /** Stores the events in place of any held under their numbers. What differed is kept as proof. */
  void supersede(EventBatch durable);

  /** Stores the marker in place of any held for its window. One that differed is kept as proof. */
  void supersede(Marker durable);

  /**
   * Keeps as proof a few events from where this account first differs from the held one. An agent's
   * first few proofs are kept, each once.
   */
  void keepConflict(EventBatch other);

  /** Keeps another account of a held window as proof, within the same bounds. */
  void keepConflict(Marker other);

  /** The proofs kept against this agent, oldest first. */
  List<Conflict> conflicts(int agent);

  /**
   * Starts a group commit when the current task ends, or when the commit under way does. The
   * callback runs in a later task on the loop, once all that was appended before this call is
   * synced. The loop may wait for the disk, so send first what should not. Callbacks run in the
   * order of the calls. A failed write or sync stops the node.
   */
  void sync(Runnable synced);

  /** As {@link #sync}, for a loop with other work to do: it does not wait for the disk. */
  void syncOnWorker(Runnable synced);

  /** As {@link #sync}, but waits for a commit that someone else starts. */
  void afterNextSync(Runnable synced);

  /** Bytes appended and not yet synced. The caller bounds them by refusing input. */
  long unsyncedBytes();

  /** How long the oldest caller that waits for a sync has waited, or 0. */
  long syncWaitMicros();

  /** The numbers held, or expired. The set is live: do not change it. */
  RangeSet heldEvents(int agent);

  @Override
  default boolean holds(int agent, RangeSet numbers) {
    return numbers.minus(heldEvents(agent)).isEmpty();
  }

  /** Whether reading it now would not wait for the disk. If not, {@link #fetch} it first. */
  boolean isAtHand(Wanted wanted);

  /**
   * Reads the first of these, and perhaps more, away from the loop. The callback then gets, on the
   * loop, an action that puts them at hand for a short while. Run that just before the reads.
   */
  void fetch(List<Wanted> wanted, Consumer<Runnable> fetched);

  /**
   * Held numbers that the index alone shows to be stamped outside {@code [fromMs, toMs)}, and to be
   * no late records of that time.
   */
  RangeSet eventsOutside(int agent, long fromMs, long toMs);

  /** The windows whose markers are held, or expired. The set is live: do not change it. */
  RangeSet heldWindows(int agent);

  /** The held markers of the windows in the range, both ends included, in ascending order. */
  List<Marker> markers(int agent, long fromWindow, long throughWindow);

  /** The held marker for the window, or null. */
  default @Nullable Marker marker(int agent, long window) {
    List<Marker> found = markers(agent, window, window);
    return found.isEmpty() ? null : found.getFirst();
  }

  /** Replaces the listener. It is called in a task of its own, never inside a read. */
  void onDamage(DamageListener listener);

  /**
   * Whether the latest of what was stored before it opened has been read since, and the listener
   * told of any damage. That is the part which a crash can harm.
   */
  boolean isVerified();

  /** The same for all of it. Until then the held ranges are only what the indexes claim. */
  boolean isReadThrough();

  /**
   * Reads all that is in segments again, and then says whether nothing was found lost meanwhile.
   */
  void readThrough(Consumer<Boolean> wasWhole);

  /** Calls back once all that is appended so far has left the journal and the memory. */
  void whenAllInSegments(Runnable done);

  Expiry expiry();

  BlockShipping shipping();

  /** Free space on the store's disk, as last measured. Cheap. */
  long freeBytes();

  /** Gives back the memory that a burst of appends has taken, unless more are under way. */
  void releaseBuffers();

  /** Stops background work. What is not synced may be lost. */
  @Override
  void close();

  /** Hears of stored evidence that can no longer be read. */
  interface DamageListener {
    /** The ranges have left the held sets, so appending them again repairs the store. */
    void lost(int agent, RangeSet events, RangeSet windows);
  }
}
