package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Renumbering;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Missing;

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

  /** Gives the near facts, or else the doubt, that make up for the offset of a guest's fact. */
  void widen(Fact fact, Rulebook rulebook, FoldSink sink) {
    for (Offset spell : spells) {
      if (fact.fromMs() <= spell.throughMs && spell.fromMs <= fact.throughMs()) {
        LongStream.of(spell.leastMs, spell.mostMs)
            .filter(byMs -> byMs != 0)
            .forEach(byMs -> widen(fact, byMs, rulebook, sink));
      }
    }
  }

  private static void widen(Fact fact, long byMs, Rulebook rulebook, FoldSink sink) {
    List<? extends Fact> possible =
        rulebook.rules().get(fact.rule()).summary().movedByUpTo(fact, byMs);
    long fromMs = Math.max(0, fact.fromMs() + Math.min(0, byMs));
    long throughMs = Math.min(Event.MAX_TIME_MS, fact.throughMs() + Math.max(0, byMs));
    int agent = authorOf(fact, rulebook.roster());
    if (possible == null) {
      sink.doubt(
          new Doubt(
              fact.rule(),
              agent,
              1,
              Missing.Cause.REGION_CLOCK,
              fromMs,
              throughMs,
              null,
              List.of(),
              fact.place(),
              true,
              new DoubtTerms.Lasting()));
      return;
    }
    possible.forEach(sink::fact);
    if (!possible.isEmpty()
        && rulebook.mission().windowOf(fromMs) < rulebook.mission().windowOf(fact.fromMs())) {
      sink.doubt(Doubt.ofLatePiece(fact.rule(), fact.place(), agent, 1, fromMs, fact.fromMs()));
    }
  }

  /** An agent that the fact is of, or one of its squad. */
  private static int authorOf(Fact fact, Roster roster) {
    int[] author = {0};
    var _ =
        fact.renumbered(
            new Renumbering() {
              @Override
              public int rule() {
                return fact.rule();
              }

              @Override
              public int place() {
                return fact.place();
              }

              @Override
              public int changeNumber() {
                return 0;
              }

              @Override
              public int agent(int agent) {
                author[0] = agent;
                return agent;
              }

              @Override
              public int squad(int squad) {
                author[0] = roster.members(squad).getFirst();
                return squad;
              }

              @Override
              public int vouchedIn(int agent, int version) {
                return version;
              }
            });
    return author[0];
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
