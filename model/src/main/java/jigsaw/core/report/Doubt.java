package jigsaw.core.report;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.spec.Fix;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * A span in which an agent may have made pieces for a rule at places that nobody knows. With {@link
 * DoubtTerms.Closing} terms, it is the span in which an event lessens such doubt.
 *
 * @param seq the event that began the doubt, or lessens it
 * @param throughMs the span's last instant
 * @param anchor the agent's last fix before the span, if any
 * @param earlierAnchors those of earlier windows. A place beyond the reach of one is not in doubt
 * @param place the only one that is in doubt, or {@link #ANY_PLACE}
 * @param late whether the agent had vouched for some of the span, so that Clears may have been
 *     given
 * @param disproof the limits that the log had disproved by then
 */
public record Doubt(
    int rule,
    int agent,
    long seq,
    Missing.Cause cause,
    long fromMs,
    long throughMs,
    @Nullable Fix anchor,
    List<Fix> earlierAnchors,
    int place,
    boolean late,
    DoubtTerms terms,
    Disproof disproof) {
  public static final int ANY_PLACE = -1;

  /** Added to the stored cause if a place follows it. */
  private static final int HAS_PLACE = 0x40;

  private static final int LATE = 0x20;
  private static final int HAS_TERMS = 0x80;
  private static final int FLAGS = HAS_PLACE | LATE | HAS_TERMS;

  /**
   * With this cause it stands for a known piece, at the anchor, that the agent's own marker or its
   * retirement had ruled out. What is in doubt is then the Clears that have been given.
   */
  public static final Missing.Cause RULED_OUT = Missing.Cause.TWO_ACCOUNTS;

  public Doubt(
      int rule,
      int agent,
      long seq,
      Missing.Cause cause,
      long fromMs,
      long throughMs,
      @Nullable Fix anchor) {
    this(
        rule,
        agent,
        seq,
        cause,
        fromMs,
        throughMs,
        anchor,
        List.of(),
        ANY_PLACE,
        false,
        new DoubtTerms.Lasting());
  }

  /** One that no limit of its agent has been disproved for. */
  public Doubt(
      int rule,
      int agent,
      long seq,
      Missing.Cause cause,
      long fromMs,
      long throughMs,
      @Nullable Fix anchor,
      List<Fix> earlierAnchors,
      int place,
      boolean late,
      DoubtTerms terms) {
    this(
        rule,
        agent,
        seq,
        cause,
        fromMs,
        throughMs,
        anchor,
        earlierAnchors,
        place,
        late,
        terms,
        Disproof.NONE);
  }

  /** Tells a place that a late record of that span is a piece for it, or nearly one. */
  public static Doubt ofLatePiece(
      int rule, int place, int agent, long seq, long fromMs, long throughMs) {
    return new Doubt(
        rule,
        agent,
        seq,
        Missing.Cause.TOO_CLOSE,
        fromMs,
        throughMs,
        null,
        List.of(),
        place,
        true,
        new DoubtTerms.Lasting());
  }

  /** Tells a place that a guest's piece may have happened before that start of its window. */
  public static Doubt ofCrossing(int rule, int place, int agent, long startMs) {
    return new Doubt(
        rule,
        agent,
        1,
        Missing.Cause.REGION_CLOCK,
        startMs,
        startMs,
        null,
        List.of(),
        place,
        false,
        new DoubtTerms.Lasting());
  }

  public boolean isOfCrossing() {
    return !late && cause == Missing.Cause.REGION_CLOCK;
  }

  public boolean isOfLatePiece() {
    return late && cause == Missing.Cause.TOO_CLOSE && terms.isLasting();
  }

  /**
   * Whether it is about a known piece. With the cause {@code EXPIRED}, the total that the piece
   * adds to could not be counted again.
   */
  public boolean isOfKnownPiece() {
    return cause == RULED_OUT
        || (cause == Missing.Cause.EXPIRED && anchor != null && terms.isLasting());
  }

  /** The same for a mission that numbers these differently. */
  public Doubt renumbered(int newRule, int newAgent, int newPlace) {
    return new Doubt(
        newRule,
        newAgent,
        seq,
        cause,
        fromMs,
        throughMs,
        anchor,
        earlierAnchors,
        newPlace,
        late,
        terms,
        disproof);
  }

  /** The part in that span, which spreads from another anchor. */
  public Doubt part(
      long newFromMs,
      long newThroughMs,
      @Nullable Fix newAnchor,
      List<Fix> newEarlierAnchors,
      boolean isLate) {
    return new Doubt(
        rule,
        agent,
        seq,
        cause,
        newFromMs,
        newThroughMs,
        newAnchor,
        newEarlierAnchors,
        place,
        isLate,
        terms,
        disproof);
  }

  public Doubt through(long newThroughMs, DoubtTerms newTerms) {
    return new Doubt(
        rule,
        agent,
        seq,
        cause,
        fromMs,
        newThroughMs,
        anchor,
        earlierAnchors,
        place,
        late,
        newTerms,
        disproof);
  }

  public void write(ByteWriter out) {
    disproof.write(out.varint(rule).varint(agent).varint(seq));
    boolean lasting = terms.isLasting();
    int code = cause.ordinal() | (late ? LATE : 0) | (lasting ? 0 : HAS_TERMS);
    if (place == ANY_PLACE) {
      out.u8(code);
    } else {
      out.u8(code | HAS_PLACE).varint(place);
    }
    out.varint(fromMs).varint(throughMs - fromMs);
    out.list(
        Stream.concat(Stream.ofNullable(anchor), earlierAnchors.stream()).toList(),
        Fix::writeFields);
    if (!lasting) {
      terms.write(out);
    }
  }

  public static Doubt read(ByteReader in) {
    int rule = in.index();
    int agent = in.index();
    long seq = in.varint();
    Disproof disproof = Disproof.read(in);
    int code = in.u8();
    if ((code & ~FLAGS) >= Missing.Cause.values().length) {
      throw new MalformedException("a doubt has the unknown cause " + code);
    }
    Missing.Cause cause = Missing.Cause.values()[code & ~FLAGS];
    int place = (code & HAS_PLACE) == 0 ? ANY_PLACE : in.index();
    long fromMs = in.varint();
    long throughMs = fromMs + in.varint();
    List<Fix> anchors = in.list(Fix::readFields);
    return new Doubt(
        rule,
        agent,
        seq,
        cause,
        fromMs,
        throughMs,
        anchors.isEmpty() ? null : anchors.getFirst(),
        anchors.subList(Math.min(1, anchors.size()), anchors.size()),
        place,
        (code & LATE) != 0,
        (code & HAS_TERMS) == 0 ? new DoubtTerms.Lasting() : DoubtTerms.read(in),
        disproof);
  }
}
