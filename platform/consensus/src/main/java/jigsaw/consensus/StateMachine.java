package jigsaw.consensus;

import java.util.function.Consumer;

/**
 * The deterministic state that a {@link Group} replicates. All calls come on the group's loop.
 *
 * <p>It starts empty. After every start it gets {@link #restore} if there is a snapshot, and then
 * the later entries again, so a ledger that it keeps on disk outside the snapshot may be ahead of
 * the state, and writing to it must be repeatable.
 */
public interface StateMachine {
  /** Applies a committed entry. Indexes rise, with gaps. */
  void apply(long index, byte[] entry);

  /**
   * The same for a machine that may need another thread for an entry. It gets no further entry, and
   * neither readers nor the proposer are told of this one, until {@code applied} has run.
   *
   * @param applied run it on the group's loop, now or later
   */
  default void apply(long index, byte[] entry, Runnable applied) {
    apply(index, entry);
    applied.run();
  }

  /**
   * Lets the machine put off the next committed entry, and so all later ones, for a moment.
   *
   * @return when to ask again, or 0 if the entry is to be applied now
   */
  default long holdMicros(byte[] entry) {
    return 0;
  }

  /** Ends a run of entries that were committed together, before their proposers are told. */
  default void afterEntries() {}

  /**
   * The bytes of the applied entries on which another thread of the machine has work left. A member
   * that is far behind in this way stands for no election, and in the end takes no more entries.
   */
  default long backlogBytes() {
    return 0;
  }

  /** The time that such a thread has spent on entries since the last call. */
  default long takeWorkNanos() {
    return 0;
  }

  /** A state as it was at one moment, whatever has been applied since. */
  interface Image {
    /** Any thread may call this. */
    byte[] toBytes();
  }

  /** The whole state in memory. Commits wait meanwhile, so leave long work to the image. */
  Image snapshot();

  /**
   * The same for a machine that takes its images on another thread. Its {@link #snapshot} is then
   * called only before the first entry.
   *
   * @param taken gets the state as of this call, later and on any thread
   */
  default void snapshotSoon(Consumer<Image> taken) {
    taken.accept(snapshot());
  }

  /**
   * Makes the ledger durable through all that has been applied.
   *
   * @param synced may be run later and on any thread, so the sync can go to a worker
   */
  default void sync(Runnable synced) {
    synced.run();
  }

  /**
   * Replaces the state with a snapshot, perhaps a peer's. Until {@code complete} has run, the
   * member does not serve and gets neither {@link #apply} nor {@link #snapshot}. Another restore
   * may come first, after which the earlier {@code complete} is ignored.
   *
   * @param complete run it on the group's loop, now or later, once the ledger on disk is complete
   *     and synced through this snapshot; fetch what is missing from peers
   */
  void restore(byte[] snapshot, Runnable complete);

  /** {@link Group#leader}, {@link Group#leading} or {@link Group#serving} has changed. */
  default void onRoleChange() {}

  /**
   * The log from which this member is about to start may lack committed entries, since two members
   * have lost their data. What must follow from that has to be durable on return.
   */
  default void onCommitsInDoubt() {}

  /**
   * This member is about to start with no proof that its log has every commit: the gate was
   * overridden, or else most voters held nothing.
   */
  default void onStartFromMinority(boolean overridden) {}

  /**
   * A peer has started, or is heard for the first time. That run has yet to vote for this member or
   * to take an entry from it.
   */
  default void onNewRun(int node) {}

  /**
   * That run has passed its gate on the word of members that were running. So whatever disk it had,
   * it has brought no older log into the group. A member is also told this of itself.
   */
  default void onRejoined(int node) {}
}
