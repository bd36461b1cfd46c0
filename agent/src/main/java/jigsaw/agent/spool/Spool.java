package jigsaw.agent.spool;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.host.Disk;
import jigsaw.host.GroupCommit;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Makes the logs of one loop's agents durable, with one sync for all that they appended meanwhile.
 * After a disk error nothing is ever reported as synced again. Use it on its loop.
 */
public final class Spool {
  /** How long a sync that is not urgent waits, so that others can share it. */
  private static final long LAZY_SYNC_MICROS = 10_000;

  /** Routine waiters run this many at a time, so that sockets and urgent events get a turn. */
  private static final int LAZY_PER_TURN = 4;

  /** But each turn runs at least an eighth of them, or a slow loop would never catch up. */
  private static final int LAZY_QUEUE_PARTS = 8;

  /** Appends that nobody waits for are synced once they fill this. */
  private static final int EAGER_BYTES = 256 << 10;

  /** Appends are refused while this much waits for a stalled disk. */
  private static final int MAX_UNSYNCED_BYTES = 32 << 20;

  private static final long MEASURE_MICROS = 250_000;

  private static final long SLACK_BYTES_PER_AGENT = 64 << 10;

  private final Mission mission;
  private final Loop loop;
  private final Loop writer;
  private final Loop compactor;
  private final SpoolFiles files;
  private final Runnable makeFolder;
  private final WaitingPages pages;
  private final Consumer<UncheckedIOException> onFailure;
  private final List<SpooledLog> logs = new ArrayList<>();
  private final ByteWriter unwritten = new ByteWriter();
  private final GroupCommit commits;
  private final List<Runnable> lazyWaiters = new ArrayList<>();
  private final Queue<Runnable> lazySynced = new ArrayDeque<>();
  private final @Nullable Shelf shelf;
  private final @Nullable DiskRoom room;
  private long generation;
  private long diskBytes;
  private long nextCompactionCheckNanos;
  private Loop.@Nullable Timer lazyTimer;
  private boolean compacting;
  private boolean watchesDisk;
  private boolean stopped;
  private int recoveredVersion = SpoolFormat.VERSION;

  /**
   * Recovers the folder, blocking the calling thread. The loop must not use the spool meanwhile.
   *
   * @param shelfRoom only a robot's own spool has a {@link Shelf}. It also notes each sync in a
   *     second file
   * @param adopt runs before the first snapshot, if the folder is new or an earlier release's
   * @throws MalformedException if the folder is damaged, or is another mission's or agent's
   */
  public Spool(
      Host host,
      Loop loop,
      String folder,
      Mission mission,
      List<Integer> agents,
      Shelf.@Nullable Room shelfRoom,
      Consumer<Spool> adopt,
      Consumer<UncheckedIOException> onFailure) {
    boolean ofRobot = shelfRoom != null;
    this.mission = mission;
    this.loop = loop;
    this.onFailure = onFailure;
    agents.forEach(agent -> logs.add(new SpooledLog(logs.size(), agent, mission, ofRobot)));
    Disk disk = host.disk(folder);
    makeFolder = () -> host.disk(folder);
    files = new SpoolFiles(disk, ofRobot);
    pages = new WaitingPages(disk);
    if (ofRobot) {
      logs.getFirst().keepReleased();
    }
    generation =
        1
            + files.recover(
                snapshot -> recoveredVersion = SpoolFormat.restore(mission, logs, snapshot),
                block -> SpoolFormat.replay(logs, block));
    if (recoveredVersion < SpoolFormat.FIRST_COMPLETE_VERSION) {
      logs.forEach(log -> SpoolFormat.upgrade(mission, log, recoveredVersion));
      files.removeOldFiles();
    }
    if (generation == 1 || recoveredVersion < SpoolFormat.FIRST_COMPLETE_VERSION) {
      adopt.accept(this);
    }
    if (generation > 1 && files.endedUncleanly()) {
      logs.forEach(log -> log.staging().noteUncleanStop());
    }
    logs.forEach(log -> log.staging().journalTo(() -> SpoolFormat.beginStaging(log, unwritten)));
    EventFiles filed = ofRobot ? EventFiles.delivered(host.disk(folder + "-delivered")) : null;
    EventFiles copies = ofRobot ? EventFiles.backlog(disk) : null;
    if (filed != null && copies != null) {
      if (generation == 1) {
        filed.clear();
        copies.clear();
      }
      // A marker in the log has freed the events that the snapshot held for its window.
      filed.add(logs.getFirst().takeReleased());
    }
    room = ofRobot ? new DiskRoom(disk) : null;
    // What was just read may never have been synced, and is about to be sent.
    byte[] snapshot = SpoolFormat.snapshot(mission, logs).get();
    if (generation == 1 || recoveredVersion < SpoolFormat.VERSION || fits(snapshot.length)) {
      files.writeSnapshot(generation, snapshot);
      diskBytes = snapshot.length;
    } else {
      generation -= files.endedUncleanly() ? 0 : 1;
      diskBytes = files.syncAll();
    }
    files.startLog(generation);
    nextCompactionCheckNanos = loop.monotonicNanos();
    if (ofRobot) {
      pages.keepOnly(logs.getFirst().staging().waiting().pages());
    }
    restoreReserve();
    writer = host.newWorker(folder + "-sync");
    compactor = host.newWorker(folder + "-compact");
    shelf =
        filed == null || copies == null || shelfRoom == null
            ? null
            : new Shelf(logs.getFirst(), filed, copies, loop, compactor, shelfRoom);
    commits = GroupCommit.onWorker(loop, writer, new LogCommits());
  }

