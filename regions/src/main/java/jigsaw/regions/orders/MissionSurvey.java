package jigsaw.regions.orders;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.StoredItems;
import jigsaw.control.orders.Plans;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.MissionPatch;
import jigsaw.core.change.StatedMission;
import jigsaw.core.region.RosterPositions;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;
import jigsaw.schema.orders.StoredPatch;
import jigsaw.schema.orders.SurveyAnswer;

/**
 * Before an order is passed on, each region says what it knows of the items that the order names.
 */
public final class MissionSurvey {
  private MissionSurvey() {}

  public static StoredPatch write(MissionPatch patch) {
    return StoredPatch.newBuilder()
        .addAllItems(StoredItems.write(patch.items()))
        .setValues(ByteString.copyFrom(MissionCodec.encode(patch.values())))
        .build();
  }

  static MissionPatch read(StoredPatch stored) {
    return new MissionPatch(
        StoredItems.read(stored.getItemsList()),
        MissionCodec.decode(stored.getValues().toByteArray()));
  }

  public static SurveyAnswer answer(Configuration configuration, StoredPatch question) {
    MissionPatch patch = read(question);
    Mission slice = Plans.eventual(configuration);
    Map<MissionItem, String> homes = homesIn(configuration.mission());
    homes.putAll(homesIn(slice));
    MissionItems held = termsOf(StatedMission.latest(configuration.mission()));
    MissionItems stated = termsOf(patch.values());
    SurveyAnswer.Builder answer = SurveyAnswer.newBuilder();
    for (int index = 0; index < patch.items().size(); index++) {
      MissionItem item = patch.items().get(index);
      if (homes.containsKey(item)) {
        answer.putHomes(index, homes.get(item));
      } else if (held.items().contains(item) && held.digest(item).equals(stated.digest(item))) {
        answer.addAlike(index);
      } else if (held.items().contains(item)) {
        answer.addUnlike(index);
      }
    }
    Set<String> squads =
        patch.values().agents().stream()
            .map(row -> Unicode.composed(row.squad()))
            .collect(Collectors.toSet());
    for (int agent = 0; agent < slice.agents().size(); agent++) {
      if (squads.remove(Unicode.composed(slice.homeSquad(agent)))) {
        answer.putHomesOfSquads(Unicode.composed(slice.homeSquad(agent)), slice.homeOfAgent(agent));
      }
    }
    Mission now = configuration.mission();
    return answer
        .setNearest(
            ByteString.copyFrom(
                MissionCodec.encode(nearestToNewPlaces(slice, patch.values(), homes.keySet()))))
        .setOwnChanges(now.changeNumber() - now.homes().copies().size())
        .build();
  }

  /** A retired agent keeps its name and its home. A place that has ended gives both up. */
  private static Map<MissionItem, String> homesIn(Mission slice) {
    Map<MissionItem, String> homes = new HashMap<>();
    for (int agent = 0; agent < slice.agents().size(); agent++) {
      homes.put(MissionItem.ofAgent(slice.agents().get(agent).name()), slice.homeOfAgent(agent));
    }
    for (RuleSpec rule : slice.rules()) {
      rule.places().stream()
          .filter(place -> place.span().open())
          .forEach(
              place ->
                  homes.put(
                      MissionItem.ofPlace(rule.name(), place.name()), slice.homes().homeOf(place)));
    }
    return homes;
  }

  private static MissionItems termsOf(Mission stated) {
    return MissionItems.of(MissionParts.only(stated, _ -> false, (_, _) -> false));
  }

  private static Mission nearestToNewPlaces(Mission slice, Mission values, Set<MissionItem> known) {
    RosterPositions positions = new RosterPositions(slice.agents());
    BitSet rows = new BitSet();
    for (RuleSpec rule : values.rules()) {
      rule.places().stream()
          .filter(
              place ->
                  place.region().isEmpty()
                      && !known.contains(MissionItem.ofPlace(rule.name(), place.name())))
          .forEach(place -> positions.rowNearest(place.shape()).ifPresent(rows::set));
    }
    return MissionParts.only(slice, rows::get, (_, _) -> false);
  }
}
