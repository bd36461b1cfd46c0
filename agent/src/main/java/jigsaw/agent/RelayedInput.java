package jigsaw.agent;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.repair.StandIns;
import jigsaw.agent.spool.RelayState;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.SpooledLog;
import jigsaw.agent.spool.Staging;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventCodec;
import jigsaw.core.log.EventType;
import org.jspecify.annotations.Nullable;

/**
 * Takes a robot's lines from a gateway. They have come through a broker, which may lose, repeat and
 * delay them, and they are stamped in UTC by a clock that the agent cannot read. Each message goes
 * through three steps:
 *
 * <ol>
 *   <li>A line that has come before is dropped.
 *   <li>{@link LateLines} holds the rest until it is known whether their stamps can be believed.
 *   <li>They enter the log like any source's lines. One whose stamp is in doubt goes in undated,
 *       and so becomes a blind.
 * </ol>
 *
 * <p>All times are the cluster's. Use it on the group's loop, once the cluster's time is known.
 */
public final class RelayedInput {
  /** While messages keep being lost, one blind covers this much of the future. */
  private static final long LOSS_AHEAD_MS = 1000;

  /**
   * Stands for the id of a source that gives none, whose numbers vouch only from its first line.
   */
  private static final NumbersId UNSTATED_ID = new NumbersId(1, NumbersId.UNSTATED);

  /** Takes turns with that one, whenever such a source's count may have begun anew unseen. */
  private static final NumbersId OTHER_UNSTATED_ID = new NumbersId(3, NumbersId.UNSTATED);

  /** For lines that the gateway numbers itself, whose count is never lost. */
  public static final NumbersId OWN_COUNT = new NumbersId(5, NumbersId.UNSTATED);

  private final Staging staging;
  private final RelayState stored;
  private final RobotClock clock;
  private final long silenceMs;
  private final Merge merge;
  private final OpenDoubts doubts;
  private final Function<Line, Receipt> agent;
  private final LateLines lateLines;
  private final ByteWriter content = new ByteWriter();
  private final CRC32C checksum = new CRC32C();
  private long lostMs = Long.MIN_VALUE;
  private long lostThroughMs = Long.MIN_VALUE;
  private long extraFixMs;

  RelayedInput(
      GroupParts group,
      SpooledLog log,
      Merge merge,
      OpenDoubts doubts,
      Function<Line, Receipt> agent,
      Consumer<String> advice) {
    this.merge = merge;
    this.doubts = doubts;
    this.agent = agent;
    staging = log.staging();
    stored = staging.relayed();
    clock = group.robotClock();
    silenceMs = group.settings().silenceMs();
    lateLines = new LateLines(group, staging, this::record, advice);
  }

  /** Takes the numbered lines of one message. */
  public void take(List<Line> message, long arrivedMs) {
    Map<String, Long> stampsMs = message.size() == 1 ? Map.of() : latestStamps(message);
    for (Line line : message) {
      if (!line.isNumbered()) {
        throw new IllegalArgumentException("a relayed line must have a number");
      }
      if (!isRepeat(line)) {
        long sentMs = stampsMs.getOrDefault(line.source(), line.timeMs());
        lateLines.add(line, arrivedMs, arrivedMs - sentMs);
      }
    }
    lateLines.release(arrivedMs);
  }

  /**
   * A message could not be read, and may have told of anything.
   *
   * @param statedMs the time that it seems to give, or else its arrival
   */
  public void lose(long statedMs, long arrivedMs) {
    boolean isOld = arrivedMs - statedMs > clock.datedWithinMs();
    if (isOld || arrivedMs > lostThroughMs) {
      boolean goesOn = arrivedMs < lostMs + 2 * LOSS_AHEAD_MS;
      lostMs = arrivedMs;
      lostThroughMs = Math.max(lostThroughMs, arrivedMs + (goesOn ? LOSS_AHEAD_MS : -1));
      Event span = Event.blind(arrivedMs, 0, 0, Math.max(arrivedMs, lostThroughMs));
      lateLines.add(
          Line.of(Line.Kind.LOST, span).spread(isOld ? arrivedMs - statedMs : 0), arrivedMs, 0);
      lateLines.release(arrivedMs);
    }
  }

  /**
   * Takes a fix that vouches for nothing, and so waits until that source has passed its time. One
   * that cannot be used at once is left out, since the source's own fixes bound the robot's way.
   *
   * @return whether it was taken
   */
  public boolean takeExtraFix(String source, Event fix, long arrivedMs) {
    SourceState known = staging.source(source);
    boolean usable =
        known != null
            && stored.held().isEmpty()
            && fix.timeMs() > Math.max(known.wordMs(), extraFixMs)
            && isOnTime(fix.timeMs(), arrivedMs);
    if (usable) {
      extraFixMs = fix.timeMs();
      var _ = agent.apply(Line.of(Line.Kind.FIX, fix));
    }
    return usable;
  }

  /** Whether a message with that stamp shows that the robot's clock is right. */
  public boolean isOnTime(long stampMs, long arrivedMs) {
    return Math.abs(arrivedMs - stampMs) <= clock.onTimeWithinMs();
  }

  /** Notes a whole message of a count of its own, and says whether it has come before. */
  public boolean isRepeat(String count, long number, byte[] message) {
    return isRepeat(count, number, message, message.length);
  }

  /** See {@link RelayState#memo}. */
  public byte[] memo() {
    return stored.memo();
  }

  /** It is durable together with the lines that this task gives. */
  public void setMemo(byte[] noted) {
    stored.setMemo(noted);
  }

  /** Whether the robot's latest stamps are held or doubted, because they were not on time. */
  public boolean isOffTime() {
    return lateLines.isOffTime();
  }

