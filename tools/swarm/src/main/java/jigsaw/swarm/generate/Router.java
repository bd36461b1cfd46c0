package jigsaw.swarm.generate;

import java.util.List;
import java.util.SplittableRandom;
import jigsaw.swarm.generate.fleet.Assignment;
import jigsaw.swarm.generate.fleet.Cell;
import jigsaw.swarm.generate.fleet.PlannedAgent;
import jigsaw.swarm.generate.fleet.Site;
import jigsaw.swarm.generate.fleet.Stop;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.generate.fleet.Zipf;
import org.jspecify.annotations.Nullable;

/** Plans one agent's route: its assignments on time, and routine work in between. */
final class Router {
  private static final int TRIES = 4;
  private static final double CELL_SHARE = 0.4;
  private static final double SHORT_HOP_M = 150;

  /** Further than the noise of a fix, so that an agent is inside a cell exactly when planned. */
  private static final double THRESHOLD_M = 2;

  private final PlannedAgent member;
  private final double thresholdM;
  private final SplittableRandom random;
  private final Route route = new Route();
  private Stop at;
  private long nowMs;

  private Router(PlannedAgent member, double thresholdM) {
    this.thresholdM = thresholdM;
    this.member = member;
    random = new SplittableRandom(member.seed);
    nowMs = member.activeFromMs;
    at = start();
    route.add(nowMs, at.x(), at.y());
  }

  /** In the field, paths have no step at a cell's edge, and fixes flicker there. */
  static Route plan(PlannedAgent member, Workload workload) {
    Router router = new Router(member, workload.preset().hasFieldFaults() ? 0 : THRESHOLD_M);
    member.assignments.values().forEach(router::run);
    while (router.nowMs < workload.endsMs()) {
      router.tryRoutine(null, false);
    }
    return router.route;
  }

  private Stop start() {
    if (member.assignments.isEmpty()) {
      // Some start at a cell's gate, or the first minute would see few visits by ground robots.
      boolean atCell = !member.regularOf.isEmpty() && random.nextDouble() < CELL_SHARE;
      return atCell ? member.regularOf.getFirst().gate() : Stop.random(random);
    }
    Assignment first = member.assignments.firstEntry().getValue();
    for (int i = 0; i < TRIES; i++) {
      Stop stop =
          i == 0 ? Stop.random(random) : first.stop().near(SHORT_HOP_M * (TRIES - i), random);
      if (isInTime(stop, nowMs, first)) {
        return stop;
      }
    }
    return first.stop();
  }

  private void run(Assignment assignment) {
    int failures = 0;
    while (failures < TRIES) {
      failures = tryRoutine(assignment, failures >= TRIES / 2) ? 0 : failures + 1;
    }
    travel(assignment.stop(), assignment.startMs());
    if (assignment.isVisit()) {
      visit(assignment);
    } else {
      stayUntil(assignment.endMs());
    }
  }

  /** Works at a site or in a cell, unless that would make it late or intrude on a planted task. */
  private boolean tryRoutine(@Nullable Assignment next, boolean nearby) {
    List<Site> sites = member.area.sites;
    Cell cell =
        nearby || member.regularOf.isEmpty() || random.nextDouble() >= CELL_SHARE
            ? null
            : member.regularOf.get(random.nextInt(member.regularOf.size()));
    Stop stop =
        cell != null
            ? cell.gate()
            : (nearby ? at : sites.get(Zipf.rank(sites.size(), random)).stop)
                .near(nearby ? SHORT_HOP_M : 40, random);
    long arriveMs =
        nowMs + (long) Math.ceil(member.travelMs(at.wayM(stop)) * random.nextDouble(1, 1.5));
    long workMs = random.nextLong(3000, 25_000);
    long enterMs = arriveMs + member.travelMs(Cell.SETBACK_M);
    Assignment visit =
        cell == null ? null : Assignment.visit(member, cell, enterMs, enterMs + workMs);
    long leaveMs = visit == null ? arriveMs + workMs : visit.endMs();
    if ((next != null && !isInTime(stop, leaveMs, next))
        || (cell != null && !cell.bookings().isFree(arriveMs, leaveMs))) {
      return false;
    }
    travel(stop, arriveMs);
    if (visit != null) {
      visit(visit);
    } else {
      stayUntil(leaveMs);
    }
    return true;
  }

  private boolean isInTime(Stop from, long leaveMs, Assignment assignment) {
    return leaveMs + member.travelMs(from.wayM(assignment.stop())) <= assignment.startMs();
  }

  private void travel(Stop to, long arriveMs) {
    double wayM = at.wayM(to);
    if (wayM > 0) {
      double msPerM = (arriveMs - nowMs) / wayM;
      double turn = at.turnTowards(to);
      route.add(nowMs + (long) (msPerM * Math.abs(at.x() - turn)), turn, at.y());
      route.add(nowMs + (long) (msPerM * (wayM - Math.abs(to.x() - turn))), turn, to.y());
    }
    at = to;
    stayUntil(arriveMs);
  }

  private void visit(Assignment visit) {
    long enterMs = visit.pieces().getFirst().timeMs();
    long leaveMs = visit.pieces().getLast().timeMs();
    double edge = at.y() + Cell.SETBACK_M;
    double depthM = Math.min(Cell.SIDE_M / 4, member.maxSpeedMps() * (leaveMs - enterMs) / 4000);
    route.add(enterMs - 1, at.x(), edge - thresholdM);
    route.add(enterMs, at.x(), edge + thresholdM);
    route.add((enterMs + leaveMs) / 2, at.x(), edge + thresholdM + depthM);
    route.add(leaveMs - 1, at.x(), edge + thresholdM);
    route.add(leaveMs, at.x(), edge - thresholdM);
    route.visits.add(visit);
    stayUntil(visit.endMs());
  }

  private void stayUntil(long timeMs) {
    nowMs = timeMs;
    route.add(nowMs, at.x(), at.y());
  }
}
