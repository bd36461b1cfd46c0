package jigsaw.mission.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.Placement;

/** Counts a scan of the whole mission into its status. */
final class StatusTally implements ScanReducer<MissionStatus> {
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

  private final Mission mission;
  private final long endedMs;
  private final MissionStatus.Latest latest;
  private final Map<Integer, Counts> counts = new HashMap<>();
  private final Map<Integer, Integer> firstNamed = new HashMap<>();
  private final BlockerTally blockers;
  private final Placement placement;
  private final PlaceAccount account;
  private final Focus focus;
  private final boolean wholeHistory;
  private final Map<Selector.Place, MissionStatus.Broken> broken = new LinkedHashMap<>();
  private final Set<Integer> failedShards = new HashSet<>();

  /** The rules' place-windows that have ended, whatever their answers. */
  private long counted;

  StatusTally(
      Selector selector,
      Focus focus,
      List<MissionStatus.Shard> shards,
      long wallMs,
      ShardQuery.Detail detail) {
    this.wholeHistory = detail == ShardQuery.Detail.FOR_STATUS;
    this.focus = focus;
    this.mission = selector.mission();
    this.placement = selector.placement();
    this.blockers = new BlockerTally(mission, focus, shards, wallMs);
    this.endedMs = blockers.endedMs();
    this.account = new PlaceAccount(selector, focus, endedMs);
    this.latest =
        new MissionStatus.Latest(
            Math.min(endedMs, mission.endOf(mission.lastWindow())),
            new ArrayList<>(),
            new ArrayList<>());
  }

  @Override
  public Selection selection() {
    return blockers.selection();
  }

  @Override
  public void add(VerdictScan.Page page) {
    blockers.add(page);
    for (Verdict run : page.within(focus).verdicts()) {
      if (Selector.isForeign(mission, run.rule(), run.place())) {
        Selector.provedPart(mission, run).ifPresent(this::noteIfBroken);
        continue;
      }
      noteIfBroken(run);
      if (focus.holds(run.subject())) {
        add(run);
      }
      if (run.toMs() >= latest.endMs()) {
        latest.verdicts().add(run);
      }
    }
    page.unavailable().forEach(this::addUnavailable);
  }

  private void noteIfBroken(Verdict run) {
    if (mission.homes().isSlice()
        && run.rule() != Verdict.LIMITS
        && (run.answer() == Answer.VIOLATION || run.contradicted())) {
      broken.merge(
          new Selector.Place(run.rule(), run.place()),
          new MissionStatus.Broken(
              run.rule(),
              run.place(),
              windows(run.fromMs(), run.toMs()),
              windows(run.fromMs(), Math.min(run.toMs(), endedMs)),
              run.toMs() >= latest.endMs()),
          MissionStatus.Broken::plus);
    }
  }

  private void addUnavailable(Verdict.Subject run) {
    failedShards.add(placement.shardOf(run.rule(), run.place()));
    if (!focus.holds(run) || Selector.isForeign(mission, run.rule(), run.place())) {
      // With no regions to bound them, the reader's agents could have a part in any verdict.
      if (!mission.homes().isSlice()
          && run.rule() != Verdict.LIMITS
          && run.toMs() >= latest.endMs()) {
        latest.unavailable().add(run);
      }
      return;
    }
    Verdict.Subject owed = checkOff(run);
    countsOf(run.rule()).unavailable += windows(owed.fromMs(), Math.min(owed.toMs(), endedMs));
    if (owed.toMs() >= latest.endMs() && owed.fromMs() < owed.toMs()) {
      latest.unavailable().add(owed);
    }
  }

  private Verdict.Subject checkOff(Verdict.Subject run) {
    Verdict.Subject owed = account.checkOff(run);
    if (run.rule() != Verdict.LIMITS) {
      counted += windows(owed.fromMs(), Math.min(owed.toMs(), endedMs));
    }
    return owed;
  }

  private void add(Verdict verdict) {
    if (verdict.rule() != Verdict.LIMITS || verdict.answer() != Answer.VIOLATION) {
      checkOff(verdict.subject());
    }
    Counts rule = countsOf(verdict.rule());
    long toMs = Math.min(verdict.toMs(), endedMs);
    long ended = windows(verdict.fromMs(), toMs);
    if (verdict.answer() == Answer.VIOLATION) {
      rule.violation += windows(verdict.fromMs(), verdict.toMs());
    } else if (verdict.contradicted()) {
      rule.contradicted += windows(verdict.fromMs(), verdict.toMs());
    } else if (verdict.isAllClear()) {
      rule.clear += ended;
    } else if (verdict.isUnavailable()) {
      rule.unavailable += ended;
    } else {
      rule.unknown += ended;
      rule.lost += verdict.shownEvidence() == Evidence.LOST ? ended : 0;
    }
  }

  @Override
  public MissionStatus finish() {
    account.leftOut().forEach(this::addUnavailable);
    if (wholeHistory && counted != account.owedByRules()) {
      throw new IllegalStateException(
          "the status counts %d verdicts, and the mission has %d"
              .formatted(counted, account.owedByRules()));
    }
    List<MissionStatus.Rule> rules = new ArrayList<>();
    account.rules().forEach(rule -> rules.add(countsOf(rule).toRule(rule)));
    rules.add(countsOf(Verdict.LIMITS).toRule(Verdict.LIMITS));
    AwaitedAgents awaited = blockers.finish();
    List<MissionStatus.Shard> shards =
        awaited.shards().stream()
            .map(
                head ->
                    failedShards.contains(head.shard())
                        ? MissionStatus.Shard.away(head.shard())
                        : head)
            .toList();
    return new MissionStatus(
        wholeHistory ? rules : List.of(),
        awaited.blockers(),
        shards,
        latest,
        List.copyOf(broken.values()));
  }

  private Counts countsOf(int rule) {
    return counts.computeIfAbsent(
        firstNamed.computeIfAbsent(rule, mission::firstRuleNamedAs), key -> new Counts());
  }

  private long windows(long fromMs, long toMs) {
    return Math.max(0, toMs - fromMs) / mission.windowMs();
  }
}
