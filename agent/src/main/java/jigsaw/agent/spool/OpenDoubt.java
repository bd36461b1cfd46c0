package jigsaw.agent.spool;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Concerns;

/**
 * A span in which the log may lack actions, and what would show that it does not.
 *
 * @param firstNumber with {@code lastNumber}, the lines that were skipped; otherwise 0
 */
public record OpenDoubt(
    Cause cause,
    String source,
    long fromMs,
    long untilMs,
    Concerns concerns,
    long firstNumber,
    long lastNumber) {
  /** The order is part of the spool's format. */
  public enum Cause {
    /** It ends when the source has spoken for that time. */
    SILENCE,
    /** It ends when the source has sent those lines, or says that it has recovered their time. */
    SKIP,
    /** The source itself missed that time. It ends only when that says it has recovered it. */
    MISSED,
    /** No source can end it. */
    LASTING,
    /** It has ended, and the log does not say so yet. */
    ENDED,
    /**
     * A {@link #SKIP} since which the source's clock was set, so those lines' times are not known.
     * With no numbers, its span is by the robot's clock: the times that a missed action may bear.
     */
    OUTDATED_SKIP,
    /** A {@link #MISSED} from before the source was first started, whose span it need not know. */
    BEFORE_FIRST_START
  }

  public boolean isOfOtherClock() {
    return cause == Cause.OUTDATED_SKIP && lastNumber == 0;
  }

  public OpenDoubt as(Cause other) {
    return new OpenDoubt(other, source, fromMs, untilMs, concerns, 0, 0);
  }

  public OpenDoubt outdated() {
    return new OpenDoubt(
        Cause.OUTDATED_SKIP, source, fromMs, untilMs, concerns, firstNumber, lastNumber);
  }

  public OpenDoubt during(long newFromMs, long newUntilMs) {
    return new OpenDoubt(cause, source, newFromMs, newUntilMs, concerns, firstNumber, lastNumber);
  }

  public OpenDoubt lacking(long first, long last) {
    return new OpenDoubt(cause, source, fromMs, untilMs, concerns, first, last);
  }

  void write(ByteWriter out) {
    out.choice(cause).text(source).varint(fromMs).varint(untilMs).text(concerns.label());
    out.varint(firstNumber).varint(lastNumber);
  }

  static OpenDoubt read(ByteReader in) {
    return new OpenDoubt(
        in.choice(Cause.values()),
        in.text(),
        in.varint(),
        in.varint(),
        new Concerns(in.text()),
        in.varint(),
        in.varint());
  }
}
