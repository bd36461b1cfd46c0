package jigsaw.core.report;

import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.spec.Fix;
import jigsaw.core.verdict.Missing;
import org.jspecify.annotations.Nullable;

/**
 * A span in which an agent may have made pieces for a rule at places that nobody knows.
 *
 * @param seq the event that began the doubt
 * @param throughMs the span's last instant
 * @param anchor the agent's last fix before the span, if any
 * @param earlierAnchors those of earlier windows. A place beyond the reach of one is not in doubt
 */
public record Doubt(
    int rule,
    int agent,
    long seq,
    Missing.Cause cause,
    long fromMs,
    long throughMs,
    @Nullable Fix anchor,
    List<Fix> earlierAnchors) {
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
    this(rule, agent, seq, cause, fromMs, throughMs, anchor, List.of());
  }

  /**
   * Whether it is about a known piece. With the cause {@code EXPIRED}, the total that the piece
   * adds to could not be counted again.
   */
  public boolean isOfKnownPiece() {
    return cause == RULED_OUT || (cause == Missing.Cause.EXPIRED && anchor != null);
  }

  public void write(ByteWriter out) {
    out.varint(rule)
        .varint(agent)
        .varint(seq)
        .choice(cause)
        .varint(fromMs)
        .varint(throughMs - fromMs);
    out.list(
        Stream.concat(Stream.ofNullable(anchor), earlierAnchors.stream()).toList(),
        Fix::writeFields);
  }

  public static Doubt read(ByteReader in) {
    int rule = in.index();
    int agent = in.index();
    long seq = in.varint();
    Missing.Cause cause = in.choice(Missing.Cause.values());
    long fromMs = in.varint();
    long throughMs = fromMs + in.varint();
    List<Fix> anchors = in.list(Fix::readFields);
    return anchors.isEmpty()
        ? new Doubt(rule, agent, seq, cause, fromMs, throughMs, null)
        : new Doubt(
            rule,
            agent,
            seq,
            cause,
            fromMs,
            throughMs,
            anchors.getFirst(),
            anchors.subList(1, anchors.size()));
  }
}
