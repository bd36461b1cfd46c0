package jigsaw.operator.incident;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.core.filter.FarSiteNames;
import jigsaw.core.log.Concerns;
import jigsaw.core.log.RangeSet;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.RuleSpec;
import org.jspecify.annotations.Nullable;

/** When each place is in force under its name, through all changes of its terms. */
final class PlacesInForce {
  private final Map<List<String>, RangeSet> times = new HashMap<>();
  private final Set<List<String>> foreign = new HashSet<>();
  private @Nullable Mission known;

  /** By rule. A rule that changes gets a new index. */
  private List<Concerns> reads = List.of();

  @SuppressWarnings("ReferenceEquality") // Comparing two missions costs more than it saves.
  void follow(Mission mission) {
    if (mission == known) {
      return;
    }
    known = mission;
    times.clear();
    foreign.clear();
    FarSiteNames atHome = new FarSiteNames(mission);
    for (RuleSpec rule : mission.rules()) {
      for (PlaceSpec place : rule.places()) {
        List<String> name = List.of(rule.name(), place.name());
        RangeSet inForce = times.computeIfAbsent(name, _ -> new RangeSet());
        inForce.add(place.span().fromMs(), place.span().toMs() - 1);
        if (mission.homes().isForeign(place) && foreign.add(name)) {
          // A copy also ends with its lease, and where an order may change the place.
          inForce.addAll(atHome.timesOf(rule.name(), place.name()));
        }
      }
    }
  }

  /** False for a rule about positions alone, whose doubts no sensor's record lifts. */
  boolean readsActions(int rule) {
    if (known != null && rule >= reads.size() && rule < known.rules().size()) {
      reads = new Rulebook(known).rules().stream().map(one -> one.filter().reads()).toList();
    }
    return rule >= reads.size() || !reads.get(rule).equals(Concerns.POSITION);
  }

  boolean isForeign(List<String> ruleAndPlace) {
    return foreign.contains(ruleAndPlace);
  }

  /** When the incident's place is first out of force after its last window. */
  long removedMs(Incident incident) {
    RangeSet inForce = times.get(incident.ruleAndPlace());
    return inForce == null ? Mission.NO_END : inForce.nextAbsent(incident.toMs());
  }
}
