package jigsaw.control;

import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.control.admin.Administration;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionApplication;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.Plans;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.text.Unicode;

/**
 * Adds a permit to one place, beside those that it has. A confined admin cannot restate the place
 * instead, since they do not see which of other regions' agents hold its permits.
 *
 * @param fromMs the order's time, or {@link MissionChanges#SOON}
 */
public record PermitGrant(String rule, String place, Permit permit, long fromMs)
    implements Administration.Change {
  @Override
  public Outcome applyTo(Configuration current, long nowMs) {
    if (!FormatChange.NAMED_PERMIT_GRANTS.isInUse()) {
      throw new RefusedChangeException(
          "an order can name the permit that it adds only after 'jigsaw cluster finalize'");
    }
    return MissionChanges.refusing(this::carryOut).applyTo(current, nowMs);
  }

  private Outcome carryOut(Configuration current, long nowMs) {
    long edgeMs = current.mission().edgeFrom(MissionChanges.at(fromMs, current.mission(), nowMs));
    Outcome then = Plans.takeInThrough(current, edgeMs);
    Mission held = StatedMission.latest(then.next().mission());
    Mission stated =
        held.withRules(
            held.rules().stream()
                .map(one -> Unicode.same(one.name(), rule) ? one.withEachPlace(this::grantAt) : one)
                .toList());
    if (stated.rules().stream()
        .filter(one -> Unicode.same(one.name(), rule))
        .flatMap(one -> one.places().stream())
        .noneMatch(one -> Unicode.same(one.name(), place))) {
      throw new RefusedChangeException(
          "these nodes are the home of no place '%s' of the rule '%s'".formatted(place, rule));
    }
    return MissionApplication.restating(held, stated, fromMs, current, edgeMs, then, nowMs);
  }

  private PlaceSpec grantAt(PlaceSpec one) {
    return Unicode.same(one.name(), place)
        ? one.withPermits(Stream.concat(one.terms().permits().stream(), Stream.of(permit)).toList())
        : one;
  }
}
