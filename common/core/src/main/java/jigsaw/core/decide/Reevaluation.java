package jigsaw.core.decide;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventResponse;

/** How far release 0.2.0 had come in having the squads tell a place's past again. */
final class Reevaluation {
  /**
   * Stands in an event response for the window, and its amount is then the end of what was told.
   */
  static final long RESCAN = Long.MAX_VALUE;

  private static final long SLICE_SECONDS = 30;

  private final int squadCount;
  private final RangeSet owedSeconds = new RangeSet();

  /** The squads that have yet to tell the seconds {@code [sliceFrom, sliceTo)}. */
  private final RangeSet squads = new RangeSet();

  private long sliceFrom;
  private long sliceTo;

  /** Facts travel apart from responses, so the state is kept for some windows after the last. */
  private long heardInWindow;

  Reevaluation(int squadCount) {
    this.squadCount = squadCount;
  }

  void add(long fromMs, long toMs) {
    owedSeconds.add(fromMs / 1000, toMs / 1000 - 1);
    takeSliceIfIdle();
  }

  private boolean isAsking() {
    return !squads.isEmpty();
  }

  void accept(EventResponse rescanned, long presentWindow) {
    if (rescanned.amount() == sliceTo * 1000) {
      squads.remove(rescanned.squad(), rescanned.squad());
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
