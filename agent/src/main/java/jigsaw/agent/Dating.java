package jigsaw.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import jigsaw.agent.clock.Boot;
import jigsaw.agent.clock.Origin;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.repair.StandIns;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.EventType;
import org.jspecify.annotations.Nullable;

/**
 * Reads the lines that waited, once the cluster's time is known, and gives each the interval in
 * which it happened. A sleep or an earlier run can make that wide. It is stored with the lines,
 * which may outlast its run.
 */
final class Dating {
  /** The clock as it was just before the pong. Drift is steady from that time on, if any. */
  record Before(boolean everSure, long offsetMs, long leaptMs, long driftFromMs) {}

  /** What a pong showed. Earlier runs lie between the log's floor and the start of its run. */
  record Terms(
      Before before,
      Origin origin,
      long offsetMs,
      long nowSteadyMs,
      long floorMs,
      long startMs,
      long countsFromMs,
      long datedWithinMs,
      long looseMs) {
    static Terms of(
        RobotClock clock, Before before, long floorMs, long startSteadyMs, long countsFromMs) {
      long startMs = startSteadyMs + clock.offsetMs();
      return new Terms(
          before,
          clock.origin(),
          clock.offsetMs(),
          clock.steadyMs(),
          Math.min(floorMs, startMs),
          startMs,
          countsFromMs,
          clock.datedWithinMs(),
          clock.looseByMs());
    }

    private void write(ByteWriter out) {
      out.bool(before.everSure).int64(before.offsetMs).int64(before.leaptMs);
      origin.write(out.int64(before.driftFromMs)).int64(offsetMs).int64(nowSteadyMs);
      out.int64(floorMs).int64(startMs).int64(countsFromMs).int64(datedWithinMs).int64(looseMs);
    }

    private static Terms read(ByteReader in) {
      return new Terms(
          new Before(in.bool(), in.int64(), in.int64(), in.int64()),
          Origin.read(in),
          in.int64(),
          in.int64(),
          in.int64(),
          in.int64(),
          in.int64(),
          in.int64(),
          in.int64());
    }
  }

  /** What has waited, with the cluster's time. */
  sealed interface Dated {}

  /** A run began at that time, or before. */
  record Start(boolean afterUncleanStop, long timeMs) implements Dated {}

  /**
   * Nothing that can be relied on vouches for the time until then, or until now if that is sooner.
   */
  record Unvouched(long untilMs) implements Dated {}

  /** Its time may be wrong by so much, if that is beyond the tolerance. */
  record Timed(Line line, long looseMs) implements Dated {}

  /** An action that is older than this, and than the mission, more likely has a wrong time. */
  private static final long MISDATED_MS = 60_000;

  /**
   * The same for a log that has not begun, and for other events, which count from before the
   * mission.
   */
  private static final long MISDATED_AT_FIRST_MS = 365L * 86_400_000;

  private final Terms terms;
  private final long earlierUntil;
  private final long until;

  /** From the steady clock of the run whose lines are being read to that of the pong's run. */
  private OptionalLong shiftMs = OptionalLong.empty();

  private boolean drifted;
  private long logEndMs;

  /** It covers the stream up to one position. Before the other, earlier runs wrote that. */
  Dating(Terms terms, long earlierUntil, long until) {
    this.terms = terms;
    this.earlierUntil = earlierUntil;
    this.until = until;
    logEndMs = terms.floorMs;
  }

  long until() {
    return until;
  }

  /** Some of the stream is lost, and a run may have begun there. */
  void missSome() {
    shiftMs = OptionalLong.empty();
  }

  void write(ByteWriter out) {
    terms.write(out);
    out.varint(earlierUntil).varint(until).bool(drifted).signed(logEndMs);
    out.signed(shiftMs.orElse(0)).bool(shiftMs.isPresent());
  }

