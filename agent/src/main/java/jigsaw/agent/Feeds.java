package jigsaw.agent;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.agent.spool.Staging.Feed;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;

/**
 * Merges an agent's feeds into one log in time order, and tells delay from loss. The log goes no
 * further than the slowest numbered feed, so whatever a feed says late still finds its place.
 */
final class Feeds {
  /** One stuck feed keeps the others' events from the cluster for this long, and is then blind. */
  static final long PATIENCE_MS = 30_000;

  /**
   * A stuck feed's blind covers this much of the future, so that the other feeds' events do not
   * each need a new one.
   */
  private static final long BLIND_AHEAD_MS = 2000;

  private static final int MAX_FEEDS = 64;

  /** Stands in the queue for a line that says that the robot has not moved. */
  private static final String STILL = "alive";

  private final Recorder recorder;
  private final SpooledLog log;
  private final Staging staging;
  private final LongSupplier clockMs;
  private final long silenceMs;
  private final long countsFromMs;
  private final Set<String> stuck = new HashSet<>();
  private long startMs;
  private boolean heard;
  private boolean hungUp;
  private long waitingSinceMs;

  Feeds(GroupParts group, SpooledLog log, Recorder recorder) {
    this.recorder = recorder;
    this.log = log;
    staging = log.staging();
    clockMs = group.clockMs();
    silenceMs = group.settings().silenceMs();
    countsFromMs = group.mission().countsFromMs(log.agent());
    begin(clockMs.getAsLong());
  }

  /** The library began to listen at that time. */
  void begin(long timeMs) {
    startMs = timeMs;
    heard = false;
    waitingSinceMs = clockMs.getAsLong();
  }

  /** An unnumbered feed has spoken, at that time. */
  void hear(long timeMs) {
    if (!heard) {
      hearFirst(false, timeMs);
    }
  }

  Receipt take(Line line) {
    if (!line.isNumbered() && line.kind() == Line.Kind.END) {
      hungUp = true;
      return Receipt.NOTED;
    }
    if (!recorder.hasRoomFor(line.event())) {
      // A numbered feed may send the line again, and its next number shows if it has not. Any other
      // feed's line is lost now.
      if (!line.isNumbered() && (line.kind() == Line.Kind.EVENT || line.kind() == Line.Kind.LOST)) {
        recorder.refuse(
            line.kind() == Line.Kind.LOST ? Concerns.ALL : Concerns.of(line.event()),
            line.timeMs());
      }
      return Receipt.FULL;
    }
    if (!heard && line.kind() != Line.Kind.LOST) {
      hearFirst(line.isNumbered(), line.timeMs());
    }
    Receipt receipt =
        line.kind() == Line.Kind.LOST
            ? lose(line.timeMs())
            : line.isNumbered() ? takeNumbered(line) : takeUnnumbered(line);
    release();
    return receipt;
  }

  /** Anything may have gone unrecorded before the library began to listen. */
  void doubtBeforeStart() {
    heard = true;
    long fromMs = recorder.completeMs();
    long untilMs = Math.min(startMs, clockMs.getAsLong());
    if (fromMs < untilMs) {
      doubt(Event.blind(fromMs, 0, 0, untilMs));
    }
  }

  /** Nothing from the last complete moment until that time can be relied on. */
  void doubtUntil(long untilMs) {
    doubt(Event.blind(Math.min(recorder.completeMs(), untilMs), 0, 0, untilMs));
  }

  /** Records a blind as soon as its turn comes. */
  private void doubt(Event blind) {
    if (staging.first() == null && blind.timeMs() <= throughMs()) {
      recorder.record(blind);
    } else {
      enqueue(blind);
    }
  }

  /** The blind that stands for an event which cannot be recorded at its own time. */
  static Event doubtOf(Event event, long fromMs, long untilMs) {
    Concerns concerns =
        switch (event.type()) {
          case COLLECT -> Concerns.collect(event.label());
          case EMIT -> Concerns.EMIT;
          default -> Concerns.of(event);
        };
    long ownUntilMs = event.type() == EventType.BLIND ? event.value() : 0;
    return Event.blind(fromMs, 0, 0, Math.max(untilMs, ownUntilMs), concerns);
  }