  /** Moves the first lines that wait in memory to a page, and then runs the task. */
  public void pageOut(SpooledLog log, int bytes, long events, Runnable done) {
    WaitingLines lines = log.staging().waiting();
    long position = lines.tailPosition();
    byte[] tail = lines.readTail().raw(bytes);
    onCompactor(
        () -> {
          pages.write(position, tail);
          return () -> {
            lines.pageOut(tail.length, events);
            done.run();
          };
        });
  }

  /** The same during an upgrade. It blocks. */
  public void pageOutNow(SpooledLog log, int bytes, long events) {
    WaitingLines lines = log.staging().waiting();
    pages.write(lines.tailPosition(), lines.readTail().raw(bytes));
    lines.pageOut(bytes, events);
  }

  /** Later gives the lines of the oldest page, or null if its file is damaged. */
  public void readPage(SpooledLog log, Consumer<byte @Nullable []> reader) {
    WaitingLines.Page page = log.staging().waiting().pages().iterator().next();
    onCompactor(
        () -> {
          byte[] content = pages.read(page);
          return () -> reader.accept(content);
        });
  }

  /** The oldest page's file is deleted once all that this task appends is durable. */
  public void dropPage(SpooledLog log) {
    WaitingLines.Page page = log.staging().waiting().pages().iterator().next();
    log.staging().waiting().dropPage();
    whenSynced(false, () -> compactor.execute(() -> attempt(() -> pages.delete(page))));
  }

  /** What the disk's work returns runs on the loop, unless the spool has stopped. */
  private void onCompactor(Supplier<Runnable> diskWork) {
    if (stopped) {
      return;
    }
    Consumer<Runnable> then =
        task ->
            loop.execute(
                () -> {
                  if (!stopped) {
                    task.run();
                  }
                });
    compactor.execute(() -> attempt(() -> then.accept(diskWork.get())));
  }

  /** Captures the present state, and returns the blocking work that stores it. */
  private Runnable snapshotting(long next, LongConsumer storedBytes) {
    Runnable pruning = shelf == null ? () -> {} : shelf.pruning();
    if (shelf != null) {
      shelf.storeAcknowledged();
    }
    Supplier<byte[]> snapshot = SpoolFormat.snapshot(mission, logs);
    return () -> {
      byte[] content = snapshot.get();
      makeFolder.run();
      files.writeSnapshot(next, content);
      pruning.run();
      storedBytes.accept(content.length);
    };
  }

