package jigsaw.agent;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.link.Alarm;
import jigsaw.agent.spool.RelayState;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.Staging;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EventType;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the stamps of a robot's relayed lines can be believed. A line that arrives late
 * has either waited on its way or been stamped by a slow clock. So it is held in the spool until
 * its source sends one that is on time, which shows that the clock is right. All the robot's later
 * lines wait behind it, or their markers would seal a log that lacks it.
 */
final class LateLines {
  /** A source that stays as late for this long has a slow clock, and is not catching up. */
  private static final long PATIENCE_MS = 60_000;

  /** Lines that are equally late for this long show an offset, and not one delay. */
  private static final long STEADY_MS = 1000;

  /**
   * After a long delay, a clock must stay right for this long before the held lines are believed.
   */
  private static final long MOST_SETTLING_MS = 1000;

  /** A source must speak each second, so a longer gap between its stamps needs a reason. */
  static final long LONGEST_PAUSE_MS = 2000;

  private static final long ADVISE_AFTER_MS = 10_000;

  /** The agent takes far fewer sources, and doubts the lines of the rest. */
  private static final int MOST_SOURCES = 256;

  /** What has become of a line's stamp. */
  enum Fate {
    BELIEVED,
    DOUBTED,
    /** It is doubted, since its clock has been set back after the source's last word. */
    SET_BACK,
    /** It is doubted, since its clock is fast. It happened after the source's last word. */
    AHEAD
  }

  /** Takes the lines in the order in which they arrived. */
  interface Exit {
    void accept(Line line, Fate fate, long arrivedMs, long lateMs);
  }

  /** A held line, whose bytes are in the spool. */
  private static final class Entry {
    final SourceClock source;
    final long arrivedMs;

    /** How long after its message's stamp it arrived. */
    final long lateMs;

    @Nullable Fate fate;

    Entry(SourceClock source, long arrivedMs, long lateMs) {
      this.source = source;
      this.arrivedMs = arrivedMs;
      this.lateMs = lateMs;
    }

    long stampMs() {
      return arrivedMs - lateMs;
    }
  }

  /** The latest of a source's lines of a kind that it always sends in the order of their stamps. */
  private static final class Latest {
    long number;
    long timeMs;

    /** Takes such a line, and returns whether it is a newer one that is stamped well before. */
    boolean goesBackWith(Line line, long toleranceMs) {
      boolean goesBack = line.number() > number && line.timeMs() < timeMs - toleranceMs;
      if (line.number() > number || line.timeMs() > timeMs) {
        number = line.number();
        timeMs = line.timeMs();
      }
      return goesBack;
    }
  }

  /** What one source's messages have shown of its clock. */
  private static final class SourceClock {
    final Deque<Entry> undecided = new ArrayDeque<>(0);

    /** Its undecided lines have been equally late for a while, as those of a slow clock are. */
    boolean wasSteady;

    /** The longest time between the stamps of two undecided messages in a row. */
    long longestGapMs;

    /** The latest undecided line that was on time, and when it and those before are believed. */
    @Nullable Entry onTime;

    long settlesMs;

    // A fix may be a little older than the sign of life before it, so the two are not compared.
    final Latest fix = new Latest();
    final Latest signOfLife = new Latest();

    /** The latest stamp of its undecided lines, and the number of its last line. */
    long reachedMs;

    long number;

    /** Its last line was an off or an end, after which it need not speak. */
    boolean rests;

    void decideAll(Fate fate) {
      undecided.forEach(entry -> entry.fate = fate);
      undecided.clear();
      beginAnew();
    }

    private void beginAnew() {
      wasSteady = false;
      longestGapMs = 0;
      reachedMs = 0;
      onTime = null;
    }

    void settleBy(long nowMs) {
      Entry last = onTime;
      if (last != null && nowMs >= settlesMs) {
        while (last.fate == null) {
          undecided.remove().fate = Fate.BELIEVED;
        }
        beginAnew();
      }
    }
  }

  private final Staging staging;
  private final RelayState stored;
  private final RobotClock clock;
  private final long toleranceMs;
  private final long roomBytes;
  private final Alarm alarm;
  private final Exit exit;
  private final Consumer<String> advice;
  private final Deque<Entry> entries = new ArrayDeque<>(0);
  private final Map<String, SourceClock> sources = new HashMap<>(2);
  private boolean offTime;
  private boolean advised;

