package jigsaw.mission.query;

import java.util.stream.IntStream;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;

/**
 * Adds the {@link OutsidePlaces} to a status. That takes a scan of its own, since the status's scan
 * does not say which agents an old verdict names.
 */
final class OutsideTally implements ScanReducer<MissionStatus> {
  private final Mission mission;
  private final MissionStatus status;
  private final OutsidePlaces outside;
  private final RuleCounts counts;

  OutsideTally(Mission mission, Focus focus, MissionStatus status) {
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
    page.verdicts().stream()
        .filter(run -> outside.has(run.subject()))
        .flatMap(run -> outside.listedPart(run).stream())
        .forEach(this::add);
    page.unavailable().stream()
        .filter(outside::has)
        .flatMap(windows -> outside.unavailablePart(windows).stream())
        .forEach(counts::addUnavailable);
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
    return new MissionStatus(
        counts.rules(IntStream.empty()),
        status.blockers(),
        status.shards(),
        status.latest(),
        counts.broken(),
        status.limitsBreaches());
  }
}
