package jigsaw.agent.spool;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.host.Loop;

/**
 * Moves a robot's events between memory and its {@link EventFiles}: those that are acknowledged,
 * and the older part of a long backlog. So a new event gets its number at once, however much is
 * still to be sent. Use it on the loop.
 */
public final class Shelf {
  /** Of all that the spool may hold, so much may be in memory. */
  public record Room(long spoolBytes, long memoryBytes) {}

  private static final long MOST_PORTION_BYTES = 256 << 10;

  private final SpooledLog log;
  private final EventFiles files;

  /** No later window seals without a lost event, so one damaged file must lose none. */
  private final EventFiles copies;

  private final Loop loop;
  private final Loop worker;
  private final long spoolBytes;
  private final long memoryBytes;
  private final boolean allInMemory;
  private long confirmedSeq;
  private boolean storing;
  private boolean fetching;

  Shelf(SpooledLog log, EventFiles files, EventFiles copies, Loop loop, Loop worker, Room room) {
    this.copies = copies;
    this.log = log;
    this.files = files;
    this.loop = loop;
    this.worker = worker;
    spoolBytes = room.spoolBytes;
    memoryBytes = room.memoryBytes;
    allInMemory = memoryBytes >= room.spoolBytes;
  }

  /** How many unacknowledged markers have room in memory. */
  public long mostMarkers() {
    return allInMemory ? Long.MAX_VALUE : memoryBytes / 4 / SpooledLog.MARKER_BYTES;
  }

  /**
   * Two nodes have said that the cluster holds the events up to that number. The later ones are
   * kept for as long as the spool has room, since a revoked node may have acknowledged them.
   */
  public void confirm(long throughSeq) {
    confirmedSeq = throughSeq;
  }

  /**
   * Reads some of those events back, from the first on. It later tells which of them the disk turns
   * out to lack. While one call is under way, another does nothing.
   */
  public void fetch(RangeSet wanted, Consumer<RangeSet> gone) {
    if (fetching) {
      return;
    }
    fetching = true;
    storeAcknowledged();
    long bytes = Math.min(memoryBytes / 8, MOST_PORTION_BYTES);
    worker.execute(
        () -> {
          List<Chunk> chunks = find(wanted, bytes);
          loop.execute(
              () -> {
                fetching = false;
                RangeSet absent = wanted.minus(log.heldNumbers());
                log.shelve(surplus().stream().filter(log::isFiled).toList());
                log.takeBack(wanted, chunks);
                gone.accept(absent.within(0, firstSeq(chunks) - 1));
              });
        });
  }

  /**
   * Later gives, in no order, those of the log's events that it still has and that pass the test.
   */
  public void read(Predicate<Event> test, Consumer<Collection<Event>> reader) {
    storeAcknowledged();
    Map<Long, Event> found = new HashMap<>();
    Consumer<Event> take =
        event -> {
          if (test.test(event)) {
            found.put(event.seq(), event);
          }
        };
    log.forEachHeld(take);
    worker.execute(
        () -> {
          files.forEach(take);
          copies.forEach(take);
          loop.execute(() -> reader.accept(found.values()));
        });
  }

  /** It comes before any snapshot that lacks them. */
  void storeAcknowledged() {
    List<Chunk> chunks = log.takeReleased();
    worker.execute(
        () -> {
          if (!files.add(chunks)) {
            RangeSet unkept = new RangeSet();
            chunks.forEach(chunk -> unkept.add(chunk.firstSeq(), chunk.lastSeq()));
            onDropped(unkept);
          }
        });
  }

  /** What must be run once a snapshot of the present state is durable. */
  Runnable pruning() {
    RangeSet needed = log.unacknowledgedEvents();
    long confirmed = confirmedSeq;
    long leftBytes = spoolBytes - log.backlogBytes();
    return () -> {
      copies.prune(needed);
      onDropped(files.prune(needed, confirmed, leftBytes));
    };
  }

  /**
   * What must be run once all that the log has now is durable. A crash could give the number of a
   * later event to another. Once events have left memory, it runs {@code again}.
   */
  Runnable shelving(Runnable again) {
    List<Chunk> oldest = storing ? List.of() : surplus();
    if (oldest.isEmpty()) {
      return () -> {};
    }
    List<Chunk> unfiled = oldest.stream().filter(chunk -> !log.isFiled(chunk)).toList();
    storing = true;
    Runnable store =
        () -> {
          boolean stored =
              files.hasRoomFor(2, unfiled) && files.add(unfiled) && copies.add(unfiled);
          loop.execute(
              () -> {
                storing = false;
                if (stored) {
                  log.shelve(oldest);
                  again.run();
                }
              });
        };
    return () -> worker.execute(store);
  }

  private void onDropped(RangeSet events) {
    if (!events.isEmpty()) {
      loop.execute(() -> log.unmirrored().dropped(events));
    }
  }

  private List<Chunk> surplus() {
    long bytes = log.eventBytes();
    return allInMemory || bytes <= memoryBytes / 2
        ? List.of()
        : log.oldestChunks(bytes - memoryBytes / 4);
  }

  private List<Chunk> find(RangeSet wanted, long bytes) {
    List<Chunk> chunks = files.find(wanted, bytes);
    List<Chunk> copied =
        firstSeq(chunks) <= wanted.nextPresent(0) ? chunks : copies.find(wanted, bytes);
    return firstSeq(copied) < firstSeq(chunks) ? copied : chunks;
  }

  private static long firstSeq(List<Chunk> chunks) {
    return chunks.isEmpty() ? Long.MAX_VALUE : chunks.getFirst().firstSeq();
  }
}
