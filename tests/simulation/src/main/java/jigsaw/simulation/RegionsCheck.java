package jigsaw.simulation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Judge;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Held;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;

/** Holds what the regions have shown against the oracle, which knows nothing of regions. */
final class RegionsCheck {
  private static final long CLOCK_SLACK_MS = 300;

  /** As within one cluster, and three round trips. */
  private static final long UNHINDERED_WAIT_MS = 850;

  /** An agent in its own region's numbering. */
  private record AtHome(SimRegion region, int agent) {}

  private final Stage whole;
  private final List<SimRegion> regions;
  private final Map<Integer, AtHome> homes = new TreeMap<>();
  private final Oracle oracle;

  /** Once every robot has finished. */
  RegionsCheck(Stage whole, List<SimRegion> regions, HiddenLag hiddenLag) {
    this.whole = whole;
    this.regions = regions;
    Trace truth = new Trace(whole.mission());
    for (SimRegion region : regions) {
      for (SimRobot robot : region.robots()) {
        int agent = region.numbers().agent(robot.index());
        homes.put(agent, new AtHome(region, robot.index()));
        for (Event event : region.stage().logs().get(robot.index()).events().values()) {
          whole.invariantChecker().note("event", agent + " of " + region.name() + ": " + event);
          truth.add(agent, event);
        }
      }
    }
    oracle = new Oracle(truth, hiddenLag.allowedMs(clocksWereWrong()));
  }

  /** A breach that the region's own agents made within their limits, and that it has not shown. */
  String unproved(SimRegion region) {
    Mission mission = whole.mission();
    Held own =
        Held.timely(
            (agent, seq) ->
                homeOf(agent).region().equals(region)
                    && oracle.breaches(agent).stream().allMatch(breach -> breach.seq() > seq));
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      if (mission.rules().get(rule).isShortfall()) {
        // The agents beyond the cut count towards its number.
        continue;
      }
      for (int place = 0; place < mission.rules().get(rule).places().size(); place++) {
        BitSet owed =
            oracle.pieces(rule).broken(place, mission.firstWindow(), mission.lastWindow(), own);
        owed.and(oracle.broken(rule, place));
        for (Run.Seen seen : region.reader().seen()) {
          Verdict shown = region.numbers().verdict(seen.verdict());
          if (shown.rule() == rule
              && shown.place() == place
              && shown.answer() == Answer.VIOLATION) {
            owed.clear(offset(shown.fromMs()), offset(shown.toMs()));
          }
        }
        if (!owed.isEmpty()) {
          return "it has not shown rule %d at place %d in the windows %s"
              .formatted(rule, place, owed);
        }
      }
    }
    return "";
  }

  /**
   * The owners' records must pass as one cluster's would. A proxy's count as answers to queries, so
   * they must be true, and agree with how their windows end.
   *
   * @param promptFromMs from when nothing was faulty but robots
   */
  void judge(long promptFromMs, boolean unhindered, List<Verdict> finals) {
    long slackMs = clocksWereWrong() ? CLOCK_SLACK_MS : 0;
    List<Run.Seen> feed = new ArrayList<>();
    List<Run.Poll> proofs = new ArrayList<>();
    for (SimRegion region : regions) {
      for (Run.Seen seen : region.reader().seen()) {
        Verdict record = region.numbers().verdict(seen.verdict());
        double atMs = seen.atMs() + (double) slackMs;
        if (region.isForeign(seen.verdict())) {
          proofs.add(new Run.Poll(atMs, atMs, (_, _) -> false, windowsOf(record, finals)));
        } else {
          feed.add(new Run.Seen(atMs, record));
        }
      }
    }
    feed.sort(Comparator.comparingDouble(Run.Seen::atMs));
    Run run =
        new Run(
            arrivals(home -> home.copies().arrivals(0, slackMs)),
            arrivals(home -> home.copies().arrivals(promptFromMs, slackMs)),
            0,
            unhindered ? UNHINDERED_WAIT_MS : Run.PROMISED_WAIT_MS,
            List.of(feed),
            proofs,
            finals);
    regions.forEach(region -> region.judgeAcknowledgements(promptFromMs));
    FinalCheck.report(whole, Judge.judgeRegions(oracle, run), finals);
    FinalCheck.judgeWholeWaits(
        whole,
        oracle,
        run,
        arrivals(home -> home.copies().offers(promptFromMs, slackMs, home.logs())),
        Judge::judgeRegions);
  }

  /** A proxy's record by window, but for those where it could only mark the owner's Clear. */
  private List<Verdict> windowsOf(Verdict proof, List<Verdict> finals) {
    whole.invariantChecker().note("a proxy proves", proof);
    if (proof.answer() != Answer.VIOLATION) {
      whole.invariantChecker().broken(Invariant.ONE_OWNER, "a proxy shows %s", proof);
    }
    long windowMs = whole.mission().windowMs();
    return LongStream.iterate(proof.fromMs(), atMs -> atMs < proof.toMs(), atMs -> atMs + windowMs)
        .filter(
            atMs ->
                finals.stream()
                    .noneMatch(
                        last ->
                            last.contradicted()
                                && last.rule() == proof.rule()
                                && last.place() == proof.place()
                                && last.fromMs() <= atMs
                                && atMs < last.toMs()))
        .mapToObj(atMs -> proof.over(atMs, atMs + windowMs, proof.events()))
        .toList();
  }

  private Arrivals arrivals(Function<Stage, Arrivals> atHome) {
    return new Arrivals() {
      @Override
      public long eventMs(int agent, int seq, long eventTimeMs) {
        return of(agent).eventMs(homeOf(agent).agent(), seq, eventTimeMs);
      }

      @Override
      public long markerMs(int agent, long windowEndMs) {
        return of(agent).markerMs(homeOf(agent).agent(), windowEndMs);
      }

      private Arrivals of(int agent) {
        return atHome.apply(homeOf(agent).region().stage());
      }
    };
  }

  private boolean clocksWereWrong() {
    return regions.stream().anyMatch(one -> one.faults().nodeClocksWereWrong());
  }

  private AtHome homeOf(int agent) {
    return Objects.requireNonNull(homes.get(agent));
  }

  private int offset(long timeMs) {
    return (int) (whole.mission().windowOf(timeMs) - whole.mission().firstWindow());
  }
}
