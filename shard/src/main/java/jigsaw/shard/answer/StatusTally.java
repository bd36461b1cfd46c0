package jigsaw.shard.answer;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.wire.Placement;

/** Counts a scan of the whole mission into its status. */
public final class StatusTally implements ScanReducer<MissionStatus> {
  /** This bounds the size of a region's answer. */
  private static final int MOST_LIMITS_BREACHES = 4096;

  private final Mission mission;
  private final MissionStatus.Latest latest;
  private final RuleCounts counts;
  private final BlockerTally blockers;
  private final Placement placement;
  private final PlaceAccount account;
  private final Focus focus;
  private final OutsidePlaces outside;
  private final boolean wholeHistory;
  private final List<Verdict> limitsBreaches = new ArrayList<>();
  private final Set<Integer> failedShards = new HashSet<>();

  /** The rules' place-windows that have ended, whatever their answers. */
  private long counted;

  public StatusTally(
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
    long endedMs = blockers.endedMs();
    this.account = new PlaceAccount(selector, focus, endedMs);
    this.counts = new RuleCounts(mission, endedMs);
    this.latest =
        new MissionStatus.Latest(
            counts.latestEndMs(), new ArrayList<>(), new ArrayList<>(), new HashSet<>());
    this.outside = new OutsidePlaces(mission, focus);
  }

  @Override
  public Selection selection() {
    return blockers.selection();
  }

  @Override
  public void add(VerdictScan.Page page) {
    blockers.add(page);
    for (Verdict run : page.within(focus).verdicts()) {
      // Over the whole history, the places outside the focus are left to an OutsideTally.
      boolean notesBreach = !wholeHistory || focus.holds(run.subject());
      if (Selector.isForeign(mission, run.rule(), run.place())) {
        Selector.provedPart(mission, run).filter(_ -> notesBreach).ifPresent(counts::noteIfBroken);
        continue;
      }
      if (notesBreach) {
        counts.noteIfBroken(run);
      }
      if (focus.holds(run.subject())) {
        add(run);
      }
      if (run.toMs() >= latest.endMs()) {
        latest.verdicts().add(run);
      }
    }
    page.verdicts().forEach(this::noteIfHeld);
    page.unavailable().forEach(this::addUnavailable);
  }

  private void noteIfHeld(Verdict run) {
    if (run.toMs() >= latest.endMs()
        && !latest.heldRules().contains(run.rule())
        && outside.has(run.subject())
        && outside.heldTimes(run).contains(latest.endMs() - 1)) {
      latest.heldRules().add(run.rule());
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
    counts.addUnavailable(owed);
    if (owed.toMs() >= latest.endMs() && owed.fromMs() < owed.toMs()) {
      latest.unavailable().add(owed);
    }
  }

  private Verdict.Subject checkOff(Verdict.Subject run) {
    Verdict.Subject owed = account.checkOff(run);
    if (run.rule() != Verdict.LIMITS) {
      counted += counts.ended(owed);
    }
    return owed;
  }

  private void add(Verdict verdict) {
    if (verdict.rule() != Verdict.LIMITS || verdict.answer() != Answer.VIOLATION) {
      checkOff(verdict.subject());
    } else if (mission.homes().isSlice()
        && (wholeHistory || verdict.toMs() >= latest.endMs())
        && limitsBreaches.size() < MOST_LIMITS_BREACHES) {
      limitsBreaches.add(verdict);
    }
    counts.add(verdict);
  }

  @Override
  public MissionStatus finish() {
    account.leftOut().forEach(this::addUnavailable);
    if (wholeHistory && counted != account.owedByRules()) {
      throw new IllegalStateException(
          "the status counts %d verdicts, and the mission has %d"
              .formatted(counted, account.owedByRules()));
    }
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
        wholeHistory ? counts.rules(account.rules()) : List.of(),
        awaited.blockers(),
        shards,
        latest,
        counts.broken(),
        limitsBreaches);
  }
}
