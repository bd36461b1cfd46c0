package jigsaw.agent;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Line} says of its own source.
 *
 * @param flags one bit for each {@link Flag}, by its ordinal
 * @param numbersId of the count that its number belongs to, or null if that is taken on trust
 * @param actingMs the robot's time of the earliest action that the source has recorded and not
 *     finished, or {@link #NOT_ACTING}
 */
public record SourceClaims(int flags, @Nullable NumbersId numbersId, long actingMs) {
  public static final long NOT_ACTING = 0;

  static final SourceClaims NONE = new SourceClaims(0, null, NOT_ACTING);

  /** The spool has these two in the byte of the flags. */
  private static final int HAS_ID = 0x40;

  private static final int IS_ACTING = 0x80;

  /** The order is part of the spool's format. Up to 0.7.0 that had only the first. */
  public enum Flag {
    /**
     * On a sign of life: until its next one, the source acts only once that action has been
     * answered as recorded and synced.
     */
    RECORDS_FIRST,
    /**
     * On an unnumbered line: the source sends a blind for all that it may have missed, so a pause
     * between its lines hides no action.
     */
    SHOWS_LOSSES,
    /** It came on standard input, and so is taken to be written in this boot. */
    PIPED,
    /** On a recovery: it speaks for all the time before its source's first start, and no other. */
    FIRST_START,
    /**
     * Only the kernel says that the clock has not been set since its time. See {@link FirstLines}.
     */
    KERNELS_WORD,
    /**
     * On an action of a source that records first: it is to be refused if it would break a rule.
     * The agent takes this off before it stores the line.
     */
    UNLESS_BREACH
  }

  boolean has(Flag flag) {
    return (flags & (1 << flag.ordinal())) != 0;
  }

  SourceClaims without(Flag flag) {
    return new SourceClaims(flags & ~(1 << flag.ordinal()), numbersId, actingMs);
  }

  SourceClaims with(Flag flag) {
    return new SourceClaims(flags | (1 << flag.ordinal()), numbersId, actingMs);
  }

  void write(ByteWriter out) {
    out.u8(flags | (numbersId == null ? 0 : HAS_ID) | (actingMs == NOT_ACTING ? 0 : IS_ACTING));
    if (numbersId != null) {
      out.int64(numbersId.hash()).signed(numbersId.bornMs());
    }
    if (actingMs != NOT_ACTING) {
      out.signed(actingMs);
    }
  }

  static SourceClaims read(ByteReader in) {
    int bits = in.u8();
    int flags = bits & ~(HAS_ID | IS_ACTING);
    if (flags >= 1 << Flag.values().length) {
      throw new MalformedException("the spool has a line with the unknown flags " + flags);
    }
    return new SourceClaims(
        flags,
        (bits & HAS_ID) == 0 ? null : new NumbersId(in.int64(), in.signed()),
        (bits & IS_ACTING) == 0 ? NOT_ACTING : in.signed());
  }
}
