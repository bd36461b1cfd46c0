package jigsaw.agent;

import java.nio.ByteBuffer;
import java.util.SequencedMap;
import jigsaw.agent.spool.LineSource;
import jigsaw.agent.spool.SeenLine;
import jigsaw.agent.spool.Staging;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Sha256;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventType;

/**
 * Knows a line that is sent again by its feed, its number and its content. Times are compared as
 * the robot gave them, so no change of its clock matters.
 */
final class ResentLines {
  /** A line that came with no time was written at most this long before. */
  private static final long MOST_LAG_MS = 5000;

  /** A sign of life that is sent again is at most this much older than the lines that are kept. */
  private static final long OLDEST_SIGN_MS = 60_000;

  enum Finding {
    NEW,
    REPEAT,
    /**
     * An action whose time does not tell: sent again, or done again after its counter began anew.
     */
    EITHER
  }

  private final Staging staging;
  private final RobotClock clock;
  private final long startMs;

  ResentLines(Staging staging, RobotClock clock) {
    this.staging = staging;
    this.clock = clock;
    startMs = clock.steadyMs();
  }

  /** The line's times are on the steady clock. */
  Finding find(Line line) {
    if (!line.isNumbered()) {
      return Finding.NEW;
    }
    SequencedMap<Long, SeenLine> seen = staging.seen(line.feed());
    SeenLine same = line.kind() == Line.Kind.EVENT ? seen.get(contentOf(line)) : null;
    if (!line.ownTime()) {
      return same != null && StandIns.isAction(line.event()) ? Finding.EITHER : Finding.NEW;
    }
    boolean repeat;
    if (same != null) {
      long lagMs = same.saidMs() - line.timing().saidMs();
      repeat = same.ownTime() ? lagMs == 0 : lagMs >= -RobotClock.SLACK_MS && lagMs <= MOST_LAG_MS;
    } else if (seen.isEmpty()) {
      return findAfterUpgrade(line);
    } else {
      SeenLine oldest = seen.firstEntry().getValue();
      SeenLine newest = seen.lastEntry().getValue();
      repeat =
          isOvertakenSign(line, oldest, newest)
              || (seen.size() == Staging.MOST_SEEN && isForgotten(line, oldest, newest));
    }
    return repeat ? Finding.REPEAT : Finding.NEW;
  }

  /** The line is stored. One that was refused is no repeat when it comes again. */
  void remember(Line line) {
    if (line.isNumbered() && line.kind() == Line.Kind.EVENT) {
      staging.addSeen(
          line.feed(),
          new SeenLine(line.number(), contentOf(line), line.timing().saidMs(), line.ownTime()));
    }
  }

  private static boolean isOvertakenSign(Line line, SeenLine oldest, SeenLine newest) {
    long saidMs = line.timing().saidMs();
    return line.kind() != Line.Kind.EVENT
        && line.number() < newest.number()
        && saidMs <= newest.saidMs()
        && saidMs >= oldest.saidMs() - OLDEST_SIGN_MS;
  }

  /** A counter and a clock that both began anew give such numbers and times too, but fresh ones. */
  private boolean isForgotten(Line line, SeenLine oldest, SeenLine newest) {
    return line.number() < oldest.number()
        && line.timing().saidMs() <= oldest.saidMs()
        && clock.steadyMs() - line.timeMs() > Math.abs(newest.saidMs() - oldest.saidMs()) / 2;
  }

  /** A spool of 0.4.0 has only each feed's last number and time. */
  private Finding findAfterUpgrade(Line line) {
    LineSource feed = staging.source(LineSource.feedKey(line.feed()));
    if (feed == null
        || line.number() - (line.kind() == Line.Kind.EVENT ? 1 : 0) >= feed.number()
        || line.timeMs() >= startMs) {
      return Finding.NEW;
    }
    if (line.timeMs() + clock.offsetMs() <= feed.throughMs() + RobotClock.SLACK_MS) {
      return Finding.REPEAT;
    }
    if (clock.wasEverSure()) {
      return Finding.NEW;
    }
    // That time is the cluster's, and the robot's clock may be fast.
    return line.hasEvent() && StandIns.isAction(line.event()) ? Finding.EITHER : Finding.REPEAT;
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
