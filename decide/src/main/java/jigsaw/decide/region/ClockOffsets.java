package jigsaw.decide.region;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.rule.Rulebook;
import jigsaw.decide.region.state.ClockLag;

/**
 * When another region's time is known to have differed from this one's. Its agents stamp by that
 * time, so their pieces may then have happened as much earlier or later.
 *
 * <p>Nothing is measured during a cut. The difference is taken to have stayed between what it was
 * at the two ends, as that of drifting clocks does, but for the steps that either time has made
 * meanwhile.
 */
final class ClockOffsets {
  /** Beyond this many, the two oldest are joined. */
  private static final int MOST_SPELLS = 64;

  /** A shard's time is that of its last decision, and facts may be this much newer. */
  private static final long UNDECIDED_MS = 1000;

  /** Stamps of that span may be off by as much as these, which have 0 between them. */
  private record Offset(long fromMs, long throughMs, long leastMs, long mostMs) {
    Offset joined(Offset later) {
      return new Offset(
          Math.min(fromMs, later.fromMs),
          Math.max(throughMs, later.throughMs),
          Math.min(leastMs, later.leastMs),
          Math.max(mostMs, later.mostMs));
    }
  }

  private final List<Offset> spells = new ArrayList<>(0);
  private long readMs;
  private long lagMs;

  void note(long nowMs, ClockLag lag) {
    long leastMs = Math.min(lagMs, lag.leastMs());
    long mostMs = Math.max(lagMs, lag.mostMs());
    if (leastMs < mostMs) {
      Offset next = new Offset(readMs - mostMs, nowMs + UNDECIDED_MS - leastMs, leastMs, mostMs);
      spells.add(lagMs == 0 ? next : spells.removeLast().joined(next));
    }
    if (spells.size() > MOST_SPELLS) {
      spells.set(0, spells.getFirst().joined(spells.remove(1)));
    }
    readMs = nowMs;
    lagMs = lag.nowMs();
  }

  /** Makes up for the offset of a guest's fact. */
  void widen(Fact fact, Rulebook rulebook, FoldSink sink) {
    for (Offset spell : spells) {
      if (fact.fromMs() <= spell.throughMs && spell.fromMs <= fact.throughMs()) {
        LongStream.of(spell.leastMs, spell.mostMs)
            .filter(byMs -> byMs != 0)
            .forEach(byMs -> MovedFacts.report(fact, byMs, rulebook, sink));
      }
    }
  }

  void write(ByteWriter out) {
    out.signed(readMs).signed(lagMs);
    out.list(
        spells,
        (one, to) ->
            to.signed(one.fromMs).signed(one.throughMs).signed(one.leastMs).signed(one.mostMs));
  }

  void restore(ByteReader in) {
    readMs = in.signed();
    lagMs = in.signed();
    spells.addAll(
        in.list(from -> new Offset(from.signed(), from.signed(), from.signed(), from.signed())));
  }
}
