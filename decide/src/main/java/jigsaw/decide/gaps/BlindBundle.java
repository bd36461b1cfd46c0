package jigsaw.decide.gaps;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Sha256;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Doubt;
import org.jspecify.annotations.Nullable;

/**
 * Like blinds of one agent within one lookback of a rule. Their windows run into each other at any
 * place, so one gap can stand for them all: from the first instant in doubt there to the last.
 */
public final class BlindBundle {
  /** The id of none. */
  public static final long NONE = 0;

  private static final int MOST_BLINDS = 256;

  private final List<BundledBlind> blinds = new ArrayList<>();

  /**
   * For each blind, a digest of it and the earlier ones. So an id means the same blinds in the
   * archive of any member.
   */
  private final List<Long> ids = new ArrayList<>();

  private RangeSet span = new RangeSet();

  public List<BundledBlind> blinds() {
    return blinds;
  }

  /** Those that it has had as it grew. */
  public List<Long> ids() {
    return ids;
  }

  /** From its first instant to its last. The set is never changed, so gaps share it. */
  RangeSet span() {
    return span;
  }

  @Nullable BundledBlind find(Doubt doubt) {
    return span.contains(doubt.fromMs())
        ? blinds.stream().filter(one -> one.doubt().equals(doubt)).findAny().orElse(null)
        : null;
  }

  boolean hasRoomFor(Doubt doubt, long withinMs) {
    return blinds.size() < MOST_BLINDS
        && spanWith(doubt).size() <= withinMs
        && doubt.terms().equals(blinds.getFirst().doubt().terms());
  }

  void add(BundledBlind blind) {
    ByteWriter content = new ByteWriter().int64(ids.isEmpty() ? NONE : ids.getLast());
    blind.doubt().write(content);
    ids.add(ByteBuffer.wrap(Sha256.newDigest().digest(content.toBytes())).getLong() | 1);
    span = spanWith(blind.doubt());
    blinds.add(blind);
  }

  private RangeSet spanWith(Doubt doubt) {
    return RangeSet.of(
        Math.min(span.nextPresent(0), doubt.fromMs()), Math.max(span.max(), doubt.throughMs()));
  }
}
