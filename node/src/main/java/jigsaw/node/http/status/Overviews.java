package jigsaw.node.http.status;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import jigsaw.node.http.duties.TwinFinder;
import jigsaw.node.http.orders.MirrorEndpoints;
import jigsaw.node.http.request.NodeServices;
import jigsaw.node.http.request.ReaderScope;
import jigsaw.node.http.request.Viewpoint;
import jigsaw.operator.explain.LatestWindow;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.IncidentTracker;
import jigsaw.operator.status.Overview;
import jigsaw.operator.status.Regions;
import jigsaw.regions.merge.MergedStatus;
import jigsaw.regions.merge.RepeatedBreaches;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.shard.answer.MissionStatus;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Asks the shards for the state now. Requests that come together share one answer. */
public final class Overviews {
  private record Asked(ReaderScope.Outlook outlook, boolean withCounts) {}

  private final NodeServices services;
  private final LongSupplier clockMs;
  private final IncidentTracker tracker;
  private final Map<Asked, Batched<Overview>> batched = new ConcurrentHashMap<>();

  public Overviews(NodeServices services, IncidentTracker tracker) {
    this.services = services;
    this.clockMs = services.clusterTimeMs();
    this.tracker = tracker;
  }

  /** Only the counts since the mission's start need its history to be read. */
  CompletableFuture<Overview> of(Viewpoint view, boolean withCounts) {
    return view.away()
        ? CompletableFuture.completedFuture(gather(view, withCounts))
        : batched
            .computeIfAbsent(
                new Asked(view.outlook(), withCounts),
                _ -> new Batched<>(() -> gather(view, withCounts)))
            .get();
  }

  /** On a regional cluster it also has what {@link MergedStatus} needs. */
  ObjectNode describe(Viewpoint view, Overview now) {
    ObjectNode document = now.describe(view.rosterRegion());
    view.outlook().named().stream().findFirst().ifPresent(named -> document.put("region", named));
    KnownSlice slice = view.slice();
    if (slice.mission().homes().isSlice()) {
      if (!view.away()) {
        MirrorEndpoints.describe(services, document.withObjectProperty("about"));
        // The region's row says whether its own operators have work, whichever node is asked.
        List<Incident> withheld =
            view.isAnotherSide()
                ? tracker.pending().stream().filter(view::withholds).toList()
                : List.of();
        if (!withheld.isEmpty()) {
          document
              .withObjectProperty("about")
              .put("all_clear", false)
              .put(
                  "ended_unacknowledged",
                  document.path("ended_unacknowledged").asLong(0)
                      + withheld.stream().filter(one -> one.resolvedMs() != 0).count());
        }
      }
      ArrayNode rows = document.putArray(MergedStatus.BROKEN);
      for (MissionStatus.Broken one : now.status().broken()) {
        rows.addObject()
            .put("rule", slice.names().rule(one.rule()))
            .put("place", slice.names().place(one.rule(), one.place()))
            .put("owner", slice.mission().homeOfPlace(one.rule(), one.place()))
            .put("windows", one.windows())
            .put("ended", one.ended())
            .put("now", one.now());
      }
      RepeatedBreaches.addTo(document, slice.mission(), now.status());
      TwinFinder.addBorrowed(
          document,
          slice,
          Objects.requireNonNullElse(now.pending(), List.of()),
          tracker.acknowledgements(),
          _ -> true);
    }
    return document;
  }

  private Overview gather(Viewpoint view, boolean withCounts) {
    MissionStatus status =
        (withCounts ? view.queries().status(view) : view.queries().present(view)).join();
    // The mission may have changed meanwhile, and the later one can name all that the earlier can.
    KnownSlice slice = view.slice();
    LatestWindow moment =
        new LatestWindow(slice.mission(), clockMs.getAsLong(), status.latest().endMs());
    List<MissionStatus.Shard> available =
        status.shards().stream().filter(MissionStatus.Shard::available).toList();
    boolean current =
        !view.away()
            && (tracker.isCurrent()
                || (tracker.isCaughtUp()
                    && !available.isEmpty()
                    && available.stream().allMatch(shard -> tracker.hears(shard.shard()))));
    return new Overview(
        moment,
        slice.get(Regions.class, Regions::new),
        status,
        current ? tracker.pending().stream().filter(view::lists).toList() : null,
        view.away()
            ? List.of()
            : tracker.toDo().stream().filter(one -> view.lists(one.incident())).toList());
  }
}
