package jigsaw.core.decide;

import java.util.List;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Inquiry;
import jigsaw.core.report.Testimony;
import jigsaw.core.rule.Rule;

/**
 * Has the squads tell one place's past again, after a piece has come for windows whose state was
 * dropped. It asks for little at a time, so that an offender cannot hold up live checks.
 */
final class Retrial {
  private static final long SLICE_SECONDS = 30;
  private static final int SQUADS_AT_ONCE = 8;

  private final Rule rule;
  private final int place;
  private final int squadCount;
  private final RangeSet owedSeconds = new RangeSet();

  /** The squads that have yet to tell the seconds {@code [sliceFrom, sliceTo)}. */
  private final RangeSet squads = new RangeSet();

  private long sliceFrom;
  private long sliceTo;

  /** Facts travel apart from testimony, so the state is kept for some windows after the last. */
  private long heardInWindow;

  Retrial(Rule rule, int place, int squadCount) {
    this.rule = rule;
    this.place = place;
    this.squadCount = squadCount;
  }

  void add(long fromMs, long toMs) {
    owedSeconds.add(fromMs / 1000, toMs / 1000 - 1);
    takeSliceIfIdle();
  }

  boolean isAsking() {
    return !squads.isEmpty();
  }

  Inquiry inquiry() {
    int first = (int) squads.first(0);
    List<Integer> asked =
        IntStream.range(first, (first / SQUADS_AT_ONCE + 1) * SQUADS_AT_ONCE)
            .filter(squads::contains)
            .boxed()
            .toList();
    return new Inquiry(
        rule.index(), place, Inquiry.RETELLING, sliceFrom * 1000, sliceTo * 1000, asked);
  }

  void accept(Testimony retold, long presentWindow) {
    if (retold.amount() == sliceTo * 1000) {
      squads.remove(retold.squad(), retold.squad());
      heardInWindow = presentWindow;
      takeSliceIfIdle();
    }
  }

  boolean isOverBy(long window) {
    return !isAsking() && window > heardInWindow;
  }

  private void takeSliceIfIdle() {
    if (!isAsking() && !owedSeconds.isEmpty()) {
      sliceFrom = owedSeconds.first(0);
      sliceTo = Math.min(owedSeconds.last(0) + 1, sliceFrom + SLICE_SECONDS);
      owedSeconds.remove(sliceFrom, sliceTo - 1);
      squads.add(0, squadCount - 1L);
    }
  }

  void write(ByteWriter out) {
    owedSeconds.write(out.varint(sliceFrom).varint(sliceTo).varint(heardInWindow));
    squads.write(out);
  }

  void restore(ByteReader in) {
    sliceFrom = in.varint();
    sliceTo = in.varint();
    heardInWindow = in.varint();
    owedSeconds.addAll(RangeSet.read(in));
    squads.addAll(RangeSet.read(in).within(0, squadCount - 1L));
  }
}