  /** A robot's spool has one. */
  public @Nullable Shelf shelf() {
    return shelf;
  }

  /** In the order that the agents were given. */
  public List<SpooledLog> logs() {
    return logs;
  }

  /** False once the disk has failed or the spool is closed, and while the disk is far behind. */
  public boolean accepting() {
    return !stopped && unwritten.size() < MAX_UNSYNCED_BYTES;
  }

  /** Whether more lines would take the room on a robot's disk that delivery needs. */
  public boolean isDiskShort() {
    boolean isShort = room != null && room.isShortOf(unwritten.size());
    if (isShort) {
      watchShortDisk();
    }
    return isShort;
  }

  /** Refused lines are never committed, so nothing else would notice that there is room again. */
  private void watchShortDisk() {
    DiskRoom watched = room;
    if (watched != null && !watchesDisk && !stopped) {
      watchesDisk = true;
      loop.schedule(
          MEASURE_MICROS,
          () ->
              onCompactor(
                  () -> {
                    watched.measure();
                    return () -> {
                      watchesDisk = false;
                      var _ = isDiskShort();
                    };
                  }));
    }
  }

  private boolean fits(long snapshotBytes) {
    return room == null || room.fits(snapshotBytes);
  }

  private void restoreReserve() {
    if (room != null) {
      room.reserve();
    }
  }

  /** Numbers the event, which has its final time. */
  public Event append(SpooledLog log, Event event, long timeMs) {
    Event numbered = event.stamped(log.lastSeq() + 1, timeMs);
    log.endOff(timeMs);
    log.add(numbered, SpoolFormat.beginEvent(log, unwritten));
    if (unwritten.size() >= EAGER_BYTES) {
      syncSoonest();
    }
    return numbered;
  }

  /** Closes the log's next window, or a later one if those between are empty. */
  public void mark(SpooledLog log, long window, boolean withinLimits) {
    SpoolFormat.writeMarker(log, log.mark(window, withinLimits), unwritten);
  }

  /** While this stays the same, a task that waits for a sync also covers what is appended later. */
  public long syncsBegun() {
    return commits.started();
  }

  /** Runs the task, later, once all that has been appended so far is durable. */
  public void whenSynced(boolean urgent, Runnable task) {
    if (urgent) {
      syncSoonest();
      commits.await(task);
      return;
    }
    lazyWaiters.add(task);
    if (lazyTimer == null) {
      lazyTimer = loop.schedule(LAZY_SYNC_MICROS, this::syncSoonest);
    }
  }

  /**
   * Stores everything, with what is acknowledged and marked complete, then runs {@code closed}. A
   * robot's disk may have no room for that, so its log first takes what was appended, and {@code
   * logged} runs if it has.
   */
  public void close(Runnable logged, Runnable closed) {
    boolean healthy = !stopped;
    byte[] block = unwritten.toBytes();
    stop();
    Runnable snapshot = snapshotting(generation + 1, _ -> {});
    // Through both workers, so that it follows whatever either is still writing.
    writer.execute(
        () ->
            compactor.execute(
                () -> {
                  if (healthy && room != null && files.appendIfPossible(block)) {
                    loop.execute(logged);
                  }
                  attempt(files::closeLog);
                  if (healthy) {
                    attempt(snapshot);
                  }
                  loop.execute(closed);
                }));
  }

  /**
   * All that deleted files held is still in memory, and is stored again before the failure is told.
   * The empty log after it shows the next run that this one did not stop cleanly.
   */
  private void rescue(UncheckedIOException failure) {
    stop();
    long next = ++generation;
    Runnable snapshot = snapshotting(next, _ -> {});
    compactor.execute(
        () -> {
          attempt(
              () -> {
                snapshot.run();
                files.startLog(next);
              });
          fail(failure);
        });
  }

