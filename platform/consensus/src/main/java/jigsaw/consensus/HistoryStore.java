package jigsaw.consensus;

import io.microraft.model.log.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import jigsaw.consensus.log.Committed;
import jigsaw.consensus.log.Entries;
import jigsaw.consensus.log.Leader;
import jigsaw.consensus.log.LogPosition;
import jigsaw.consensus.log.RaftMembers;
import jigsaw.consensus.log.RaftSnapshot;
import jigsaw.consensus.log.TargetMembers;
import jigsaw.consensus.log.Witness;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.RecordFrames;
import jigsaw.core.probe.RareBranch;
import jigsaw.host.Disk;
import jigsaw.host.DiskFile;
import jigsaw.host.GroupCommit;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's {@link RaftHistory} on disk: one log file, whose first record names a snapshot file.
 * Replacing the log file is the only step that switches snapshots, so that is atomic.
 *
 * <p>Recovery keeps the log up to its first bad record, and nothing if the snapshot is bad. Either
 * result is an old or empty disk, which the gate expects at every start.
 */
final class HistoryStore {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryStore.class);
  private static final int LOG_FORMAT = 2;
  private static final int SNAPSHOT_FORMAT = 1;
  private static final String LOG_FILE = "log";
  private static final String SNAPSHOT_PREFIX = "snapshot-";

  /** The log grows in steps of zeros, so that most syncs have no new file size to store. */
  private static final byte[] GROWTH = new byte[256 << 10];

  private static final int MOST_BYTES_ON_LOOP = 64 << 10;

  private enum Kind {
    TERM,
    ENTRY,
    TRUNCATE,
    COMMITTED,
    SHUT_OUT
  }

  private final Disk disk;
  private final Witness witness;
  private final Loop syncer;
  private final GroupCommit commits;
  private final List<LogEntry> entries = new ArrayList<>();
  private final Set<Integer> shutOut = new TreeSet<>();
  private Committed committed = Committed.NOTHING;
  private ByteWriter unwritten = new ByteWriter();
  private @Nullable RaftSnapshot snapshot;
  private @Nullable DiskFile log;
  private long logBytes;
  private long allocatedBytes;
  private int term;
  private LogPosition lastAppendedProposal = LogPosition.NONE;
  private int votedFor = Leader.NONE;

  /** How many writes there have been, and how many of them are durable. */
  private long writes;

  private long syncedWrites;
  private volatile boolean rewriting;
  private boolean leading;

  /** Whether the file still begins with an older snapshot than {@link #snapshot}. */
  private boolean compacting;

  /** Is held while the file is replaced. */
  private final Object replacing = new Object();

  /** Grows as the loop replaces or closes the file, which calls off the syncer's replacement. */
  private long generation;

  /** It belongs to the loop. {@code syncer} does nothing but sync the log. */
  HistoryStore(Disk disk, Witness witness, Loop loop, Loop syncer) {
    this.witness = witness;
    this.syncer = syncer;
    this.disk = disk;
    commits = GroupCommit.onLoopWhenSmall(loop, syncer, new LogCommits(), this::maySyncOnLoop);
  }

  /** Reads the disk. Nothing can be appended before {@link #adopt}. */
  void recover(String group) {
    byte[] file = disk.readAll(LOG_FILE);
    List<ByteReader> records = RecordFrames.readAll(file);
    int format = LOG_FORMAT;
    if (!records.isEmpty()) {
      format = records.getFirst().versionUpTo(LOG_FORMAT, "the Raft log of " + group);
      snapshot = readSnapshot(disk, records.getFirst().varint());
    }
    if (snapshot != null) {
      records.subList(1, records.size()).forEach(this::replay);
      term = Math.max(term, snapshot.term());
      if (format == 1) {
        // Or the gate would ask for nodes that may be long gone.
        committed = Objects.requireNonNull(history()).allAsCommitted();
      }
    } else if (file != null) {
      RareBranch.RAFT_STATE_IS_DAMAGED.reached();
      LOG.warn("The stored state of group {} is damaged, and counts as an empty disk", group);
    }
    witness.recover(snapshot != null);
  }

  /** See {@link Group#replay}. */
  static void replayInto(StateMachine machine, Disk disk) {
    List<ByteReader> records = RecordFrames.readAll(disk.readAll(LOG_FILE));
    if (records.isEmpty()) {
      return;
    }
    records.getFirst().versionUpTo(LOG_FORMAT, "a Raft log");
    RaftSnapshot base = readSnapshot(disk, records.getFirst().varint());
    if (base == null) {
      return;
    }
    List<LogEntry> held = new ArrayList<>();
    for (ByteReader record : records.subList(1, records.size())) {
      switch (record.choice(Kind.values())) {
        case ENTRY -> held.add(Entries.read(record));
        case TRUNCATE ->
            held.subList((int) (record.varint() - base.index() - 1), held.size()).clear();
        case TERM, COMMITTED, SHUT_OUT -> {}
      }
    }
    Applier.replay(base, held, machine);
  }

  /** See {@link Group#restoreOnto}. It is not atomic. What counts as an empty disk stays so. */
  static void replaceMembers(Disk disk, List<Integer> voters) {
    List<ByteReader> records = RecordFrames.readAll(disk.readAll(LOG_FILE));
    if (records.isEmpty()) {
      return;
    }
    int format = records.getFirst().versionUpTo(LOG_FORMAT, "a Raft log");
    RaftSnapshot old = readSnapshot(disk, records.getFirst().varint());
    if (old == null) {
      return;
    }
    RaftMembers members = new RaftMembers(old.members().index(), voters, voters);
    writeSnapshot(disk, new RaftSnapshot(old.index(), old.term(), members, old.chunks()));
    ByteWriter file =
        RecordFrames.append(new ByteWriter(), out -> out.u8(format).varint(old.index()));
    for (ByteReader record : records.subList(1, records.size())) {
      Kind kind = record.choice(Kind.values());
      if (kind == Kind.SHUT_OUT) {
        // It may name one of the new members. Their placement says whom they shut out.
        continue;
      }
      RecordFrames.append(
          file,
          out -> {
            out.choice(kind);
            if (kind == Kind.ENTRY) {
              Entries.write(Entries.withMembers(Entries.read(record), members), out);
            } else {
              out.raw(record.raw(record.remaining()));
            }
          });
    }
    disk.replace(LOG_FILE, file.toBytes());
  }

  /** What it holds, unsynced entries included, or null. Valid until the next change. */
  @Nullable RaftHistory history() {
    return snapshot == null ? null : new RaftHistory(term, snapshot, entries, committed);
  }

  LogPosition witnessed() {
    return witness.position();
  }

  void beginWitness() {
    witness.reset(LogPosition.NONE);
  }

  long snapshotIndex() {
    return snapshot == null ? 0 : snapshot.index();
  }

  /**
   * Replaces everything, atomically and durably. If it {@code mayLackCommits}, the witness goes on
   * saying so to the other members' gates, until the next proposal.
   */
  void adopt(RaftHistory history, int vote, boolean mayLackCommits) {
    witness.reset(mayLackCommits ? witness.position() : history.lastProposal());
    List<LogEntry> adopted = List.copyOf(history.entries());
    if (!history.snapshot().equals(snapshot)) {
      writeSnapshot(history.snapshot());
    }
    term = history.term();
    committed = history.committed();
    votedFor = vote;
    entries.clear();
    entries.addAll(adopted);
    rewriteLog(history.snapshot());
    deleteSnapshots(name -> !name.equals(nameOf(history.snapshot().index())));
  }

  /** Takes the leader's snapshot in place of the whole log, durably. */
  void install(RaftSnapshot installed) {
    writeSnapshot(installed);
    entries.clear();
    rewriteLog(installed);
    witness.advanceTo(Objects.requireNonNull(history()).lastProposal());
  }

  /** Stores the file that {@link #compactTo} needs. Any thread may call this. */
  void writeSnapshot(RaftSnapshot written) {
    writeSnapshot(disk, written);
  }

  private static void writeSnapshot(Disk disk, RaftSnapshot written) {
    int bytes = written.chunks().stream().mapToInt(chunk -> chunk.length).sum();
    ByteWriter out = new ByteWriter(bytes + 4096);
    RecordFrames.append(out, to -> written.write(to.u8(SNAPSHOT_FORMAT)));
    disk.replace(nameOf(written.index()), out.toBytes());
  }

  /** Drops the entries that a written snapshot covers. The next sync writes the shorter log. */
  void compactTo(RaftSnapshot written, Runnable durable) {
    if (written.index() > snapshotIndex()) {
      entries.subList(0, (int) (written.index() - snapshotIndex())).clear();
      snapshot = written;
      compacting = true;
      syncSoon(durable);
    }
  }

  /** Any thread may call this. */
  void deleteSnapshotsBefore(long index) {
    deleteSnapshots(name -> name.compareTo(nameOf(index)) < 0);
  }

  void setTerm(int newTerm, int vote) {
    term = newTerm;
    votedFor = vote;
    recordTerm();
  }

  void append(LogEntry entry) {
    entries.add(entry);
    recordEntry(entry);
    if (Entries.isProposal(entry)) {
      lastAppendedProposal = new LogPosition(entry.getTerm(), entry.getIndex());
    }
  }

  void truncateFrom(long index) {
    dropFrom(index);
    RecordFrames.append(unwritten, out -> out.choice(Kind.TRUNCATE).varint(index));
  }

  /** Notes that the goal is committed, and the change of members at this index. */
  void noteCommitted(long changeIndex, TargetMembers goal) {
    if (changeIndex > committed.changeIndex()
        || goal.placementVersion() > committed.goal().placementVersion()) {
      committed = committed.orLater(new Committed(changeIndex, goal));
      recordCommitted();
      syncSoon(() -> {});
    }
  }

  /**
   * Notes that this member has had its last exchange with a node. The note follows all else in the
   * log, so any copy of the disk that has it, however old, has all that the two committed together.
   */
  void shutOut(int node) {
    if (shutOut.add(node)) {
      recordShutOut(node);
      syncSoon(() -> {});
    }
  }

  Set<Integer> shutOutNodes() {
    return Set.copyOf(shutOut);
  }

  /** Makes all changes durable. */
  void sync() {
    if (compacting) {
      rewriteLog(Objects.requireNonNull(snapshot));
    }
    write();
    if (syncedWrites < writes) {
      Objects.requireNonNull(log).sync();
      syncedWrites = writes;
    }
    witness.advanceTo(lastAppendedProposal);
  }

  /**
   * The same without waiting. The task runs later on the loop, unless the store is closed first.
   * All that is asked for during one sync shares the next.
   */
  void syncSoon(Runnable durable) {
    commits.changed();
    commits.await(
        () -> {
          if (log != null) {
            durable.run();
          }
        });
    if (maySyncOnLoop()) {
      // The appends that have arrived together then share the sync.
      commits.startSoon();
    } else {
      commits.startNow();
    }
  }

  void setLeading(boolean leads) {
    leading = leads;
  }

  /**
   * A follower has nothing to do until its sync ends, and saves a commit two wake-ups by waiting
   * for it. A leader's loop must stay free to decide, and its sync runs beside the followers'.
   */
  private boolean maySyncOnLoop() {
    return !leading
        && !compacting
        && unwritten.size() <= Math.min(MOST_BYTES_ON_LOOP, allocatedBytes - logBytes)
        && !witness.lacks(lastAppendedProposal);
  }

  /** Whether a task waits for the disk. */
  boolean isSyncing() {
    return commits.isRunning();
  }

  /** Grows with each sync that ends. */
  long syncedWrites() {
    return syncedWrites;
  }

  /** Whether the loop itself waits for the disk. Any thread may call this. */
  boolean isRewriting() {
    return rewriting;
  }

  private final class LogCommits implements GroupCommit.Source {
    private long through;
    private @Nullable Compaction compaction;

    @Override
    public GroupCommit.@Nullable Commit takeCommit() {
      if (log == null) {
        return null;
      }
      GroupCommit.Commit ofLog = takeLogCommit(log);
      LogPosition last = lastAppendedProposal;
      return witness.lacks(last)
          ? () -> {
            ofLog.run();
            witness.advanceTo(last);
          }
          : ofLog;
    }

    private GroupCommit.Commit takeLogCommit(DiskFile file) {
      if (compacting) {
        compaction = new Compaction(generation, snapshotIndex(), encodeLog());
        return compaction;
      }
      write();
      through = writes;
      return syncedWrites == through ? GroupCommit.ALREADY_DURABLE : file::sync;
    }

    @Override
    public void committed() {
      syncedWrites = Math.max(syncedWrites, through);
      if (compaction != null && compaction.begunIn == generation) {
        openLog(compaction.content.length);
        compacting = compaction.index < snapshotIndex();
      }
      compaction = null;
    }
  }

  /** Replaces the file on the syncer. Nothing is written to the old one meanwhile. */
  private final class Compaction implements GroupCommit.Commit {
    final long begunIn;
    final long index;
    final byte[] content;

    Compaction(long begunIn, long index, byte[] content) {
      this.begunIn = begunIn;
      this.index = index;
      this.content = content;
    }

    @Override
    public void run() {
      synchronized (replacing) {
        if (begunIn == generation) {
          disk.replace(LOG_FILE, content);
        }
      }
    }
  }

  private void write() {
    if (unwritten.size() == 0) {
      return;
    }
    DiskFile file = Objects.requireNonNull(log);
    file.write(logBytes, ByteBuffer.wrap(unwritten.array(), 0, unwritten.size()));
    logBytes += unwritten.size();
    if (logBytes > allocatedBytes) {
      file.write(logBytes, ByteBuffer.wrap(GROWTH));
      allocatedBytes = logBytes + GROWTH.length;
    }
    unwritten.clear();
    writes++;
  }

  void close() {
    synchronized (replacing) {
      generation++;
    }
    closeLog();
  }

  private void closeLog() {
    if (log != null) {
      // After any sync of it that is under way.
      syncer.execute(log::close);
      log = null;
    }
  }

  private void rewriteLog(RaftSnapshot base) {
    snapshot = base;
    compacting = false;
    byte[] content = encodeLog();
    rewriting = true;
    synchronized (replacing) {
      generation++;
      disk.replace(LOG_FILE, content);
    }
    rewriting = false;
    openLog(content.length);
  }

  /** A whole file, which includes all that was unwritten. */
  private byte[] encodeLog() {
    unwritten.clear();
    RecordFrames.append(unwritten, out -> out.u8(LOG_FORMAT).varint(snapshotIndex()));
    recordTerm();
    entries.forEach(this::recordEntry);
    recordCommitted();
    shutOut.forEach(this::recordShutOut);
    byte[] content = unwritten.toBytes();
    unwritten = new ByteWriter();
    return content;
  }

  private void openLog(long sizeBytes) {
    closeLog();
    log = disk.open(LOG_FILE);
    syncedWrites = writes;
    logBytes = sizeBytes;
    allocatedBytes = sizeBytes;
  }

  private void recordTerm() {
    RecordFrames.append(unwritten, out -> out.choice(Kind.TERM).varint(term).signed(votedFor));
  }

  private void recordEntry(LogEntry entry) {
    RecordFrames.append(unwritten, out -> Entries.write(entry, out.choice(Kind.ENTRY)));
  }

  private void recordCommitted() {
    RecordFrames.append(unwritten, out -> committed.write(out.choice(Kind.COMMITTED)));
  }

  private void recordShutOut(int node) {
    RecordFrames.append(unwritten, out -> out.choice(Kind.SHUT_OUT).varint(node));
  }

  private void replay(ByteReader record) {
    switch (record.choice(Kind.values())) {
      case TERM -> term = record.index();
      case ENTRY -> entries.add(Entries.read(record));
      case TRUNCATE -> dropFrom(record.varint());
      case COMMITTED -> committed = Committed.read(record);
      case SHUT_OUT -> shutOut.add(record.index());
    }
  }

  private void dropFrom(long index) {
    entries.subList((int) (index - snapshotIndex() - 1), entries.size()).clear();
    if (committed.changeIndex() >= index) {
      committed = new Committed(0, committed.goal());
    }
  }

  private static @Nullable RaftSnapshot readSnapshot(Disk disk, long index) {
    List<ByteReader> records = RecordFrames.readAll(disk.readAll(nameOf(index)));
    if (records.isEmpty()) {
      return null;
    }
    records.getFirst().version(SNAPSHOT_FORMAT, nameOf(index));
    return RaftSnapshot.read(records.getFirst());
  }

  private void deleteSnapshots(Predicate<String> obsolete) {
    disk.list().stream()
        .filter(name -> name.startsWith(SNAPSHOT_PREFIX) && obsolete.test(name))
        .forEach(disk::delete);
  }

  private static String nameOf(long snapshotIndex) {
    return SNAPSHOT_PREFIX + HexFormat.of().toHexDigits(snapshotIndex);
  }
}
