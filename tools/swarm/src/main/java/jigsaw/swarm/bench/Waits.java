package jigsaw.swarm.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.spec.RuleSpec;
import jigsaw.judge.Timing;
import jigsaw.judge.Timing.Wait;
import jigsaw.swarm.bench.machine.FaultEvent;
import jigsaw.swarm.generate.Outage;

/** A run's waits, sorted by rule and by what else was going on. */
public final class Waits {
  private static final long AFTER_FAULT_MS = 10_000;

  /** The most that a link's delay can put between its return and the arrival of what it held. */
  private static final long LINK_DELAY_MS = 100;

  /** Outside the 10 s after each fault: for each rule, all windows and then first windows. */
  public final List<Spread> live = new ArrayList<>();

  /** Live waits at places that several regions share. The other lists leave those out. */
  final List<Spread> atBorders = new ArrayList<>();

  /** On a regional cluster: each region's live waits away from borders, the faults' included. */
  final List<Spread> byRegion = new ArrayList<>();

  public final List<Spread> afterFaults = new ArrayList<>();
  public final List<Spread> duringReplay = new ArrayList<>();
  public final List<Spread> blockedByReplay = new ArrayList<>();
  public final List<Spread> late = new ArrayList<>();
  private final List<RuleSpec> rules;
  private final Timing timing;

  static Waits in(BenchResult result) {
    if (!result.workload().preset().isRegional()) {
      return in(result, _ -> true);
    }
    PlaceHomes homes = new PlaceHomes(result.mission());
    Predicate<Wait> atBorder = homes::isAtBorder;
    Waits waits = in(result, atBorder.negate());
    for (String region : MissionSplit.regionsOf(result.mission())) {
      waits.byRegion.add(
          Spread.of(
              "first window, faults included: " + region,
              waits
                  .of(Timing.Kind.LIVE)
                  .filter(
                      wait ->
                          wait.opensBreach()
                              && homes.of(wait.rule(), wait.place()).equals(region))));
    }
    for (Spread spread : in(result, atBorder).live) {
      if (spread.samples() > 0) {
        waits.atBorders.add(
            new Spread(
                "border, " + spread.of(),
                spread.samples(),
                spread.p50Ms(),
                spread.p99Ms(),
                spread.worstMs()));
      }
    }
    return waits;
  }

  private static Waits in(BenchResult result, Predicate<Wait> chosen) {
    Timing all = result.judgement().timing();
    return new Waits(
        result.mission().rules(),
        result.workload().liveFromMs(),
        result.outages(),
        result.moments(),
        new Timing(
            all.waits().stream().filter(chosen).toList(),
            all.clears(),
            all.decidable(),
            all.decided()));
  }

  public Waits(
      List<RuleSpec> rules,
      long liveFromMs,
      List<Outage> outages,
      List<FaultEvent> moments,
      Timing timing) {
    this.rules = rules;
    this.timing = timing;
    Predicate<Wait> calm = wait -> moments.stream().noneMatch(moment -> follows(moment, wait));
    addByRule(live, "live", calm);
    addByRule(live, "live, first window of a breach", calm.and(Wait::opensBreach));
    for (FaultEvent moment : moments) {
      long afterS = (moment.atMs() - liveFromMs) / 1000;
      addByRule(
          afterFaults,
          (moment.lastedMs() > 0 ? "live, during and after " : "live, 10 s after ")
              + moment.what()
              + " at "
              + afterS
              + " s",
          wait -> follows(moment, wait));
    }
    for (Outage outage : outages) {
      if (outage.replay()) {
        addReplay(outage);
      }
    }
    late.add(Spread.of("late Violations, any jam", of(Timing.Kind.LATE_VIOLATION)));
    late.add(Spread.of("late Clears, any jam", of(Timing.Kind.LATE_CLEAR)));
  }

  /**
   * When that share of a window's Clears had been shown, from its end. It is the median of the
   * windows, or NaN if none had a Clear.
   */
  double clearsMs(int percent) {
    return Spread.percentile(
        timing.clears().stream().collect(Collectors.groupingBy(Wait::window)).values().stream()
            .mapToDouble(
                ofWindow -> Spread.percentile(ofWindow.stream().mapToDouble(Wait::ms), percent)),
        50);
  }

  public List<Spread> all() {
    return Stream.of(live, atBorders, byRegion, afterFaults, duringReplay, blockedByReplay, late)
        .flatMap(List::stream)
        .toList();
  }

  /** The live waits that a look at the logs should start from, one for each rule and instant. */
  public List<Wait> slowestLive(int count) {
    return slowest(Timing.Kind.LIVE, count);
  }

  List<Wait> slowest(Timing.Kind kind, int count) {
    Set<List<Long>> seen = new HashSet<>();
    return of(kind)
        .sorted(Comparator.comparingDouble(Wait::ms).reversed())
        .filter(wait -> seen.add(List.of((long) wait.rule(), wait.fromMs())))
        .limit(count)
        .toList();
  }

  private void addReplay(Outage outage) {
    Spread blocked =
        Spread.of(
            "late, blocked by the replay of " + outage.agents().size() + " agents",
            timing.waits().stream()
                .filter(wait -> wait.kind() != Timing.Kind.LIVE)
                .filter(
                    wait ->
                        wait.fromMs() >= outage.toMs()
                            && wait.fromMs() <= outage.toMs() + LINK_DELAY_MS));
    blockedByReplay.add(blocked);
    double overMs = (double) outage.toMs() + (blocked.samples() == 0 ? 0 : blocked.worstMs());
    addByRule(
        duringReplay,
        "live, during the replay",
        wait ->
            wait.fromMs() >= outage.toMs()
                && (double) wait.fromMs()
                    <= Math.max(overMs, (double) (outage.toMs() + Timing.PROMPT_MS)));
  }

  private void addByRule(List<Spread> spreads, String of, Predicate<Wait> chosen) {
    for (int i = 0; i < rules.size(); i++) {
      int rule = i;
      spreads.add(
          Spread.of(
              of + ": " + rules.get(rule).name(),
              of(Timing.Kind.LIVE).filter(wait -> wait.rule() == rule).filter(chosen)));
    }
  }

  private Stream<Wait> of(Timing.Kind kind) {
    return timing.waits().stream().filter(wait -> wait.kind() == kind);
  }

  /** Whether the fault struck during the wait, or in the 10 s before it. */
  private static boolean follows(FaultEvent moment, Wait wait) {
    return (double) wait.fromMs() + wait.ms() >= (double) moment.atMs()
        && wait.fromMs() < moment.atMs() + moment.lastedMs() + AFTER_FAULT_MS;
  }
}
