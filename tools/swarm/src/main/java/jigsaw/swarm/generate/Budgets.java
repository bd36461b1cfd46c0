package jigsaw.swarm.generate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.Fleet;
import jigsaw.swarm.generate.fleet.PlannedAgent;
import jigsaw.swarm.generate.fleet.WorkArea;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.generate.fleet.Zone;

/**
 * Sets each zone's budget from the routine traffic that its routes bring, and then sizes the
 * planted emissions: an attack breaks the budget even if routine traffic is unusually low, and a
 * near miss keeps it even if that is unusually high.
 */
final class Budgets {
  private static final int WITHIN_S = (int) (Zone.WITHIN_MS / 1000);
  private static final double SIGMAS = 7;

  /** Routes are sampled once a second, so each crossing of a zone's edge is a little uncertain. */
  private static final double SAMPLING_SLACK_S = 5;

  private static final double ROUTINE_SHARE = 0.25;
  private static final double WIDE_ZONE_SHARE = 0.8;
  private static final long LEAST_UNDER = 10_000;
  private static final long USUAL_MAX_EMIT = 100_000;

  private final Workload workload;
  private final long startsMs;
  private final int seconds;
  private final long[] under;
  private final long[] shareOfTask;
  private final long hugeUnder;

  Budgets(Workload workload, long startsMs, Fleet fleet, List<Route> routes, List<Planted> tasks) {
    this.workload = workload;
    this.startsMs = startsMs;
    seconds = secondOf(workload.endsMs());
    under = new long[fleet.blockZones()];
    shareOfTask = new long[tasks.size()];
    int[][] presence = new int[under.length][];
    int[] shareCounts = new int[tasks.size()];
    for (WorkArea area : fleet.areas) {
      area.zones.forEach(zone -> presence[zone.index()] = new int[seconds]);
      for (PlannedAgent member : area.members) {
        sample(member, routes.get(member.index), presence);
        emissions(member).forEach(emit -> shareCounts[emit.task()]++);
      }
    }
    for (int zone = 0; zone < under.length; zone++) {
      long[] agentS = lookbacks(Arrays.stream(presence[zone]).asLongStream().toArray());
      under[zone] =
          roundUp(routine((double) Arrays.stream(agentS).max().orElse(0), 1) / ROUTINE_SHARE);
    }
    List<Integer> againstHuge = new ArrayList<>();
    for (int number = 0; number < tasks.size(); number++) {
      Planted task = tasks.get(number);
      if (task.rule() == Planter.BUDGET && task.place() == fleet.hugeZoneIndex()) {
        againstHuge.add(number);
      } else if (task.rule() == Planter.BUDGET) {
        shareOfTask[number] = share(task, shareCounts[number], presence[task.place()]);
      }
    }
    List<PlannedAgent> inside =
        fleet.members.stream().filter(member -> fleet.isInHugeZone(member.area)).toList();
    hugeUnder = underAround(inside);
    for (int number : againstHuge) {
      shareOfTask[number] =
          Math.ceilDiv(
              hugeUnder - leastTotal(inside, tasks.get(number).atMs()), shareCounts[number]);
    }
  }

  long hugeUnder() {
    return hugeUnder;
  }

  long under(Zone zone) {
    return under[zone.index()];
  }

  long amount(Assignment.Emit emit) {
    return shareOfTask[emit.task()];
  }

  /** The budget of a zone that holds these agents all the time. Tasks sized so far keep it. */
  long underAround(List<PlannedAgent> members) {
    long peak = Arrays.stream(plantedTotals(members)).max().orElse(0);
    return roundUp((peak + routine((double) members.size() * WITHIN_S, 1)) / WIDE_ZONE_SHARE);
  }