  LateLines(GroupParts group, Staging staging, Exit exit, Consumer<String> advice) {
    this.staging = staging;
    stored = staging.relayed();
    clock = group.robotClock();
    roomBytes = group.settings().spoolBytes();
    alarm = new Alarm(group.loop(), this::releaseSettled);
    this.exit = exit;
    this.advice = advice;
    toleranceMs = clock.onTimeWithinMs();
    for (byte[] held : stored.held()) {
      ByteReader in = new ByteReader(held);
      boolean timed = in.bool();
      Line line = Line.read(in);
      // The spool knows only how each clock stands now, so each line says how it stood then.
      stored.noteSetBack(line.source(), in.bool());
      entries.add(judge(line, in.varint(), in.signed(), timed));
    }
  }

  boolean isOffTime() {
    return offTime;
  }

  /** Passes the line on at once if it can, and otherwise holds it for {@link #release}. */
  void add(Line line, long arrivedMs, long lateMs) {
    boolean timed = clock.isSure() && clock.looseByMs() == 0;
    boolean wasSetBack = stored.isSetBack(line.source());
    Entry entry = judge(line, arrivedMs, lateMs, timed);
    if (entry.fate != null && entries.isEmpty()) {
      exit.accept(line, entry.fate, arrivedMs, lateMs);
      return;
    }
    ByteWriter out = new ByteWriter();
    line.write(out.bool(timed));
    stored.hold(out.bool(wasSetBack).varint(arrivedMs).signed(lateMs).toBytes());
    entries.add(entry);
  }

  /** Passes on the held lines that are decided, and gives up on those that can wait no longer. */
  void release(long nowMs) {
    for (Entry first; (first = entries.peek()) != null; ) {
      first.source.settleBy(nowMs);
      if (first.fate == null && first.source.onTime != null) {
        // A source that goes on speaking settles by its own arrivals, which may still be queued.
        alarm.ringWithin(first.source.settlesMs - nowMs + toleranceMs);
        return;
      }
      if (first.fate == null && !mustGiveUp(first, nowMs)) {
        return;
      }
      if (first.fate == null) {
        first.source.undecided.remove();
      }
      entries.remove();
      ByteReader in = new ByteReader(stored.release());
      in.bool();
      Fate fate = first.fate == null ? Fate.DOUBTED : first.fate;
      exit.accept(Line.read(in), fate, first.arrivedMs, first.lateMs);
    }
  }

  void close() {
    alarm.stop();
  }

  private void releaseSettled() {
    Entry first = entries.peek();
    if (first != null && first.source.onTime != null) {
      release(Math.max(first.source.settlesMs, first.source.undecided.getLast().arrivedMs));
    }
  }

  private boolean mustGiveUp(Entry first, long nowMs) {
    Entry newest = first.source.undecided.getLast();
    boolean catchesUp =
        newest.lateMs < first.lateMs - toleranceMs && nowMs - newest.arrivedMs < Merge.PATIENCE_MS;
    return stored.heldBytes() > roomBytes
        || (nowMs - first.arrivedMs > PATIENCE_MS && clock.isSure() && !catchesUp);
  }

  /**
   * @param timed whether the cluster's time was known well enough when the line arrived
   */
  private Entry judge(Line line, long arrivedMs, long lateMs, boolean timed) {
    if (sources.size() >= MOST_SOURCES && !sources.containsKey(line.source())) {
      sources.values().removeIf(source -> source.undecided.isEmpty());
    }
    SourceClock source = sources.computeIfAbsent(line.source(), this::clockOf);
    Entry entry = new Entry(source, arrivedMs, lateMs);
    if (line.kind() == Line.Kind.LOST) {
      entry.fate = Fate.BELIEVED;
      return entry;
    }
    source.settleBy(arrivedMs);
    boolean wentBack = goesBack(line, source);
    boolean mayPause = explainsPause(line, source);
    Entry last = source.undecided.peekLast();
    if (wentBack) {
      // Either the clock was fast until now, or it is slow from now on.
      source.decideAll(Fate.AHEAD);
    } else if (last != null
        && source.onTime == null
        && (hasLeaptForward(source, last, entry) || (!mayPause && leavesHole(last, entry)))) {
      source.decideAll(Fate.DOUBTED);
    }
    offTime = !timed || Math.abs(lateMs) > toleranceMs;
    if (!offTime) {
      stored.noteSetBack(line.source(), false);
      advised = false;
      believe(entry);
    } else if (lateMs < -toleranceMs) {
      advise("its stamps are %d ms ahead of the cluster's time".formatted(-lateMs));
      source.decideAll(Fate.AHEAD);
      entry.fate = Fate.AHEAD;
    } else if (wentBack || stored.isSetBack(line.source())) {
      advise("its clock has been set back, and its stamps are %d ms behind".formatted(lateMs));
      stored.noteSetBack(line.source(), true);
      entry.fate = Fate.SET_BACK;
    } else {
      await(entry);
    }
    return entry;
  }

