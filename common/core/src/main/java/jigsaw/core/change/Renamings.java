package jigsaw.core.change;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.locationtech.jts.geom.Geometry;

/** Finds the places that a change continues under another name, their own or their rule's. */
final class Renamings {
  private record Ground(String ruleType, Geometry shape) {}

  private Renamings() {}

  /**
   * By new place, the one on the same ground that the change drops, if that shares its name or its
   * rule, or is the only one.
   */
  static Map<MissionItem, MissionItem> between(List<RuleSpec> before, List<RuleSpec> after) {
    Map<MissionItem, Ground> was = groundsIn(before);
    Map<MissionItem, Ground> is = groundsIn(after);
    Map<Ground, List<MissionItem>> dropped = new HashMap<>();
    was.keySet().stream()
        .filter(old -> !is.containsKey(old))
        .forEach(old -> dropped.computeIfAbsent(was.get(old), _ -> new ArrayList<>()).add(old));
    is.keySet().removeAll(was.keySet());
    Map<MissionItem, MissionItem> former = new HashMap<>();
    is.forEach(
        (added, ground) -> {
          List<MissionItem> there = dropped.getOrDefault(ground, List.of());
          there.stream()
              .filter(
                  old ->
                      there.size() == 1
                          || old.name().equals(added.name())
                          || old.rule().equals(added.rule()))
              .findFirst()
              .ifPresent(old -> former.put(added, old));
        });
    return former;
  }

  private static Map<MissionItem, Ground> groundsIn(List<RuleSpec> rules) {
    Map<MissionItem, Ground> grounds = new LinkedHashMap<>();
    for (RuleSpec rule : rules) {
      for (PlaceSpec place : rule.places()) {
        grounds.put(
            MissionItem.ofPlace(rule.name(), place.name()), new Ground(rule.type(), place.shape()));
      }
    }
    return grounds;
  }
}
