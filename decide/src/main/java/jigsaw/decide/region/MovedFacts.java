package jigsaw.decide.region;

import java.util.List;
import jigsaw.core.log.Event;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.Fact;
import jigsaw.core.report.FoldSink;
import jigsaw.core.report.Renumbering;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.rule.Summary;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Missing;
import jigsaw.decide.region.state.ClockLag;

/** What else may be true of guests' facts, if their region's time differs from this one's. */
public final class MovedFacts {
  private MovedFacts() {}

  /** Allows for a lag between these bounds, which a link's delay hides. */
  public static Report forHiddenLag(List<Fact> facts, ClockLag lag, Rulebook rulebook) {
    ReportOutbox allowance = new ReportOutbox();
    Mission mission = rulebook.mission();
    for (Fact fact : facts) {
      Summary summary = rulebook.rules().get(fact.rule()).summary();
      for (long byMs : new long[] {lag.leastMs(), lag.mostMs()}) {
        List<? extends Fact> possible = byMs == 0 ? List.of() : summary.forHiddenLag(fact, byMs);
        possible.forEach(allowance::fact);
        long startMs = mission.startOf(mission.windowOf(fact.fromMs()));
        if (possible.stream().anyMatch(moved -> moved.fromMs() < startMs)) {
          int agent = authorOf(fact, rulebook.roster());
          allowance.doubt(Doubt.ofCrossing(fact.rule(), fact.place(), agent, startMs));
        }
      }
    }
    return allowance.peek();
  }

  /** Gives the near facts, or else the doubt, that make up for stamps which are off by so much. */
  static void report(Fact fact, long byMs, Rulebook rulebook, FoldSink sink) {
    Summary summary = rulebook.rules().get(fact.rule()).summary();
    if (summary.isMoved(fact)) {
      return;
    }
    List<? extends Fact> possible = summary.movedByUpTo(fact, byMs);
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
}