  /** A max_emit that the agent keeps to. */
  long maxEmit(PlannedAgent member) {
    double ticks = 2 + workload.eventsPerS() * Workload.WINDOW_MS / 1000;
    Map<Long, Long> planted =
        emissions(member)
            .collect(
                Collectors.groupingBy(
                    emit -> emit.timeMs() / Workload.WINDOW_MS,
                    Collectors.summingLong(this::amount)));
    long most = planted.values().stream().max(Long::compare).orElse(0L);
    return Math.max(USUAL_MAX_EMIT, roundUp(most + ticks * GeneratedLog.MAX_AMOUNT));
  }

  /** A lower bound on what these agents emit in the lookback that ends with this time's second. */
  private long leastTotal(List<PlannedAgent> members, long timeMs) {
    int activeS = Math.min(WITHIN_S, secondOf(timeMs) + 1 - secondOf(workload.liveFromMs()));
    return plantedTotals(members)[secondOf(timeMs)]
        + (long) routine((double) members.size() * activeS, -1);
  }

  private long[] plantedTotals(List<PlannedAgent> members) {
    long[] planted = new long[seconds];
    members.stream()
        .flatMap(Budgets::emissions)
        .forEach(emit -> planted[secondOf(emit.timeMs())] += amount(emit));
    return lookbacks(planted);
  }

  private long share(Planted task, int count, int[] presence) {
    int second = secondOf(task.atMs());
    long budget = under[task.place()];
    if (task.attack() || task.variant().equals(BudgetTasks.TOO_SLOW)) {
      return Math.ceilDiv(budget - (long) routine(agentSeconds(presence, second), -1), count);
    }
    int most =
        IntStream.range(second, Math.min(seconds, second + WITHIN_S + 1))
            .map(later -> agentSeconds(presence, later))
            .max()
            .orElse(0);
    return (budget - 1 - (long) Math.ceil(routine(most, 1))) / count;
  }

  /** An upper (side 1) or lower (side -1) bound on what routine work emits in this time. */
  private double routine(double agentSeconds, int side) {
    double ticks =
        workload.eventsPerS()
            * Math.max(0, agentSeconds * (1 + 0.01 * side) + SAMPLING_SLACK_S * side);
    double most = GeneratedLog.MAX_AMOUNT;
    double mean = GeneratedLog.EMIT_SHARE * (most + 1) / 2;
    double variance = GeneratedLog.EMIT_SHARE * (most + 1) * (2 * most + 1) / 6 - mean * mean;
    return Math.max(0, ticks * mean + side * (SIGMAS * Math.sqrt(ticks * variance) + 4 * most));
  }

  private void sample(PlannedAgent member, Route route, int[][] presence) {
    Route.Follower at = route.follow();
    for (int second = secondOf(member.activeFromMs); second < seconds; second++) {
      at.moveTo(startsMs + second * 1000L + 500);
      for (Zone zone : member.area.zones) {
        if (zone.holds(at.x, at.y)) {
          presence[zone.index()][second]++;
        }
      }
    }
  }

  private int secondOf(long timeMs) {
    return (int) ((timeMs - startsMs) / 1000);
  }

  private static int agentSeconds(int[] presence, int lastSecond) {
    return Arrays.stream(presence, Math.max(0, lastSecond + 1 - WITHIN_S), lastSecond + 1).sum();
  }

  /** For each second, the sum over the lookback that ends with it. */
  private static long[] lookbacks(long[] perSecond) {
    long[] sums = new long[perSecond.length];
    long sum = 0;
    for (int second = 0; second < sums.length; second++) {
      sum += perSecond[second] - (second < WITHIN_S ? 0 : perSecond[second - WITHIN_S]);
      sums[second] = sum;
    }
    return sums;
  }

  private static Stream<Assignment.Emit> emissions(PlannedAgent member) {
    return member.assignments.values().stream()
        .flatMap(assignment -> assignment.pieces().stream())
        .filter(Assignment.Emit.class::isInstance)
        .map(Assignment.Emit.class::cast);
  }

  private static long roundUp(double amount) {
    return (long) Math.ceil(amount / LEAST_UNDER) * LEAST_UNDER;
  }
}
