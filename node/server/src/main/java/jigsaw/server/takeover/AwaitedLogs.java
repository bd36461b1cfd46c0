package jigsaw.server.takeover;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.mission.control.Configuration;
import jigsaw.server.mirror.Partners;
import jigsaw.squad.SquadTier;

/**
 * Tells whether a log may lack events that an earlier epoch of the region acknowledged. Only the
 * agent knows where its log ended, so that holds until it has sealed a window since the take-over.
 * Any thread may call it.
 */
record AwaitedLogs(Supplier<Configuration> current, SquadTier squads) {
  /** An agent signs its last marker again, and may have had later events acknowledged than that. */
  private static final int MARKERS_BEYOND = 2;

  /** Whether no such event, up to that number and stamped before that time, is lacking here. */
  CompletableFuture<Boolean> holdsAll(int agent, long fromSeq, long toSeq, long toMs) {
    Configuration known = current.get();
    Mission mission = known.mission();
    ServicePeriod service = mission.service(agent);
    long epochMs = Partners.own(known).epoch();
    long endMs = Math.min(toMs, Math.min(mission.endsMs(), service.leavesMs()));
    if (service.lost() || Math.min(epochMs, endMs) <= mission.joinsMs(agent)) {
      return CompletableFuture.completedFuture(true);
    }
    long lastWindow = mission.windowOf(endMs - 1);
    return markerFrom(agent, Math.min(lastWindow, mission.windowOf(epochMs)))
        .thenCompose(
            first ->
                markerFrom(
                        agent,
                        first
                            .map(one -> Math.min(lastWindow, one.window() + MARKERS_BEYOND))
                            .orElse(lastWindow))
                    .thenCombine(
                        squads.durableEvents(agent),
                        (beyond, durable) -> {
                          long owedSeq =
                              beyond
                                  .map(Marker::lastSeq)
                                  .or(
                                      () ->
                                          first.map(one -> Math.max(one.lastSeq(), durable.max())))
                                  .orElse(toSeq);
                          return durable.nextAbsent(fromSeq) > Math.min(owedSeq, toSeq);
                        }));
  }

  private CompletableFuture<Optional<Marker>> markerFrom(int agent, long window) {
    return squads.markers(agent, window).thenApply(page -> page.stream().findFirst());
  }
}
