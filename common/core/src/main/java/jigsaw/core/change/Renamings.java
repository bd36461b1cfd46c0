package jigsaw.core.change;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Settings;
import org.locationtech.jts.geom.Geometry;

/** Finds the places that a change continues under another name, their own or their rule's. */
final class Renamings {
  private record Ground(String ruleType, Geometry shape) {}

  private Renamings() {}

  /**
   * By new place, the one on the same ground that the change drops, if that is of the same rule or
   * of one with the same settings. Among several of the latter it must have the same name.
   */
  static Map<MissionItem, MissionItem> between(List<RuleSpec> before, List<RuleSpec> after) {
    Map<MissionItem, Ground> was = groundsIn(before);
    Map<MissionItem, Ground> is = groundsIn(after);
    Map<Ground, List<MissionItem>> dropped = new HashMap<>();
    was.keySet().stream()
        .filter(old -> !is.containsKey(old))
        .forEach(old -> dropped.computeIfAbsent(was.get(old), _ -> new ArrayList<>()).add(old));
    is.keySet().removeAll(was.keySet());
    Map<String, Settings> had = settingsIn(before);
    Map<String, Settings> has = settingsIn(after);
    Map<MissionItem, MissionItem> former = new HashMap<>();
    is.forEach(
        (added, ground) -> {
          List<MissionItem> there = dropped.getOrDefault(ground, List.of());
          there.stream()
              .filter(
                  old ->
                      old.rule().equals(added.rule())
                          || (Objects.equals(had.get(old.rule()), has.get(added.rule()))
                              && (there.size() == 1 || old.name().equals(added.name()))))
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

  private static Map<String, Settings> settingsIn(List<RuleSpec> rules) {
    Map<String, Settings> settings = new HashMap<>();
    rules.forEach(rule -> settings.put(MissionItem.ofRule(rule.name()).rule(), rule.settings()));
    return settings;
  }
}