  void close() {
    lateLines.close();
  }

  /**
   * A message was sent no sooner than the latest line that its source has put in it. A source whose
   * stamps leave a hole is left out, since its clock may have been set there. Each of its lines is
   * then as late as its own stamp says.
   */
  private static Map<String, Long> latestStamps(List<Line> message) {
    Map<String, Long> stampsMs = new HashMap<>();
    Set<String> withHoles = new HashSet<>();
    for (Line line : message) {
      long reachedMs = stampsMs.getOrDefault(line.source(), line.timeMs());
      if (line.timeMs() - reachedMs > LateLines.LONGEST_PAUSE_MS) {
        withHoles.add(line.source());
      }
      stampsMs.put(line.source(), Math.max(reachedMs, line.timeMs()));
    }
    stampsMs.keySet().removeAll(withHoles);
    return stampsMs;
  }

  private boolean isRepeat(Line line) {
    if (!line.takesOwnNumber()) {
      return false;
    }
    // The time is taken as it was said, which a 'clock_set' on the repeat does not change.
    content.clear();
    EventCodec.write(
        line.shifted(-line.shiftMs()).event(), EventCodec.ORIGIN, content.varint(line.number()));
    return isRepeat(line.source(), line.number(), content.array(), content.size());
  }

  private boolean isRepeat(String count, long number, byte[] bytes, int length) {
    checksum.reset();
    checksum.update(bytes, 0, length);
    return !stored.addFingerprint(count, number, (int) checksum.getValue());
  }

  private void record(Line line, LateLines.Fate fate, long arrivedMs, long lateMs) {
    if (line.kind() == Line.Kind.LOST) {
      recordLoss(line);
      return;
    }
    SourceState source = staging.source(line.source());
    if (source != null && isBehind(line, source)) {
      recordBehind(line, source, arrivedMs);
      return;
    }
    Line dated = fate == LateLines.Fate.BELIEVED ? line : undated(line, fate, arrivedMs, lateMs);
    if (source == null && line.concerns() == null && line.claims().numbersId() == null) {
      stored.awaitConcerns(line.source(), dated.earliestMs());
    }
    NumbersId drawn = line.claims().numbersId() == null ? drawnId(dated, source) : null;
    var _ = agent.apply((drawn == null ? dated : dated.countedBy(drawn)).afterClockSet(0));
  }

  /**
   * A source that has never given an id may have lost an action and then its count during a pause.
   * Its numbers do not show that if a new count could have come as far, at one a second. A new id
   * then puts the pause in doubt. Null leaves the source's id as it is.
   */
  private @Nullable NumbersId drawnId(Line line, @Nullable SourceState source) {
    if (source == null) {
      return UNSTATED_ID;
    }
    long pauseMs = line.earliestMs() - source.wordMs();
    if (pauseMs <= silenceMs || source.number() > pauseMs / 1000) {
      return null;
    }
    if (source.numbersId() == UNSTATED_ID.hash()) {
      return OTHER_UNSTATED_ID;
    }
    return source.numbersId() == OTHER_UNSTATED_ID.hash() ? UNSTATED_ID : null;
  }

  private void recordLoss(Line loss) {
    var _ = agent.apply(loss);
    if (loss.event().value() > loss.timeMs()) {
      merge.doubtUntil(loss.event().value());
    }
  }

  /** Whether both its number and its time have been passed, and it is no line that was skipped. */
  private boolean isBehind(Line line, SourceState source) {
    return line.number() <= source.number()
        && line.timeMs() <= source.wordMs()
        && (line.takesOwnNumber()
            ? !doubts.awaits(line)
            : line.number() < source.number()
                || line.timeMs() < source.wordMs()
                || line.kind() == Line.Kind.FIX);
  }

  /**
   * An event may be a repeat that is too old to be known, or the first of a new count, so it
   * neither counts nor is dropped. An old sign of life says nothing new, unless it reports less.
   */
  private void recordBehind(Line line, SourceState source, long arrivedMs) {
    Concerns named = line.concerns();
    if (line.takesOwnNumber()) {
      long sinceMs = Math.max(0, arrivedMs - line.timeMs());
      var _ = agent.apply(Line.of(Line.Kind.LOST, arrivedMs).spread(sinceMs));
    } else if (named != null && !named.includes(source.concerns())) {
      Line vouch = Line.of(Line.Kind.VOUCH, source.wordMs()).concerning(named);
      var _ = agent.apply(vouch.numbered(source.name(), source.number()).afterClockSet(0));
    }
  }

  /** The same line, which may have happened at any time from its earliest to its arrival. */
  private Line undated(Line line, LateLines.Fate fate, long arrivedMs, long lateMs) {
    SourceState source = staging.source(line.source());
    long wordMs = source == null ? 0 : source.wordMs();
    Event event = line.event();
    boolean isBlind = line.hasEvent() && event.type() == EventType.BLIND;
    // These may be told late on purpose, and so lie before their source's last word.
    boolean mayBeOld = isBlind || (fate == LateLines.Fate.DOUBTED && StandIns.isAction(event));
    long fromMs;
    if (fate == LateLines.Fate.AHEAD) {
      fromMs = Math.min(wordMs, line.timeMs() + Math.min(0, lateMs));
    } else {
      fromMs = mayBeOld ? line.timeMs() : Math.max(line.timeMs(), wordMs);
    }
    // A blind's end is read from the same clock, so only its distance from the message holds.
    Line moved = line.shifted(lateMs).at(arrivedMs);
    return moved.spread(Math.clamp(arrivedMs - fromMs, 1, Math.max(1, arrivedMs)));
  }
}
