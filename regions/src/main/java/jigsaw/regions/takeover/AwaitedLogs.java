package jigsaw.regions.takeover;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import jigsaw.api.configuration.Configuration;
import jigsaw.control.placement.Restores;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.evidence.SquadTier;
import jigsaw.regions.mirror.Partners;

/**
 * Tells whether a log may lack events that were acknowledged before a restore, a take-over or the
 * loss of two disks. Only the agent knows where its log ended, so that holds until it has sealed a
 * window since. Any thread may call it.
 *
 * @param shardsLostMs when shards last lost history, which may have cost the control group nothing
 */
public record AwaitedLogs(
    Supplier<Configuration> current, LongSupplier shardsLostMs, SquadTier squads) {
  /** An agent signs its last marker again, and may have had later events acknowledged than that. */
  private static final int MARKERS_BEYOND = 2;

  /** Whether such an event may be lacking. */
  public enum State {
    WHOLE,
    /** Only the agent can say that none is. */
    AWAITED,
    /** This replica cannot tell now, and another may. */
    UNSURE
  }

  /** That of the events among those numbers which are stamped in that period. */
  public CompletableFuture<State> stateOf(
      int agent, long fromSeq, long toSeq, long fromMs, long toMs) {
    return squads
        .lostMs(agent, fromSeq, toSeq)
        .thenCompose(
            lostMs ->
                lostMs.isEmpty()
                    ? CompletableFuture.completedFuture(State.UNSURE)
                    : holdsAll(agent, fromSeq, toSeq, fromMs, toMs, lostMs.getAsLong())
                        .thenApply(whole -> whole ? State.WHOLE : State.AWAITED));
  }

  private CompletableFuture<Boolean> holdsAll(
      int agent, long fromSeq, long toSeq, long fromMs, long toMs, long copiesLostMs) {
    Configuration known = current.get();
    Mission mission = known.mission();
    ServicePeriod service = mission.service(agent);
    long lossMs = lastLossMs(known, fromMs, copiesLostMs);
    long endMs = Math.min(toMs, Math.min(mission.endsMs(), service.leavesMs()));
    if (service.lost() || Math.min(lossMs, endMs) <= mission.joinsMs(agent)) {
      return CompletableFuture.completedFuture(true);
    }
    long lastWindow = mission.windowOf(endMs - 1);
    return markerFrom(agent, Math.min(lastWindow, mission.windowOf(lossMs)))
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

  /**
   * When events that are stamped from that time on were last lost, or 0. Nodes that were restored
   * or emptied took none after that, but an epoch that was taken over may have run on.
   */
  private long lastLossMs(Configuration known, long fromMs, long copiesLostMs) {
    long restoredMs =
        Math.max(Restores.lastBeganMs(known), Math.max(shardsLostMs.getAsLong(), copiesLostMs));
    return Math.max(
        known.regionMap().isRegional() ? Partners.own(known).epoch() : 0,
        fromMs < restoredMs + MARKERS_BEYOND * known.mission().windowMs() ? restoredMs : 0);
  }

  private CompletableFuture<Optional<Marker>> markerFrom(int agent, long window) {
    return squads.markers(agent, window).thenApply(page -> page.stream().findFirst());
  }
}
