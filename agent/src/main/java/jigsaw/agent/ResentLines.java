package jigsaw.agent;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.repair.StandIns;
import jigsaw.agent.spool.SeenLine;
import jigsaw.agent.spool.SourceState;
import jigsaw.agent.spool.Staging;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Sha256;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;

/**
 * Knows a line that is sent again by its source, its number and its content. Times are compared as
 * the robot gave them, so no change of its clock matters.
 */
final class ResentLines {
  /** A line that came with no time was written at most this long before. */
  private static final long MOST_LAG_MS = 5000;

  /** A sign of life that is sent again is at most this much older than the lines that are kept. */
  private static final long OLDEST_SIGN_MS = 60_000;

  /** A clock that is fast is so by its drift, or by a time zone. */
  private static final long FASTEST_CLOCK_MS = 86_400_000;

  enum Finding {
    NEW,
    REPEAT,
    /** It has been refused for its time, which would be no truer for having passed meanwhile. */
    REFUSED,
    /**
     * An action whose time does not tell: sent again, or done again after its counter began anew.
     */
    EITHER
  }

  private final Staging staging;
  private final RobotClock clock;
  private final OpenDoubts doubts;
  private final long startMs;

  /** By source, the number of the forgotten line that it has just sent again. */
  private final Map<String, Long> lastForgotten = new HashMap<>(0);

  ResentLines(Staging staging, RobotClock clock, OpenDoubts doubts) {
    this.doubts = doubts;
    this.staging = staging;
    this.clock = clock;
    startMs = clock.steadyMs();
  }

  /** The line's times are on the steady clock. */
  Finding find(Line line) {
    if (!line.isNumbered() || line.isHangUp()) {
      return Finding.NEW;
    }
    SequencedMap<Long, SeenLine> seen = staging.seen(line.source());
    long content = line.takesOwnNumber() ? contentOf(line) : 0;
    SeenLine same = line.takesOwnNumber() ? seen.get(content) : null;
    if (!line.ownTime()) {
      return same != null && StandIns.isAction(line.event()) ? Finding.EITHER : Finding.NEW;
    }
    SeenLine refused = line.takesOwnNumber() ? seen.get(~content) : null;
    if (refused != null && refused.saidMs() == line.timing().saidMs()) {
      return Finding.REFUSED;
    }
    boolean repeat;
    if (same != null) {
      long lagMs = same.saidMs() - line.timing().saidMs();
      repeat = same.ownTime() ? lagMs == 0 : lagMs >= -RobotClock.SLACK_MS && lagMs <= MOST_LAG_MS;
      if (!repeat
          && !same.ownTime()
          && line.timeMs() < startMs
          && StandIns.isAction(line.event())) {
        return Finding.EITHER;
      }
    } else if (doubts.awaits(line.shifted(clock.offsetMs()))) {
      return Finding.NEW;
    } else if (isOvertakenSign(line, seen.sequencedValues())) {
      repeat = true;
    } else if (seen.size() == Staging.MOST_SEEN && mayBeForgotten(line, seen.sequencedValues())) {
      return findForgotten(line, seen.firstEntry().getValue(), seen.lastEntry().getValue());
    } else {
      repeat = false;
    }
    return repeat ? Finding.REPEAT : same == null ? findUnseen(line, seen) : Finding.NEW;
  }

  /** Whether this very line, with the same time, has been remembered and is not forgotten yet. */
  boolean isKept(Line line) {
    SeenLine same = line.isNumbered() ? staging.seen(line.source()).get(contentOf(line)) : null;
    return same != null && same.saidMs() == line.timing().saidMs();
  }

  /** Also if that line still waits for the cluster's time. */
  long lastNumberOf(String source) {
    SourceState counted = staging.source(source);
    Map.Entry<Long, SeenLine> newest = staging.seen(source).lastEntry();
    return Math.max(
        counted == null ? 0 : counted.number(), newest == null ? 0 : newest.getValue().number());
  }

