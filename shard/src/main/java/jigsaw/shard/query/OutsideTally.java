package jigsaw.shard.query;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.shard.answer.MissionStatus;
import jigsaw.shard.answer.OutsidePlaces;
import jigsaw.shard.answer.RuleCounts;
import jigsaw.shard.answer.ScanReducer;
import jigsaw.shard.answer.VerdictScan;

/**
 * Adds the {@link OutsidePlaces} to a status. That takes a scan of its own, since the status's scan
 * does not say which agents an old verdict names.
 */
public final class OutsideTally implements ScanReducer<MissionStatus> {
  private final Mission mission;
  private final MissionStatus status;
  private final OutsidePlaces outside;
  private final RuleCounts counts;

  /** A held window counts once, since the number of its places is not for every reader to know. */
  private final Map<Integer, RangeSet> heldByRule = new HashMap<>();

  /** So does an unavailable one. */
  private final Map<Integer, RangeSet> unavailableByRule = new HashMap<>();

  public OutsideTally(Mission mission, Focus focus, MissionStatus status) {
    this.mission = mission;
    this.status = status;
    outside = new OutsidePlaces(mission, focus);
    counts = new RuleCounts(mission, status.latest().endMs());
    counts.addAll(status);
  }

  @Override
  public Selection selection() {
    return Selection.ALL.withBlockersTo(status.latest().endMs());
  }

  @Override
  public void add(VerdictScan.Page page) {
    for (Verdict run : page.verdicts()) {
      if (outside.has(run.subject())) {
        outside.listedParts(run).forEach(this::add);
        heldByRule.computeIfAbsent(run.rule(), _ -> new RangeSet()).addAll(outside.heldTimes(run));
      }
    }
    page.unavailable().stream()
        .filter(outside::has)
        .flatMap(windows -> outside.unavailableParts(windows).stream())
        .forEach(
            part ->
                unavailableByRule
                    .computeIfAbsent(part.rule(), _ -> new RangeSet())
                    .add(part.fromMs(), part.toMs() - 1));
  }

  private void add(Verdict run) {
    if (Selector.isForeign(mission, run.rule(), run.place())) {
      Selector.provedPart(mission, run).ifPresent(counts::noteIfBroken);
    } else {
      counts.noteIfBroken(run);
      counts.add(run);
    }
  }

  @Override
  public MissionStatus finish() {
    heldByRule.forEach(counts::addUnknown);
    unavailableByRule.forEach(counts::addUnavailable);
    return new MissionStatus(
        counts.rules(IntStream.empty()),
        status.blockers(),
        status.shards(),
        status.latest(),
        counts.broken(),
        status.limitsBreaches());
  }
}
