package jigsaw.mission.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import org.jspecify.annotations.Nullable;

/** Counts a scan of the whole mission into its status. */
final class StatusTally implements ScanReducer<MissionStatus> {
  /** A window is counted once it has been over this long, when its markers should have come. */
  private static final long GRACE_MS = 2000;

  private static final class Counts {
    long clear;
    long violation;
    long unknown;
    long lost;
    long contradicted;
    long unavailable;

    MissionStatus.Rule toRule(int rule) {
      boolean allClear = clear > 0 && unknown + contradicted + unavailable == 0;
      Answer answer = violation > 0 ? Answer.VIOLATION : allClear ? Answer.CLEAR : Answer.UNKNOWN;
      return new MissionStatus.Rule(
          rule, answer, clear, violation, unknown, lost, contradicted, unavailable);
    }
  }

  private static final class Blocking {
    final Map<Long, Missing> missing = new TreeMap<>();
    Selector.@Nullable Place lastPlace;
    int places;
  }

  private final Mission mission;
  private final List<MissionStatus.Shard> shards;
  private final long endedMs;
  private final MissionStatus.Latest latest;
  private final Map<Integer, Counts> counts = new HashMap<>();
  private final Map<Integer, Integer> firstNamed = new HashMap<>();
  private final Map<Integer, Blocking> blocking = new TreeMap<>();

  private final Map<Integer, List<Missing>> unsealed = new TreeMap<>();
  private long countedMissing;

  StatusTally(Mission mission, List<MissionStatus.Shard> shards, long wallMs) {
    this.mission = mission;
    this.shards = shards;
    // A shard's time stands still between entries, so only the wall clock can tell the grace is
    // over.
    long nowMs =
        shards.stream()
            .filter(MissionStatus.Shard::available)
            .mapToLong(MissionStatus.Shard::timeMs)
            .max()
            .orElse(wallMs);
    boolean over = wallMs - GRACE_MS >= mission.endOf(mission.windowOf(nowMs) - 1);
    this.endedMs = mission.startOf(mission.windowOf(over ? nowMs : nowMs - GRACE_MS));
    this.latest =
        new MissionStatus.Latest(
            Math.min(endedMs, mission.endOf(mission.lastWindow())),
            new ArrayList<>(),
            new ArrayList<>());
  }

  @Override
  public Selection selection() {
    return Selection.ALL.withBlockersTo(endedMs);
  }

  @Override
  public void add(VerdictScan.Page page) {
    page.verdicts().forEach(this::add);
    page.verdicts().stream()
        .filter(run -> run.toMs() >= latest.endMs())
        .forEach(latest.verdicts()::add);
    latest.unavailable().addAll(page.unavailable());
    for (Verdict.Subject about : page.unavailable()) {
      countsOf(about.rule()).unavailable += windows(about.fromMs(), about.toMs());
    }
  }

  private void add(Verdict verdict) {
    Counts rule = countsOf(verdict.rule());
    long toMs = Math.min(verdict.toMs(), endedMs);
    long ended = windows(verdict.fromMs(), toMs);
    if (verdict.answer() == Answer.VIOLATION) {
      rule.violation += windows(verdict.fromMs(), verdict.toMs());
    } else if (verdict.contradicted()) {
      rule.contradicted += windows(verdict.fromMs(), verdict.toMs());
    } else if (verdict.isAllClear()) {
      rule.clear += ended;
    } else {
      rule.unknown += ended;
      rule.lost += verdict.evidence() == Evidence.LOST ? ended : 0;
    }
    countedMissing += verdict.missing().size();
    if (ended > 0 && !verdict.settled() && verdict.rule() == Verdict.LIMITS) {
      unsealed.put(verdict.place(), Runs.missingBefore(verdict, toMs));
    } else if (ended > 0 && !verdict.settled()) {
      Selector.Place place = new Selector.Place(verdict.rule(), verdict.place());
      for (Missing missing : Runs.missingBefore(verdict, toMs)) {
        if (missing.cause() == Missing.Cause.DECLARED_LOST) {
          continue;
        }
        Blocking agent = blocking.computeIfAbsent(missing.agent(), key -> new Blocking());
        agent.missing.put(missing.first(), missing);
        agent.places += place.equals(agent.lastPlace) ? 0 : 1;
        agent.lastPlace = place;
      }
    }
  }

  @Override
  public MissionStatus finish() {
    List<MissionStatus.Rule> rules = new ArrayList<>();
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      if (mission.firstRuleNamedAs(rule) == rule) {
        rules.add(countsOf(rule).toRule(rule));
      }
    }
    List<MissionStatus.Blocker> blockers = new ArrayList<>();
    boolean cut = countedMissing >= PageLimits.FOR_STATUS.blockersListed();
    if (cut) {
      unsealed.keySet().removeAll(blocking.keySet());
      unsealed.forEach(
          (agent, missing) -> blockers.add(new MissionStatus.Blocker(agent, missing, 0, true)));
    }
    blocking.forEach(
        (agent, found) ->
            blockers.add(
                new MissionStatus.Blocker(
                    agent, List.copyOf(found.missing.values()), found.places, cut)));
    blockers.sort(Comparator.comparingInt(MissionStatus.Blocker::places).reversed());
    rules.add(countsOf(Verdict.LIMITS).toRule(Verdict.LIMITS));
    return new MissionStatus(rules, blockers, shards, latest);
  }

  private Counts countsOf(int rule) {
    return counts.computeIfAbsent(
        firstNamed.computeIfAbsent(rule, mission::firstRuleNamedAs), key -> new Counts());
  }

  private long windows(long fromMs, long toMs) {
    return Math.max(0, toMs - fromMs) / mission.windowMs();
  }
}
