package jigsaw.regions.orders;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.bytes.Sha256;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.schema.orders.ShareRehearsal;
import jigsaw.schema.orders.TurnedPlace;
import org.locationtech.jts.io.WKBWriter;

/**
 * A renamed place permits for its lookback what was permitted under its former name. Only its home
 * knows that, so one with permits cannot be renamed into another region.
 */
final class MovedPlaces {
  private MovedPlaces() {}

  /** The region's places in one version of its slice, whose names the other lacks. */
  static List<TurnedPlace> onlyIn(Mission slice, Mission other) {
    Set<MissionItem> kept =
        StatedMission.latest(other).rules().stream()
            .flatMap(
                rule ->
                    rule.places().stream().map(one -> MissionItem.ofPlace(rule.name(), one.name())))
            .collect(Collectors.toSet());
    List<TurnedPlace> turned = new ArrayList<>();
    for (RuleSpec rule : StatedMission.latest(slice).rules()) {
      for (PlaceSpec place : rule.places()) {
        MissionItem name = MissionItem.ofPlace(rule.name(), place.name());
        if (!kept.contains(name)) {
          turned.add(
              TurnedPlace.newBuilder()
                  .setName(name + " in " + slice.homes().own())
                  .setGround(groundOf(rule, place))
                  .setHasPermits(!place.terms().permits().isEmpty())
                  .build());
        }
      }
    }
    return turned;
  }

  private static long groundOf(RuleSpec rule, PlaceSpec place) {
    byte[] ground =
        new ByteWriter().text(rule.type()).blob(new WKBWriter().write(place.shape())).toBytes();
    return new ByteReader(Sha256.newDigest().digest(ground)).int64();
  }

  static void refuseAmong(Collection<ShareRehearsal> all) {
    Map<Long, TurnedPlace> permitted = new HashMap<>();
    all.stream()
        .flatMap(share -> share.getDroppedList().stream())
        .filter(TurnedPlace::getHasPermits)
        .forEach(place -> permitted.put(place.getGround(), place));
    for (ShareRehearsal share : all) {
      Set<Long> own =
          share.getDroppedList().stream().map(TurnedPlace::getGround).collect(Collectors.toSet());
      for (TurnedPlace added : share.getAddedList()) {
        TurnedPlace former = permitted.get(added.getGround());
        if (former != null && !own.contains(added.getGround())) {
          throw new RefusedChangeException(
              ("%s takes the ground of %s, whose permits cannot move. Give it the same region; or, to"
                      + " drop what was permitted, remove the one before you add the other")
                  .formatted(added.getName(), former.getName()));
        }
      }
    }
  }
}