  /** The number after which this line's event will probably come. */
  long forecastSeq(Line line) {
    boolean blind = !heard && missedStart(line.isNumbered(), line.timeMs());
    return log.lastSeq() + staging.queuedEvents() + (blind ? 1 : 0);
  }

  /** Logs what every feed has passed, and gives up on a feed that has held the others too long. */
  void release() {
    releaseThrough(throughMs());
    Event first = staging.first();
    if (first == null || first.type() == EventType.OFF || !recorder.hasRoomFor(first)) {
      return;
    }
    long nowMs = clockMs.getAsLong();
    boolean overdue = nowMs - waitingSinceMs >= PATIENCE_MS;
    for (Feed feed : List.copyOf(staging.feeds())) {
      if (feed.throughMs() < first.timeMs() && (overdue || stuck.contains(feed.name()))) {
        stuck.add(feed.name());
        long untilMs = nowMs + BLIND_AHEAD_MS;
        enqueue(Event.blind(feed.throughMs(), 0, 0, untilMs, feed.concerns()));
        staging.put(new Feed(feed.name(), feed.number(), untilMs, feed.concerns()));
      }
    }
    releaseThrough(throughMs());
  }

  private void hearFirst(boolean numbered, long timeMs) {
    heard = true;
    if (missedStart(numbered, timeMs)) {
      blindUntil(Math.min(Math.max(timeMs, startMs), clockMs.getAsLong()));
    }
    staging.setUnnumbered(!numbered);
  }

  /**
   * Whether events may have gone unrecorded before this run. Only numbered lines, or an off that is
   * known to have been kept, rule that out.
   */
  private boolean missedStart(boolean numbered, long timeMs) {
    if (log.floorMs() == 0) {
      return !numbered && Math.max(startMs, timeMs - silenceMs) > countsFromMs;
    }
    boolean unnumbered = !numbered || staging.unnumbered() || staging.feeds().isEmpty();
    return unnumbered && !log.isOff();
  }

  private void blindUntil(long untilMs) {
    long fromMs = recorder.completeMs();
    // A clock that has stepped back must not hide the gap.
    if (untilMs >= log.completeMs() || fromMs == log.floorMs()) {
      doubt(Event.blind(fromMs, 0, 0, Math.max(untilMs, fromMs)));
    }
  }

  private Receipt lose(long timeMs) {
    long untilMs = Math.min(timeMs, clockMs.getAsLong());
    // Once a log's service has ended its clock stands still, and a later loss is outside the log.
    if (timeMs - untilMs <= RobotClock.SLACK_MS || recorder.completeMs() < untilMs) {
      // What was lost may have broken an off.
      log.retract(Math.max(untilMs, log.floorMs()));
      blindUntil(untilMs);
    }
    for (Feed feed : List.copyOf(staging.feeds())) {
      long throughMs = Math.max(feed.throughMs(), untilMs);
      staging.put(new Feed(feed.name(), feed.number(), throughMs, feed.concerns()));
    }
    return Receipt.of(log.lastSeq() + staging.queuedEvents());
  }

  private Receipt takeUnnumbered(Line line) {
    staging.setUnnumbered(true);
    // Its program may have died, so this silence is no mere pause.
    if (hungUp && !log.isOff() && line.timeMs() - recorder.completeMs() > silenceMs) {
      blindUntil(line.timeMs());
    }
    hungUp = false;
    if (line.kind() != Line.Kind.EVENT && staging.feeds().isEmpty()) {
      if (line.kind() == Line.Kind.ALIVE) {
        recorder.repeatFix(line.timeMs());
      }
      recorder.markComplete(line.timeMs(), line.kind() == Line.Kind.ALIVE);
      return Receipt.NOTED;
    }
    return accept(line, Concerns.ALL);
  }