  static Dating read(ByteReader in) {
    Dating dating = new Dating(Terms.read(in), in.varint(), in.varint());
    dating.drifted = in.bool();
    dating.logEndMs = in.signed();
    long shiftMs = in.signed();
    dating.shiftMs = in.bool() ? OptionalLong.of(shiftMs) : OptionalLong.empty();
    return dating;
  }

  /** Reads a part of the stream, each line by the first of the datings that covers it. */
  static List<Dated> read(
      List<Dating> datings, @Nullable Inheritance inheritance, byte[] waiting, long position) {
    ByteReader in = new ByteReader(waiting);
    List<Dated> read = new ArrayList<>();
    for (Dating dating : datings) {
      OptionalLong inheritedMs =
          inheritance == null ? OptionalLong.empty() : dating.shiftOf(inheritance);
      while (in.remaining() > 0 && position + in.position() < dating.until) {
        boolean earlier = position + in.position() < dating.earlierUntil;
        dating.take(Waiting.read(in), earlier, inheritedMs, read);
      }
    }
    while (in.remaining() > 0) {
      if (!(Waiting.read(in) instanceof Waiting.Timed(Line line, long looseMs))) {
        throw new IllegalStateException("a line is released before it is dated");
      }
      read.add(new Timed(line, looseMs));
    }
    return read;
  }

  /** The line has the cluster's time, which was so long ago when it came. */
  static boolean isMisdated(Line line, long ageMs, long logEndMs, long countsFromMs) {
    if (!line.hasEvent() || line.timeMs() >= countsFromMs) {
      return false;
    }
    boolean over = logEndMs > countsFromMs && StandIns.isAction(line.event());
    return ageMs > (over ? MISDATED_MS : MISDATED_AT_FIRST_MS);
  }

  private void take(Waiting next, boolean earlier, OptionalLong inheritedMs, List<Dated> read) {
    switch (next) {
      case Waiting.Started run -> {
        shiftMs = earlier ? shiftOf(run) : OptionalLong.of(0);
        read.add(
            new Start(
                run.afterUncleanStop(),
                shiftMs.isEmpty()
                    ? terms.startMs
                    : run.timeMs() + shiftMs.getAsLong() + terms.offsetMs));
      }
      case Waiting.Timed(Line line, long looseMs) -> read.add(new Timed(line, looseMs));
      case Waiting.Connection _ -> {}
      case Waiting.OwnClock relied -> {
        if (!wasRight(relied, earlier)) {
          read.add(new Unvouched(earlier ? terms.startMs : Long.MAX_VALUE));
        }
      }
      case Waiting.Unnamed(Waiting line) -> {
        read.add(new Unvouched(Long.MAX_VALUE));
        take(line, earlier, inheritedMs, read);
      }
      case Waiting.Said(Line line, boolean dated, long leaptMs, long ageMs) -> {
        if (!earlier || (shiftMs.isPresent() && leaptMs == 0)) {
          Line steady = line.shifted(earlier ? shiftMs.getAsLong() : 0);
          Line timed = onThisClock(steady, leaptMs);
          if (isMisdated(timed, ageMs, logEndMs, terms.countsFromMs)) {
            timed = onThisClock(steady.shifted(ageMs), leaptMs);
            timed =
                timed
                    .with(StandIns.of(line.event(), timed.timeMs(), timed.timeMs()))
                    .aged(Line.Timing.UNTOLD);
          }
          logEndMs = Math.max(logEndMs, timed.timeMs());
          read.add(new Timed(timed, terms.looseMs));
        } else if (dated
            && leaptMs == 0
            && line.timeMs() <= terms.startMs
            && !isMisdated(line, ageMs, logEndMs, terms.countsFromMs)) {
          takeUnvouched(line, read);
        } else {
          read.add(new Timed(undated(line, Math.max(0, ageMs)), terms.looseMs));
        }
      }
      case Waiting.Inherited(Line line) -> {
        if (inheritedMs.isPresent()) {
          takeUnvouched(onThisClock(line.shifted(inheritedMs.getAsLong()), 0), read);
        } else {
          read.add(new Timed(undated(line, 0), terms.looseMs));
        }
      }
    }
  }