  /** After a restart, the source's last word stands for its last fix. */
  private SourceClock clockOf(String name) {
    SourceClock source = new SourceClock();
    SourceState known = staging.source(name);
    if (known != null) {
      source.number = known.number();
      for (Latest latest : List.of(source.fix, source.signOfLife)) {
        latest.number = known.number();
        latest.timeMs = known.wordMs();
      }
    }
    return source;
  }

  /**
   * While a backlog is delivered, the stamps of a fast clock seem right for a moment. So a line
   * that is on time speaks for those before it only if no line runs ahead soon after.
   */
  private static void believe(Entry entry) {
    SourceClock source = entry.source;
    Entry first = source.undecided.peekFirst();
    if (first == null) {
      entry.fate = Fate.BELIEVED;
      return;
    }
    if (source.onTime == null) {
      source.settlesMs = entry.arrivedMs + Math.clamp(first.lateMs / 2, 0, MOST_SETTLING_MS);
    }
    source.onTime = entry;
    source.undecided.add(entry);
  }

  private void await(Entry entry) {
    SourceClock source = entry.source;
    Entry last = source.undecided.peekLast();
    if (last != null) {
      source.longestGapMs = Math.max(source.longestGapMs, entry.stampMs() - last.stampMs());
    }
    source.undecided.add(entry);
    source.reachedMs = Math.max(source.reachedMs, entry.stampMs());
    Entry first = source.undecided.getFirst();
    source.wasSteady |= isSteady(first, entry);
    if (entry.arrivedMs - first.arrivedMs > ADVISE_AFTER_MS && isSteady(first, entry)) {
      advise("its messages keep arriving %d ms after their stamps".formatted(entry.lateMs));
    }
  }

  /** Returns whether the line is a new fix or sign of life that is stamped well before the last. */
  private boolean goesBack(Line line, SourceClock source) {
    if (line.isSignOfLife()) {
      return source.signOfLife.goesBackWith(line, toleranceMs);
    }
    return isEvent(line, EventType.POSITION) && source.fix.goesBackWith(line, toleranceMs);
  }

  /**
   * Takes the source's next line, and returns whether its stamp may well lie far after the last:
   * messages were lost in between, or the source has accounted for that time.
   */
  private static boolean explainsPause(Line line, SourceClock source) {
    long before = line.number() - (line.takesOwnNumber() ? 1 : 0);
    boolean explains = before > source.number || source.rests || isEvent(line, EventType.BLIND);
    source.number = line.number();
    source.rests = line.kind() == Line.Kind.END || isEvent(line, EventType.OFF);
    return explains;
  }

  private static boolean isEvent(Line line, EventType type) {
    return line.kind() == Line.Kind.EVENT && line.event().type() == type;
  }

  /**
   * Whether a slow clock may have been put right inside a backlog. That arrives in a burst, so no
   * lateness is steady, and the only sign is a hole in stamps that had come at a pace.
   */
  private boolean leavesHole(Entry last, Entry next) {
    SourceClock source = next.source;
    boolean hadPace = source.reachedMs - source.undecided.getFirst().stampMs() >= STEADY_MS;
    long holeMs = next.stampMs() - source.reachedMs;
    // A source that fell silent after its backlog leaves a hole in its arrivals too.
    boolean wasSilent =
        next.lateMs <= toleranceMs && next.arrivedMs - last.arrivedMs > LONGEST_PAUSE_MS;
    return hadPace
        && !wasSilent
        && last.lateMs - next.lateMs > toleranceMs
        && holeMs > Math.max(LONGEST_PAUSE_MS, source.longestGapMs + toleranceMs);
  }

  /**
   * Whether a slow clock has just been put right. A delay that ends brings a burst of messages
   * whose stamps go on evenly, while a clock that is set leaves a hole between two stamps.
   */
  private boolean hasLeaptForward(SourceClock source, Entry last, Entry next) {
    return source.wasSteady
        && last.lateMs - next.lateMs > toleranceMs
        && next.stampMs() - last.stampMs() > source.longestGapMs + toleranceMs;
  }

  private boolean isSteady(Entry first, Entry last) {
    return last.arrivedMs - first.arrivedMs >= STEADY_MS
        && Math.abs(last.lateMs - first.lateMs) <= toleranceMs;
  }

  private void advise(String finding) {
    if (!advised) {
      advised = true;
      advice.accept(
          finding
              + ", so they are in doubt. Check that the robot's clock is UTC, and that the gateway"
              + " and the broker keep up. If messages really take that long, raise the 'clock' tolerance");
    }
  }
}
