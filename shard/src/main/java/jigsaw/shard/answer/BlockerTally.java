package jigsaw.shard.answer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Runs;
import jigsaw.api.feed.Selection;
import jigsaw.api.feed.Selector;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Evidence;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;

/** Counts the places that wait for each agent, in the windows that have ended. */
public final class BlockerTally implements ScanReducer<AwaitedAgents> {
  /** A window is counted once it has been over this long, when its markers should have come. */
  private static final long GRACE_MS = 2000;

  private static final class Count {
    final Map<Long, Missing> missing = new TreeMap<>();
    long lastPlace = Long.MIN_VALUE;
    int places;
  }

  private final Mission mission;
  private final Focus focus;
  private final List<MissionStatus.Shard> shards;
  private final long endedMs;
  private final Map<Integer, Count> blocking = new HashMap<>();
  private final Map<Integer, List<Missing>> unsealed = new HashMap<>();
  private long countedMissing;
  private boolean whole = true;

  public BlockerTally(Mission mission, Focus focus, List<MissionStatus.Shard> shards, long wallMs) {
    this.mission = mission;
    this.focus = focus;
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
  }

  /** The end of the last window that counts. */
  long endedMs() {
    return endedMs;
  }

  @Override
  public Selection selection() {
    return Selection.ALL.withBlockersTo(endedMs);
  }

  @Override
  public void add(VerdictScan.Page page) {
    whole &= page.unavailable().isEmpty();
    page.verdicts().forEach(this::add);
  }

  private void add(Verdict verdict) {
    countedMissing += verdict.missing().size();
    if (verdict.shownEvidence() != Evidence.INCOMPLETE
        || verdict.fromMs() >= endedMs
        || !focus.concerns(verdict)
        || Selector.isForeign(mission, verdict.rule(), verdict.place())) {
      return;
    }
    List<Missing> awaited = Runs.missingBefore(focus.shown(verdict), endedMs);
    if (verdict.rule() == Verdict.LIMITS) {
      unsealed.put(verdict.place(), awaited);
      return;
    }
    long place = (long) verdict.rule() << 32 | verdict.place();
    for (Missing missing : awaited) {
      if (missing.cause() != Missing.Cause.DECLARED_LOST) {
        Count agent = blocking.computeIfAbsent(missing.agent(), _ -> new Count());
        agent.missing.put(missing.first(), missing);
        agent.places += place == agent.lastPlace ? 0 : 1;
        agent.lastPlace = place;
      }
    }
  }

  @Override
  public AwaitedAgents finish() {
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
    blockers.sort(
        Comparator.comparingInt(MissionStatus.Blocker::places)
            .reversed()
            .thenComparingInt(MissionStatus.Blocker::agent));
    return new AwaitedAgents(blockers, shards, whole);
  }
}
