package jigsaw.core.change;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.locationtech.jts.geom.Geometry;

/** Finds the places that a change continues under another name, their own or their rule's. */
final class Renamings {
  private record Ground(String ruleType, Geometry shape) {}

  private record Stated(MissionItem item, RuleSpec rule, PlaceSpec place) {
    Ground ground() {
      return new Ground(rule.type(), place.shape());
    }

    /** Whether its rule shows that it is the other's under a new name. */
    boolean continues(Stated old) {
      List<String> permits = old.place.terms().permits().stream().map(Permit::name).toList();
      return rule.settings().equals(old.rule.settings())
          || place.terms().permits().stream().map(Permit::name).anyMatch(permits::contains);
    }
  }

  private Renamings() {}

  /**
   * By new place, the one on the same ground that the change drops. One of another rule must have
   * the same settings or a permit of the same name, and be the only one or have the same name.
   */
  static Map<MissionItem, MissionItem> between(List<RuleSpec> before, List<RuleSpec> after) {
    Map<MissionItem, Stated> was = placesIn(before);
    Map<MissionItem, Stated> is = placesIn(after);
    Map<Ground, List<Stated>> dropped = new HashMap<>();
    was.values().stream()
        .filter(old -> !is.containsKey(old.item))
        .forEach(old -> dropped.computeIfAbsent(old.ground(), _ -> new ArrayList<>()).add(old));
    is.keySet().removeAll(was.keySet());
    Map<MissionItem, MissionItem> former = new HashMap<>();
    for (Stated added : is.values()) {
      List<Stated> there = dropped.getOrDefault(added.ground(), List.of());
      there.stream()
          .filter(
              old ->
                  old.item.rule().equals(added.item.rule())
                      || (added.continues(old)
                          && (there.size() == 1 || old.item.name().equals(added.item.name()))))
          .findFirst()
          .ifPresent(old -> former.put(added.item, old.item));
    }
    return former;
  }

  private static Map<MissionItem, Stated> placesIn(List<RuleSpec> rules) {
    Map<MissionItem, Stated> places = new LinkedHashMap<>();
    for (RuleSpec rule : rules) {
      for (PlaceSpec place : rule.places()) {
        MissionItem item = MissionItem.ofPlace(rule.name(), place.name());
        places.put(item, new Stated(item, rule, place));
      }
    }
    return places;
  }
}