  private void stop() {
    stopped = true;
    commits.close();
  }

  private void syncUnlessStopped() {
    if (!stopped) {
      syncSoonest();
    }
  }

  private void syncSoonest() {
    commits.changed();
    commits.startSoon();
  }

  private final class LogCommits implements GroupCommit.Source {
    @Override
    public GroupCommit.Commit takeCommit() {
      if (lazyTimer != null) {
        lazyTimer.cancel();
        lazyTimer = null;
      }
      if (!lazyWaiters.isEmpty()) {
        List<Runnable> lazy = List.copyOf(lazyWaiters);
        lazyWaiters.clear();
        commits.await(() -> queueLazy(lazy));
      }
      byte[] block = unwritten.toBytes();
      unwritten.clear();
      diskBytes += block.length;
      Runnable compaction = worthCompacting() ? cutGeneration() : () -> {};
      Runnable shelving = shelf == null ? () -> {} : shelf.shelving(Spool.this::syncUnlessStopped);
      return new GroupCommit.Commit() {
        @Override
        public void run() {
          if (block.length > 0) {
            files.append(block);
          }
          if (room != null) {
            room.measure();
          }
        }

        @Override
        public void afterwards() {
          shelving.run();
          compaction.run();
        }
      };
    }

    @Override
    public void failed(UncheckedIOException failure) {
      if (failure instanceof SpoolFiles.GoneException) {
        loop.execute(() -> rescue(failure));
      } else {
        fail(failure);
      }
    }
  }

  /**
   * Runs the lazy waiters in later tasks. Frames are sent when a task ends, so urgent ones would
   * otherwise wait for them.
   */
  private void queueLazy(List<Runnable> lazy) {
    if (lazySynced.isEmpty()) {
      loop.schedule(0, this::runLazy);
    }
    lazySynced.addAll(lazy);
  }

  private void runLazy() {
    int most = Math.max(LAZY_PER_TURN, lazySynced.size() / LAZY_QUEUE_PARTS);
    for (int i = 0; i < most && !lazySynced.isEmpty(); i++) {
      lazySynced.remove().run();
    }
    if (!lazySynced.isEmpty()) {
      loop.schedule(0, this::runLazy);
    }
  }

  private boolean worthCompacting() {
    long nowNanos = loop.monotonicNanos();
    long slackBytes = SLACK_BYTES_PER_AGENT * logs.size();
    if (compacting || diskBytes <= slackBytes || nowNanos - nextCompactionCheckNanos < 0) {
      return false;
    }
    nextCompactionCheckNanos = nowNanos + 1_000_000_000;
    long heldBytes =
        logs.stream().mapToLong(log -> log.heldBytes() + log.staging().seenBytes()).sum();
    long keptBytes = (isDiskShort() ? 2 : 4) * heldBytes;
    return diskBytes > slackBytes + keptBytes && fits(heldBytes);
  }

  /** Captures the state now, and returns what the writer must do after the block now due. */
  private Runnable cutGeneration() {
    compacting = true;
    diskBytes = 0;
    long next = ++generation;
    Runnable store =
        snapshotting(
            next,
            bytes -> {
              restoreReserve();
              loop.execute(
                  () -> {
                    diskBytes += bytes;
                    compacting = false;
                  });
            });
    return () -> {
      if (attempt(() -> files.startLog(next))) {
        compactor.execute(() -> attempt(store));
      }
    };
  }

  private boolean attempt(Runnable diskWork) {
    try {
      diskWork.run();
      return true;
    } catch (UncheckedIOException e) {
      fail(e);
      return false;
    }
  }

  /** A disk error stops the spool, not the robot's process. Any thread may call this. */
  private void fail(UncheckedIOException failure) {
    loop.execute(
        () -> {
          stop();
          onFailure.accept(failure);
        });
  }
}
