package jigsaw.operator.alert.route;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.region.Owners;

/**
 * What the confined admin who gave a route may read. Routes err wide, but never beyond this.
 *
 * @param regions empty if the giver was not confined
 * @param places each as its rule's name and its own. They are not stored
 */
public record GiversSight(List<String> regions, Set<List<String>> places) {
  static final GiversSight ALL = new GiversSight(List.of(), Set.of());

  /** With the places that are open to the regions in that mission. */
  GiversSight in(Mission mission) {
    if (regions.isEmpty()) {
      return this;
    }
    List<String> names = Successors.withNewNames(regions, mission);
    Owners owners = new Owners(mission);
    Set<List<String>> open = new HashSet<>();
    for (RosterRegion region : RosterRegion.named(names)) {
      for (int rule = 0; rule < mission.rules().size(); rule++) {
        RuleSpec spec = mission.rules().get(rule);
        for (int place = 0; place < spec.places().size(); place++) {
          if (owners.isOpenTo(region, rule, place)) {
            open.add(List.of(spec.name(), spec.places().get(place).name()));
          }
        }
      }
    }
    return new GiversSight(names, open);
  }

  boolean holds(String rule, String place) {
    return regions.isEmpty() || places.contains(List.of(rule, place));
  }

  boolean holds(Incident incident) {
    return regions.isEmpty()
        || !Collections.disjoint(
            RosterRegion.named(regions), RosterRegion.named(incident.regions()))
        || places.contains(List.of(incident.rule(), incident.place()))
        || places.contains(List.of(incident.grounds().rule(), incident.grounds().place()));
  }
}
