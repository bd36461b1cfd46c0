package jigsaw.consensus;

import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import jigsaw.host.Disk;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.host.Peers;
import jigsaw.host.Slices;
import jigsaw.wire.GroupSettings;

/**
 * This node's member of a replicated group. It has its own thread, {@link #loop}, on which every
 * callback runs and every method is called, unless its comment says otherwise. A callback never
 * runs inside the call that it was given to.
 */
public interface Group {
  int MAX_ENTRY_BYTES = 4 << 20;

  /**
   * Makes the member, which does nothing until {@link #start}. Any thread may call this.
   *
   * @param name unique in the cluster; the topic and the data folder are {@code raft-<name>}
   * @param founders the group's nodes in the cluster's first placement; {@link #moveTo} gives later
   *     ones
   */
  static Group open(
      Host host, Peers peers, String name, List<Integer> founders, GroupSettings settings) {
    return new GatedGroup(host, peers, name, founders, settings, null);
  }

  /**
   * The same for a group whose entries cannot be worked out again. Each of its syncs is also noted
   * in {@code witnesses}, so that {@link StateMachine#onCommitsInDoubt} can tell of their loss.
   */
  static Group openWitnessed(
      Host host,
      Peers peers,
      String name,
      List<Integer> founders,
      GroupSettings settings,
      Disk witnesses) {
    return new GatedGroup(host, peers, name, founders, settings, witnesses);
  }

  /**
   * For a node that starts without a place in the group. It may still be a voter there, which its
   * disk cannot be trusted to say, and the others would wait for it for ever. The task runs on the
   * loop when one of them asks, perhaps more than once, until a member is opened.
   */
  static void whenSummoned(Peers peers, String name, Loop loop, Runnable open) {
    peers.listen(GatedGroup.labelOf(name), loop, (_, _, _) -> open.run());
  }

  /**
   * Gives the machine all that a backup of the group holds, committed or not, in this call. It must
   * complete a restore at once.
   *
   * @param folders the backup's folders by name
   */
  static void replay(Function<String, Disk> folders, String name, StateMachine machine) {
    HistoryStore.replayInto(machine, folders.apply(GatedGroup.labelOf(name)));
  }

  /**
   * Rewrites a backup of the group as if these had always been its members. Every entry keeps its
   * index and term, so the gate still finds the best of several such backups.
   *
   * @param folders the backup's folders by name. No member may be running on them
   */
  static void restoreOnto(Function<String, Disk> folders, String name, List<Integer> members) {
    HistoryStore.replaceMembers(
        folders.apply(GatedGroup.labelOf(name)), members.stream().sorted().toList());
  }

  /** Where a member keeps its log, within its node's data. */
  static String folderOf(String name) {
    return GatedGroup.labelOf(name);
  }

  /** The member's thread. Entries are synced on another. */
  Loop loop();

  /** For long work on {@link #loop}, which commits must not wait for. */
  Slices slices();

  /**
   * Lets a member that holds nothing pass the gate beside one silent member, and without the nodes
   * that are none. Call it before {@link #start}.
   *
   * @param unused whether it is known, since this node started, that the group has never had work
   */
  void admitNewcomerWhile(BooleanSupplier unused);

  /** Recovers from disk and begins the start-up gate. Any thread may call this, once. */
  void start(StateMachine machine);

  /**
   * Appends an entry, on the leader only. It waits for no earlier one to commit, and those that one
   * task proposes share a message and a sync. One of more than {@link #MAX_ENTRY_BYTES} goes
   * through the log in pieces, and is applied whole or not at all.
   *
   * @param committed gets true after the entry is applied here. False means that this member does
   *     not lead, has too much pending, or lost the lead: the entry may still commit, or never
   */
  void propose(byte[] entry, Consumer<Boolean> committed);

  /**
   * A linearizable read, on any member.
   *
   * @param current gets true at a moment when the state machine has applied all that was committed
   *     before this call, and false if that could not be established in about a second
   */
  void read(Consumer<Boolean> current);

  /** Offers the lead to a voter that is heard. It does nothing on a follower, and may fail. */
  void handOver();

  /**
   * Gives up the lead, for a leader whose inward links are too narrow even to {@link #handOver}.
   * Every member's may be as narrow, so it does nothing during a pause that doubles each time.
   */
  void stepDown();

  /** The leader's node as far as this member knows, or {@code Leader.NONE}. Any thread. */
  int leader();

  /** Whether this member leads, serves, and has applied all of earlier terms. Any thread. */
  boolean leading();

  /** Whether it has passed the gate and its state machine is restored. Any thread. */
  boolean serving();

  /** What this member is doing or waiting for. Any thread. */
  GroupStatus status();

  /**
   * States the members that a placement wants; the highest version wins. Whichever member leads
   * then replaces members through committed changes; a newcomer votes once it has caught up. Any
   * thread.
   *
   * @param nodeCount how many nodes that placement has, any of which may have been a member
   * @param revoked the nodes that are shut out for good. This member has no more exchange with
   *     them, and they leave the group at once, even if it is then short of a member
   */
  void moveTo(long placementVersion, List<Integer> members, int nodeCount, Set<Integer> revoked);

  /**
   * The operator's override: does without the nodes that {@link GroupStatus#awaited} names. Any
   * thread.
   *
   * @param outcome gets a sentence that says what may have been lost, or why nothing was done
   */
  void overrideGate(Consumer<String> outcome);

  /**
   * Stops this member for good, once the placement has dropped it. It still answers other members'
   * gates, and needs {@link #moveTo} for that. Any thread.
   */
  void close();
}