  /** The line is stored. One that was refused is no repeat when it comes again. */
  void remember(Line line) {
    if (line.isNumbered() && line.takesOwnNumber()) {
      lastForgotten.remove(line.source());
      staging.addSeen(line.source(), seen(line, line.timing().saidMs(), line.ownTime()));
    }
  }

  /** Doubt stands for the line. It is kept under its content's complement. */
  void rememberRefused(Line line) {
    if (line.isNumbered() && line.takesOwnNumber()) {
      staging.addSeen(
          line.source(),
          new SeenLine(line.number(), ~contentOf(line), line.timing().saidMs(), true));
    }
  }

  static SeenLine seen(Line line, long saidMs, boolean ownTime) {
    return new SeenLine(line.number(), contentOf(line), saidMs, ownTime);
  }

  /** A source that connects again begins with a sign of life from before its unanswered lines. */
  private static boolean isOvertakenSign(Line line, SequencedCollection<SeenLine> seen) {
    long saidMs = line.timing().saidMs();
    return !line.takesOwnNumber()
        && seen.stream().anyMatch(kept -> saidMs >= kept.saidMs() - OLDEST_SIGN_MS)
        && seen.stream().anyMatch(kept -> line.number() < kept.number() && saidMs <= kept.saidMs());
  }

  /** A counter and a clock that both began anew give such numbers and times too, but fresh ones. */
  private boolean mayBeForgotten(Line line, SequencedCollection<SeenLine> seen) {
    return line.number() < seen.getFirst().number()
        && line.number() < seen.getLast().number()
        && clock.steadyMs() - line.timeMs() > RobotClock.SLACK_MS
        && seen.stream().anyMatch(kept -> line.timing().saidMs() <= kept.saidMs());
  }

  /**
   * Lines need not be in the order of their times. One that is dated among the kept ones is a
   * repeat if the line before it was, and may otherwise be a late one of a counter that began anew.
   */
  private Finding findForgotten(Line line, SeenLine oldest, SeenLine newest) {
    boolean follows = Objects.equals(lastForgotten.get(line.source()), line.number() - 1);
    boolean isOld =
        line.timing().saidMs() <= oldest.saidMs()
            && clock.steadyMs() - line.timeMs() > Math.abs(newest.saidMs() - oldest.saidMs()) / 2;
    if (!follows && !isOld) {
      return line.hasEvent() ? Finding.EITHER : Finding.NEW;
    }
    if (line.takesOwnNumber()) {
      lastForgotten.put(line.source(), line.number());
    }
    return Finding.REPEAT;
  }

  /**
   * A spool of 0.4.0 has only each source's last number and time, and nothing of one that ended.
   */
  private Finding findUnseen(Line line, SequencedMap<Long, SeenLine> seen) {
    SourceState own = staging.unseen(line.source());
    SourceState source = own != null ? own : staging.unseen(Line.UNNUMBERED);
    if (source == null
        || line.number() - (line.takesOwnNumber() ? 1 : 0) >= source.number()
        || line.timeMs() >= startMs
        || (!seen.isEmpty() && seen.lastEntry().getValue().number() < line.number())) {
      return Finding.NEW;
    }
    long aheadMs = line.timeMs() + clock.offsetMs() - source.throughMs();
    if (aheadMs <= RobotClock.SLACK_MS && own != null) {
      return Finding.REPEAT;
    }
    // That time is the cluster's, and before the first pong the robot's clock may be fast.
    if (aheadMs > (clock.wasEverSure() ? RobotClock.SLACK_MS : FASTEST_CLOCK_MS)) {
      return Finding.NEW;
    }
    if (line.hasEvent() && StandIns.isAction(line.event())) {
      return Finding.EITHER;
    }
    return own != null ? Finding.REPEAT : Finding.NEW;
  }

  private static long contentOf(Line line) {
    Event event = line.event();
    ByteWriter out = new ByteWriter().varint(line.number()).choice(event.type());
    out.int32(event.latE7()).int32(event.lonE7());
    out.varint(event.type() == EventType.EMIT ? event.value() : 0);
    out.text(event.label()).text(event.site()).text(event.extra());
    return ByteBuffer.wrap(Sha256.newDigest().digest(out.toBytes())).getLong();
  }
}
