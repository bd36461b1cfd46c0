package jigsaw.server.http;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jigsaw.mission.query.MissionQueries;
import jigsaw.mission.query.MissionStatus;
import jigsaw.mission.query.Rollup;
import jigsaw.mission.query.VerdictScan;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentDesk;
import jigsaw.operator.status.Moment;
import jigsaw.operator.status.Overview;
import jigsaw.operator.status.Regions;

/** Asks the shards for the state now. Requests that come together share one answer. */
final class Overviews {
  private final NodeServices services;
  private final IncidentDesk desk;
  private final Supplier<Regions> regions;
  private final Batched<Whole> batched = new Batched<>(this::gather);

  /** The state now, and the mission so far. */
  record Whole(Overview now, MissionStatus soFar) {}

  Overviews(NodeServices services, IncidentDesk desk) {
    this.services = services;
    this.desk = desk;
    regions = Derived.ofMission(services.administration()::current, Regions::new);
  }

  CompletableFuture<Whole> get() {
    return batched.get();
  }

  private Whole gather() {
    MissionQueries queries = services.queries();
    Moment moment =
        Moment.of(services.administration().current().mission(), services.clock().nowMs());
    CompletableFuture<MissionStatus> status = queries.status();
    CompletableFuture<List<Rollup>> limits =
        queries.rollups(Rollup.Level.AGENT, moment.selection());
    VerdictScan scan = queries.verdicts(moment.selection());
    List<VerdictScan.Page> pages = new ArrayList<>();
    do {
      pages.add(scan.next().join());
    } while (!pages.getLast().last());
    MissionStatus soFar = status.join();
    List<Rollup> agents = limits.join();
    List<Incident> open = desk.isCurrent() ? desk.open() : null;
    // The mission may have changed meanwhile, and the later one can name all that the earlier can.
    Moment named =
        new Moment(services.administration().current().mission(), moment.nowMs(), moment.toMs());
    return new Whole(
        new Overview(named, regions.get(), pages, agents, soFar.blockers(), open), soFar);
  }
}
