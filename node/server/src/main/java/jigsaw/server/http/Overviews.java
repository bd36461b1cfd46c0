package jigsaw.server.http;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jigsaw.core.spec.Mission;
import jigsaw.mission.query.MissionStatus;
import jigsaw.operator.incident.IncidentTracker;
import jigsaw.operator.status.LatestWindow;
import jigsaw.operator.status.Overview;
import jigsaw.operator.status.Regions;

/** Asks the shards for the state now. Requests that come together share one answer. */
final class Overviews {
  private final NodeServices services;
  private final IncidentTracker tracker;
  private final Supplier<Regions> regions;
  private final Batched<Overview> batched = new Batched<>(this::gather);

  Overviews(NodeServices services, IncidentTracker tracker) {
    this.services = services;
    this.tracker = tracker;
    regions = Derived.ofMission(services.administration()::current, Regions::new);
  }

  CompletableFuture<Overview> get() {
    return batched.get();
  }

  private Overview gather() {
    MissionStatus status = services.queries().status().join();
    // The mission may have changed meanwhile, and the later one can name all that the earlier can.
    Mission mission = services.administration().current().mission();
    LatestWindow moment =
        new LatestWindow(mission, services.clock().nowMs(), status.latest().endMs());
    return new Overview(
        moment, regions.get(), status, tracker.isCurrent() ? tracker.pending() : null);
  }
}
