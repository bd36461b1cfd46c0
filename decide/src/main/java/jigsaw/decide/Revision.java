package jigsaw.decide;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jigsaw.core.change.Stale;
import jigsaw.core.change.Staleness;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.StandDowns;
import jigsaw.core.verdict.Missing;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.coverage.WindowProgress;
import jigsaw.decide.settle.PlaceDecider;
import jigsaw.decide.settle.PlaceDeciders;

/**
 * Takes back from a shard's state what a change of the mission has made {@link Stale}. No record
 * that has been given changes here. Facts in the archive meet the same {@link LaterOrders} when
 * they are read back.
 */
final class Revision {
  private final Mission before;
  private final Mission mission;
  private final LaterOrders laterOrders;
  private final WindowProgress now;
  private final FleetCoverage coverage;
  private final PlaceDeciders places;
  private final LimitsDecider limits;
  private final List<Stale.KeyStolen> thefts = new ArrayList<>();
  private boolean endsServices;
  private boolean withdrawsFacts;

  /** All the parts must already follow the later version, which is the later orders'. */
  Revision(
      Mission before,
      LaterOrders laterOrders,
      WindowProgress now,
      FleetCoverage coverage,
      PlaceDeciders places,
      LimitsDecider limits) {
    this.before = before;
    this.mission = laterOrders.mission();
    this.laterOrders = laterOrders;
    this.now = now;
    this.coverage = coverage;
    this.places = places;
    this.limits = limits;
  }

  /** Each place is visited once, however many orders there were. */
  void carryOut() {
    Staleness.between(before, mission).forEach(this::note);
    // A squad may have tied an event to a place by a version that no longer holds for its time.
    withdrawsFacts |= laterOrders.outdatedFromMs(before.changeNumber()) != Mission.NO_END;
    for (PlaceDecider place : places.all()) {
      if (endsServices) {
        place.endServices(now);
      }
      if (withdrawsFacts) {
        place.withdraw(laterOrders, before.changeNumber(), now);
      }
    }
    thefts.stream()
        .filter(theft -> !isReplacedUnsealed(theft.agent()))
        .forEach(theft -> questionClearsOf(theft.agent(), theft.fromMs()));
    coverage.noteNews();
  }

  private void note(Stale stale) {
    switch (stale) {
      case Stale.ServiceEnded _, Stale.ServingPeriodsChanged _ -> endsServices = true;
      case Stale.KeyStolen theft -> {
        coverage.revoke(theft.agent(), theft.fromMs());
        coverage.endStolenOff(theft.agent());
        thefts.add(theft);
        withdrawsFacts = true;
      }
      case Stale.AgentJoined(int agent, long fromMs) -> limits.backdate(agent, fromMs, now.ended());
      case Stale.LimitsChanged(int agent, long fromMs) -> {
        RosterHistory rows = mission.rosterHistory(agent);
        AgentSpec was = rows.at(fromMs - 1);
        if (Stream.of(rows.at(fromMs), rows.latest())
            .anyMatch(is -> !is.squad().equals(was.squad()) || !is.region().equals(was.region()))) {
          limits.backdate(agent, fromMs, now.ended());
        }
      }
      // These apply only to windows that a fence has kept undecided.
      case Stale.PlaceAdded _, Stale.PlaceEnded _, Stale.EndMoved _ -> {}
    }
  }

  /**
   * Whether a later log has taken its name, and nobody has sealed it since it owed markers. Every
   * shard hears the seals of a log that is lost.
   */
  private boolean isReplacedUnsealed(int log) {
    long sealedMs = Math.max(coverage.sealed(log).revokedThroughMs(), mission.joinsMs(log));
    return sealedMs == mission.trustedUntilMs(log) && mission.isReplaced(log);
  }

  /** A thief may have signed any position, so only the roster's bounds where the agent has been. */
  private void questionClearsOf(int agent, long fromMs) {
    places.voidClosures(agent, fromMs);
    StandDowns standDowns = mission.service(agent).standDowns();
    Fix start =
        standDowns.changeFrom(fromMs)
            ? null
            : standDowns.anchorAt(fromMs, mission.startingFix(agent));
    for (int rule = 0; rule < mission.rules().size() && fromMs < now.nowMs(); rule++) {
      Doubt doubt =
          new Doubt(
              rule,
              agent,
              0,
              Missing.Cause.REVOKED_KEY,
              fromMs,
              now.nowMs(),
              start,
              List.of(),
              Doubt.ANY_PLACE,
              true,
              new DoubtTerms.Lasting());
      places.accept(List.of(doubt));
    }
  }
}
