package jigsaw.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jigsaw.evidence.query.TierLag;
import jigsaw.host.sim.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A backlog reaches a shard whose work takes time, while robots of the same squad go on breaking a
 * rule. The small backlog is under a second of the shard's work, and the large one ten times that.
 * The work is counted, so no figure depends on the machine that runs the test.
 */
class BacklogTest {
  private static final long LONGEST_MS = 14_000;

  /**
   * @param mostWorkAhead what the leader did between a cell being entered and being shown
   * @param lags the shard's, as the nodes gave them ten times a second
   */
  private record Outcome(
      long mostWorkAhead, double workPerFact, double sentPerFact, List<TierLag> lags) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tenTimesTheBacklogAddsNoWorkAheadOfAnUrgentPieceOrForEachFact(boolean urgentBacklog) {
    Outcome small = run(new March.Backlog(false, urgentBacklog));
    Outcome large = run(new March.Backlog(true, urgentBacklog));

    // The small backlog is over before more than a cell or two are entered, so its own figure is a
    // matter of luck. Both are held to the same few slices, at most a tenth of the large backlog.
    assertThat(List.of(small.mostWorkAhead, large.mostWorkAhead))
        .allMatch(work -> work < (urgentBacklog ? 1400 : 700));
    assertThat(large.workPerFact).isLessThan(1.2 * small.workPerFact);
    // A fact is read, weighed and decided, and an urgent one twice. The tasks take a little more.
    assertThat(large.workPerFact).isLessThan(urgentBacklog ? 4 : 2);
    assertThat(large.sentPerFact).isLessThan(1.05);
    assertThat(large.lags)
        .as("the operator is told")
        .anyMatch(
            lag -> lag.behindMs() > 1000 && lag.waiting() > 0 && lag.catchUpMs() < LONGEST_MS);
  }

  private static Outcome run(March.Backlog backlog) {
    March march = new March(1, backlog);
    march.world.runFor(1000);
    Machine leader = march.world.machine(march.leader());
    long term = march.term();
    long takeovers = march.counter("takeovers");
    long firstWork = leader.workUnits();
    long firstSent = march.counter("facts_reported");
    Map<Integer, Long> workAtEntry = new HashMap<>();
    List<Long> workAhead = new ArrayList<>();
    march.watch(
        cell -> workAtEntry.put(cell, leader.workUnits()),
        cell ->
            workAhead.add(leader.workUnits() - workAtEntry.getOrDefault(cell, leader.workUnits())));

    march.endJam();
    long fromMs = march.world.wallMs();
    List<TierLag> lags = new ArrayList<>();
    long sent = 0;
    while (sent < backlog.facts() || lags.getLast().behindMs() > 0) {
      assertThat(march.world.wallMs() - fromMs).as("the time to catch up").isLessThan(LONGEST_MS);
      march.world.runFor(100);
      sent = march.counter("facts_reported") - firstSent;
      lags.add(shardLag(march));
    }
    // What has left on credit is committed by then.
    march.world.runFor(500);
    long work = leader.workUnits() - firstWork;
    march.world.runFor(1500);

    assertThat(workAhead).hasSizeGreaterThan(5);
    assertThat(march.worstWaitMs(fromMs, march.world.wallMs() - 1000)).isLessThan(1000);
    assertThat(march.term()).as("a slow shard moves no lead").isEqualTo(term);
    assertThat(march.counter("takeovers")).as("and no squad").isEqualTo(takeovers);
    return new Outcome(
        workAhead.stream().mapToLong(Long::longValue).max().orElseThrow(),
        (double) work / backlog.facts(),
        (double) sent / backlog.facts(),
        lags);
  }

  private static TierLag shardLag(March march) {
    return march.tiers().stream()
        .flatMap(tier -> tier.lags().stream())
        .filter(lag -> lag.tier().equals(TierLag.ofShard(0)))
        .max(Comparator.comparingLong(TierLag::behindMs))
        .orElseThrow();
  }
}
