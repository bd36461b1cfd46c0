package jigsaw.swarm.bench;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import jigsaw.core.spec.Roster;
import jigsaw.judge.Timing;
import jigsaw.judge.oracle.OracleLog;
import jigsaw.judge.oracle.Trace;
import jigsaw.swarm.generate.Outage;
import jigsaw.swarm.generate.fleet.Workload;
import org.jspecify.annotations.Nullable;

/** How fast and how fairly the cluster took evidence, from the agents' acknowledgements. */
public final class IngestRates {
  private static final int STEP_MS = 50;

  /** Acknowledgements later than this after the end count as coming then. */
  private static final long TAIL_MS = 600_000;

  private final Workload workload;
  private final Roster roster;
  private final @Nullable Outage replay;
  private final long[] backlogOf;
  private final long[] offeredBySquad;
  private final AtomicLongArray[] takenBySquad;
  private final AtomicLongArray backlogTaken;

  IngestRates(Workload workload, List<Outage> outages, Trace trace) {
    this.workload = workload;
    roster = new Roster(trace.mission());
    replay = outages.stream().filter(Outage::replay).findFirst().orElse(null);
    backlogOf = new long[trace.mission().agents().size()];
    offeredBySquad = new long[roster.squadCount()];
    for (int agent = 0; agent < backlogOf.length; agent++) {
      offeredBySquad[roster.squadOf(agent)] += trace.log(agent).size();
    }
    if (replay != null) {
      long returnsMs = replay.toMs();
      for (int agent : replay.agents()) {
        OracleLog log = trace.log(agent);
        backlogOf[agent] =
            IntStream.rangeClosed(1, log.size()).filter(seq -> log.timeMs(seq) < returnsMs).count();
      }
    }
    takenBySquad = new AtomicLongArray[roster.squadCount()];
    Arrays.setAll(takenBySquad, _ -> new AtomicLongArray(stepOf(workload.endsMs())));
    backlogTaken = new AtomicLongArray(stepOf(workload.endsMs() + TAIL_MS));
  }

  /** Any thread may call this. */
  void acknowledged(int agent, long first, long last, long atMs) {
    int step = stepOf(atMs);
    if (atMs < workload.endsMs()) {
      takenBySquad[roster.squadOf(agent)].addAndGet(step, last - first + 1);
    }
    long ofBacklog = Math.min(last, backlogOf[agent]) - first + 1;
    if (ofBacklog > 0) {
      backlogTaken.addAndGet(Math.min(step, backlogTaken.length() - 1), ofBacklog);
    }
  }

  /** Of what the squads that were not dark recorded, the share acknowledged by the end. */
  double takenShare() {
    return (double) litSquads().mapToLong(this::taken).sum()
        / (double) litSquads().mapToLong(squad -> offeredBySquad[squad]).sum();
  }

  /** The same for the squad that fared worst. */
  double leastTakenShare() {
    return litSquads()
        .mapToDouble(squad -> (double) taken(squad) / (double) offeredBySquad[squad])
        .min()
        .orElse(Double.NaN);
  }

  /** The longest that such a squad went without any acknowledgement. */
  long longestStarvedMs() {
    long longest = 0;
    for (int squad : litSquads().toArray()) {
      long run = 0;
      for (int step = 0; step < takenBySquad[squad].length(); step++) {
        run = takenBySquad[squad].get(step) == 0 ? run + 1 : 0;
        longest = Math.max(longest, run);
      }
    }
    return longest * STEP_MS;
  }

  /** For each breach that the replay proved, the share of the backlog taken when it was shown. */
  double[] backlogTakenAtBuriedViolations(Timing timing) {
    long returnsMs = replay == null ? Long.MIN_VALUE : replay.toMs();
    double backlog = (double) Arrays.stream(backlogOf).sum();
    return timing.waits().stream()
        .filter(wait -> wait.kind() == Timing.Kind.LATE_VIOLATION && wait.opensBreach())
        .filter(wait -> wait.fromMs() == returnsMs)
        .mapToInt(wait -> Math.min(stepOf(returnsMs + (long) wait.ms()) + 1, backlogTaken.length()))
        .mapToDouble(steps -> (double) sum(backlogTaken, steps) / backlog)
        .sorted()
        .toArray();
  }

  private IntStream litSquads() {
    return IntStream.range(0, roster.squadCount())
        .filter(squad -> roster.members(squad).stream().allMatch(agent -> backlogOf[agent] == 0));
  }

  private long taken(int squad) {
    return sum(takenBySquad[squad], takenBySquad[squad].length());
  }

  private int stepOf(long atMs) {
    return (int) (Math.max(0, atMs - workload.liveFromMs()) / STEP_MS);
  }

  private static long sum(AtomicLongArray counts, int steps) {
    return IntStream.range(0, steps).mapToLong(counts::get).sum();
  }
}