  private Receipt takeNumbered(Line line) {
    Feed feed = staging.feed(line.feed());
    if (feed == null && staging.feeds().size() >= MAX_FEEDS) {
      doubt(Event.blind(recorder.completeMs(), 0, 0, line.timeMs()));
      return Receipt.refused("an agent follows " + MAX_FEEDS + " feeds at most");
    }
    if (feed == null) {
      feed = new Feed(line.feed(), 0, Math.min(recorder.completeMs(), line.timeMs()), Concerns.ALL);
    }
    long before = line.number() - (line.kind() == Line.Kind.EVENT ? 1 : 0);
    // A feed that counts from 1 again repeats its numbers too, but at later times.
    if (before < feed.number()
        && line.ownTime()
        && line.timeMs() <= feed.throughMs() + RobotClock.SLACK_MS
        && !stuck.contains(feed.name())) {
      return Receipt.REPEAT;
    }
    stuck.remove(feed.name());
    Concerns concerns = Objects.requireNonNullElse(line.concerns(), feed.concerns());
    if (before != feed.number()) {
      long fromMs = Math.min(feed.throughMs(), line.timeMs());
      Concerns lost = feed.number() == 0 ? concerns : concerns.and(feed.concerns());
      enqueue(Event.blind(fromMs, 0, 0, line.timeMs() + 1, lost));
    }
    long throughMs = Math.max(feed.throughMs(), line.timeMs());
    staging.put(new Feed(feed.name(), line.number(), throughMs, concerns));
    releaseThrough(Math.min(throughMs(), line.timeMs()));
    Receipt receipt = accept(line, concerns);
    if (line.kind() == Line.Kind.END) {
      staging.remove(feed.name());
    }
    return receipt;
  }

  private Receipt accept(Line line, Concerns reported) {
    Event event = line.event();
    if (line.kind() != Line.Kind.EVENT) {
      if (line.kind() == Line.Kind.ALIVE && reported.position()) {
        enqueue(new Event(0, event.timeMs(), EventType.OTHER, 0, 0, 0, STILL, "", ""));
      }
      return Receipt.NOTED;
    }
    long lateMs = log.floorMs() - event.timeMs();
    if (lateMs > RobotClock.SLACK_MS) {
      if (event.type() == EventType.COLLECT
          || event.type() == EventType.EMIT
          || event.type() == EventType.BLIND) {
        recorder.record(doubtOf(event, log.floorMs(), clockMs.getAsLong()));
      }
      return Receipt.late(lateMs);
    }
    if (staging.first() == null && event.timeMs() <= throughMs()) {
      Event recorded = recorder.record(event);
      return recorded == null ? Receipt.FULL : Receipt.of(recorded.seq());
    }
    enqueue(event);
    return Receipt.of(log.lastSeq() + staging.queuedEvents());
  }

  private void enqueue(Event event) {
    if (staging.first() == null) {
      waitingSinceMs = clockMs.getAsLong();
    }
    staging.enqueue(event);
  }

  private void releaseThrough(long throughMs) {
    for (Event next; (next = staging.first()) != null && next.timeMs() <= throughMs; ) {
      if (!recorder.hasRoomFor(next)) {
        return;
      }
      staging.dequeue();
      waitingSinceMs = clockMs.getAsLong();
      if (next.type() == EventType.OTHER && next.label().equals(STILL)) {
        recorder.repeatFix(next.timeMs());
        recorder.markComplete(next.timeMs(), true);
      } else {
        recorder.record(next);
      }
    }
    if (heard && !staging.feeds().isEmpty()) {
      recorder.markComplete(Math.min(throughMs, clockMs.getAsLong()), false);
    }
  }

  /** The time that every numbered feed has reached. */
  private long throughMs() {
    long throughMs = Long.MAX_VALUE;
    for (Feed feed : staging.feeds()) {
      throughMs = Math.min(throughMs, feed.throughMs());
    }
    return throughMs;
  }
}