  /** Whether the pong shows that. After a reboot it shows nothing of an earlier run's clock. */
  private boolean wasRight(Waiting.OwnClock relied, boolean earlier) {
    if (earlier && (shiftMs.isEmpty() || relied.leaptMs() > 0)) {
      return false;
    }
    Line moment = Line.of(Line.Kind.VOUCH, relied.timeMs());
    moment = onThisClock(moment.shifted(earlier ? shiftMs.getAsLong() : 0), relied.leaptMs());
    return relied.readingMs() - moment.earliestMs() <= relied.mostErrorMs()
        && moment.timeMs() - relied.readingMs() <= relied.mostErrorMs();
  }

  private void takeUnvouched(Line line, List<Dated> read) {
    if (!drifted) {
      drifted = true;
      read.add(new Unvouched(terms.startMs));
    }
    read.add(new Timed(line, terms.looseMs));
  }

  /** A line that was late when it came may lie as far before the log's floor. */
  private Line undated(Line line, long ageMs) {
    long lateMs = ageMs + line.timing().spreadMs();
    // It came before the start, and so did the part of a blind that was over by then.
    long overMs =
        line.event().type() == EventType.BLIND
            ? Math.min(ageMs, Math.max(0, line.event().value() - line.timeMs()))
            : 0;
    return line.shifted(terms.startMs - line.timeMs() - overMs)
        .at(terms.startMs)
        .aged(0)
        .spread(terms.startMs - terms.floorMs + (lateMs > RobotClock.SLACK_MS ? lateMs : 0));
  }

  /** From an earlier run's steady clock to this one's, if that is known. */
  private OptionalLong shiftOf(Waiting.Started run) {
    Origin origin = terms.origin;
    return origin.continues(run.origin())
        ? OptionalLong.of(origin.leadOverMs(run.origin()))
        : OptionalLong.empty();
  }

  /**
   * Inherited lines have only their time by the system clock. That is believed as a late line's is,
   * if they all fall between the log's end and the next run's start, in a boot that had never
   * slept, and whose clock has not been set since the first of them.
   */
  private OptionalLong shiftOf(Inheritance lines) {
    Waiting.Started run = lines.heir();
    OptionalLong shiftMs = shiftOf(run);
    boolean fits =
        shiftMs.isPresent()
            && Boot.stayedAwake(0, run.origin().sleptMs())
            && run.origin().unsetSinceMs() != Boot.UNTOLD
            && lines.firstMs() >= run.origin().unsetSinceMs()
            && lines.firstMs() >= terms.floorMs - shiftMs.getAsLong() - terms.offsetMs
            && lines.lastMs() <= run.timeMs();
    return fits ? shiftMs : OptionalLong.empty();
  }

  /**
   * A leap of the system clock may have been a sleep, which moves the offset, or a setting, which
   * does not. The offsets before and after bound that in between.
   */
  private Line onThisClock(Line line, long leaptMs) {
    Before before = terms.before;
    long mostMs = terms.offsetMs - before.offsetMs;
    if (before.driftFromMs < terms.nowSteadyMs) {
      long driftedMs = Math.max(0, line.timeMs() - before.offsetMs - before.driftFromMs);
      return line.shifted(mostMs * driftedMs / (terms.nowSteadyMs - before.driftFromMs));
    }
    long leastMs = mostMs - (before.leaptMs - leaptMs);
    if (before.everSure && leastMs < mostMs) {
      leastMs = Math.max(leastMs, 0);
      mostMs = Math.min(mostMs, leaptMs);
    }
    long widthMs = Math.abs(mostMs - leastMs);
    return widthMs <= terms.datedWithinMs
        ? line.shifted((leastMs + mostMs) / 2)
        : line.shifted(Math.max(leastMs, mostMs)).spread(line.timing().spreadMs() + widthMs);
  }
}
