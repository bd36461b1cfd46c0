package jigsaw.core.region;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Places;
import jigsaw.core.geo.Shape;
import jigsaw.core.scope.AgentBound;
import jigsaw.core.scope.Territory;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;

/**
 * Which regions must hold each agent and place of a mission, beside its home. Every row that an
 * agent has had counts, and every place that has ended: a lookback or a backlog may yet need them.
 * From a slice it finds all that this region knows of.
 */
public final class Sharing {
  private record HomeBound(String home, AgentBound bound) {}

  private final Mission mission;
  private final Territory territory;
  private final Set<String> regions;
  private final List<Places> places;
  private final List<Set<String>> ofAgent = new ArrayList<>();
  private final List<List<Set<String>>> ofPlace = new ArrayList<>();

  public Sharing(Mission mission, Territory territory) {
    this.mission = mission;
    this.territory = territory;
    regions = territory.posts().keySet();
    places = mission.rules().stream().map(rule -> new Places(rule.places())).toList();
    for (int rule = 0; rule < places.size(); rule++) {
      ofPlace.add(new ArrayList<>());
      for (int place = 0; place < places.get(rule).count(); place++) {
        Set<String> holders =
            new TreeSet<>(
                isForTheFleet(rule) ? regions : territory.under(places.get(rule).shape(place)));
        holders.addAll(SummedZones.regionsOf(mission, rule, place));
        holders.remove(mission.homeOfPlace(rule, place));
        ofPlace.get(rule).add(holders);
      }
    }
    List<Shape> areas = mission.areas().stream().map(area -> new Shape(area.shape())).toList();
    Map<HomeBound, Set<String>> known = new HashMap<>();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      String home = mission.homeOfAgent(agent);
      ofAgent.add(
          mission.isDelegate(agent)
              ? Set.of()
              : mission.rosterHistory(agent).rows().stream()
                  .map(ServicePeriod.Row::spec)
                  .map(row -> new HomeBound(home, AgentBound.of(row, mission, areas)))
                  .map(bound -> known.computeIfAbsent(bound, this::share))
                  .reduce(Sharing::union)
                  .orElseThrow());
    }
  }

  /** The regions in which the agent is a guest. */
  public Set<String> ofAgent(int agent) {
    return Collections.unmodifiableSet(ofAgent.get(agent));
  }

  /** The regions in which the place is foreign. */
  public Set<String> ofPlace(int rule, int place) {
    return Collections.unmodifiableSet(ofPlace.get(rule).get(place));
  }

  /** Gives the bound's home each place that it touches, and returns who must know of the bound. */
  private Set<String> share(HomeBound agent) {
    Set<String> holders = new TreeSet<>(agent.bound.over(territory));
    for (int rule = 0; rule < places.size(); rule++) {
      RuleSpec spec = mission.rules().get(rule);
      Box box = isForTheFleet(rule) ? Box.EVERYWHERE : agent.bound.box();
      for (int place : places.get(rule).touching(box, Long.MIN_VALUE)) {
        String owner = mission.homeOfPlace(rule, place);
        if (!owner.equals(agent.home)
            && !SummedZones.regionsOf(mission, rule, place).contains(agent.home)
            && (isForTheFleet(rule) || agent.bound.touches(spec, places.get(rule).shape(place)))) {
          holders.add(owner);
          ofPlace.get(rule).get(place).add(agent.home);
        }
      }
    }
    holders.remove(agent.home);
    return holders;
  }

  private boolean isForTheFleet(int rule) {
    return mission.rules().get(rule).scope() == RuleSpec.Scope.FLEET;
  }

  private static Set<String> union(Set<String> some, Set<String> others) {
    Set<String> all = new TreeSet<>(some);
    all.addAll(others);
    return all;
  }
}
