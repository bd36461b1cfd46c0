package jigsaw.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import jigsaw.agent.link.Alarm;
import jigsaw.agent.spool.Spool;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.WaitingLines;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the lines that cannot be logged yet, and gives them back in order with the cluster's time.
 * All but the latest are on disk, and come back a page at a time as the log is acknowledged, so a
 * long backlog takes little memory.
 */
final class WaitingRoom {
  private static final int LEAST_PAGE_BYTES = 4 << 10;
  private static final int MOST_PAGE_BYTES = 256 << 10;
  private static final int PAGES_IN_MEMORY = 16;
  private static final long POLL_MS = 50;

  /** Takes what has waited. */
  interface Exit extends Dating.Listener {
    /** Some lines are about to come, after a pause of any length. */
    void resumed();

    /** Of the lines that are about to come, none has an event before that time. */
    void expect(long timeMs);

    /** A page cannot be read. */
    void damaged();

    /** Nothing waits any more. */
    void emptied();
  }

  private final Spool spool;
  private final SpooledLog log;
  private final WaitingLines lines;
  private final BooleanSupplier mayRelease;
  private final Exit exit;
  private final Alarm alarm;
  private final long pageBytes;

  /** Earlier runs wrote the stream up to here. */
  private final long earlierUntil;

  /** Whether some line has come that no {@link Dating} covers and that needs one. */
  private boolean undated;

  private boolean busy;
  private boolean restarted;
  private long events;
  private long startPosition = -1;

  WaitingRoom(GroupParts group, SpooledLog log, BooleanSupplier mayRelease, Exit exit) {
    this.log = log;
    this.mayRelease = mayRelease;
    this.exit = exit;
    spool = group.spool();
    lines = log.staging().waiting();
    alarm = new Alarm(group.loop(), this::advance);
    long memoryBytes = group.settings().memoryBytes();
    pageBytes = Math.clamp(memoryBytes / PAGES_IN_MEMORY, LEAST_PAGE_BYTES, MOST_PAGE_BYTES);
    earlierUntil = lines.endPosition();
    events =
        eventsIn(lines.tail()) + lines.pages().stream().mapToLong(WaitingLines.Page::events).sum();
  }

  boolean isEmpty() {
    return lines.isEmpty();
  }

  long inheritedTailBytes() {
    return Math.max(0, earlierUntil - lines.tailPosition());
  }

  /** How many numbers the lines that wait will probably take, less this run's own start. */
  long events() {
    return events - (startPosition >= lines.tailPosition() - lines.pagedBytes() ? 1 : 0);
  }

  void add(Waiting.Written next) {
    startPosition = next instanceof Waiting.Started ? lines.endPosition() : startPosition;
    lines.add(next.encode());
    undated |= !(next instanceof Waiting.Timed);
    events += next.takesNumber() ? 1 : 0;
    alarm.ringWithin(lines.tailBytes() >= pageBytes ? 0 : POLL_MS);
  }

  /** The cluster's time is known again. Lines that are all in memory are logged on return. */
  void date(Dating.Terms terms) {
    if (undated) {
      undated = false;
      List<Dating> datings = datings();
      datings.add(new Dating(terms, earlierUntil, lines.endPosition()));
      store(datings);
      if (!busy && lines.pages().isEmpty()) {
        releaseTail();
      }
    }
    advance();
  }

  void close() {
    alarm.stop();
  }

  private void advance() {
    if (busy || isEmpty()) {
      return;
    }
    boolean releases = !undated && mayRelease.getAsBoolean();
    if (releases && lines.pages().isEmpty()) {
      releaseTail();
    } else if (lines.tailBytes() >= pageBytes) {
      busy = true;
      spool.pageOut(log, eventsIn(lines.tail()), this::finish);
    } else if (releases) {
      busy = true;
      spool.readPage(log, this::releasePage);
    } else if (!undated) {
      alarm.ringWithin(POLL_MS);
    }
  }

  private void finish() {
    busy = false;
    advance();
  }

  private void releasePage(byte @Nullable [] content) {
    WaitingLines.Page page = lines.pages().iterator().next();
    spool.dropPage(log);
    events -= page.events();
    if (content == null) {
      List<Dating> datings = datings();
      datings.forEach(Dating::missSome);
      store(datings);
      exit.damaged();
    } else {
      release(content, page.position());
    }
    if (isEmpty()) {
      exit.emptied();
    }
    finish();
  }

  private void releaseTail() {
    byte[] tail = lines.tail();
    long position = lines.tailPosition();
    lines.dropTail();
    events = 0;
    release(tail, position);
    exit.emptied();
  }

  /** None overtakes another, since all have been answered as recorded. */
  private void release(byte[] content, long position) {
    long[] earliestMs = earliestFromEachOn(content, position);
    if (!restarted && !(Waiting.read(new ByteReader(content)) instanceof Waiting.Started)) {
      // That run's start is in the log already, but who was connected to it is forgotten.
      exit.started(false, log.floorMs());
    }
    restarted = true;
    exit.resumed();
    List<Dating> datings = datings();
    Dating.read(
        datings,
        content,
        position,
        new Dating.Listener() {
          private int next;

          @Override
          public void started(boolean afterUncleanStop, long timeMs) {
            exit.started(afterUncleanStop, timeMs);
          }

          @Override
          public void drifted(long untilMs) {
            exit.drifted(untilMs);
          }

          @Override
          public void said(Line line, long looseMs) {
            exit.expect(earliestMs[++next]);
            exit.said(line, looseMs);
          }
        });
    datings.removeIf(dating -> dating.until() <= position + content.length);
    store(datings);
  }

  /** For each line, the earliest time of an event from that line on. It ends with no bound. */
  private long[] earliestFromEachOn(byte[] content, long position) {
    LongStream.Builder each = LongStream.builder();
    Dating.read(
        datings(),
        content,
        position,
        (line, _) -> each.add(line.takesNumber() ? line.earliestMs() : Long.MAX_VALUE));
    long[] timesMs = each.add(Long.MAX_VALUE).build().toArray();
    for (int i = timesMs.length - 2; i >= 0; i--) {
      timesMs[i] = Math.min(timesMs[i], timesMs[i + 1]);
    }
    return timesMs;
  }

  private List<Dating> datings() {
    byte[] encoded = lines.datings();
    return new ArrayList<>(
        encoded.length == 0 ? List.of() : new ByteReader(encoded).list(Dating::read));
  }

  private void store(List<Dating> datings) {
    lines.setDatings(new ByteWriter().list(datings, Dating::write).toBytes());
  }

  private static long eventsIn(byte[] content) {
    long count = 0;
    for (ByteReader in = new ByteReader(content); in.remaining() > 0; ) {
      count += Waiting.read(in).takesNumber() ? 1 : 0;
    }
    return count;
  }
}
