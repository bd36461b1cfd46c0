package jigsaw.core.scope;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.geo.Box;
import jigsaw.core.geo.Places;
import jigsaw.core.geo.Shape;
import jigsaw.core.log.Event;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RosterHistory;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;

/** Finds the places that some agents could ever reach. */
public final class PlacesInBounds {
  private PlacesInBounds() {}

  /** By rule. An agent with no area or range adds none, since it would add them all. */
  public static List<BitSet> of(Mission mission, Predicate<AgentSpec> chosen) {
    return of(mission, histories(mission).map(rows -> rows.at(Event.MAX_TIME_MS)).filter(chosen));
  }

  /** The same by every row that there has been, so that no order takes a place's past away. */
  public static List<BitSet> byAnyRow(Mission mission, Predicate<AgentSpec> chosen) {
    return of(
        mission,
        histories(mission)
            .flatMap(rows -> rows.rows().stream())
            .map(ServicePeriod.Row::spec)
            .filter(chosen));
  }

  /** The same by the rows that the mission began with, before any order. */
  public static List<BitSet> byFirstRoster(Mission mission, Predicate<AgentSpec> chosen) {
    return of(
        mission,
        histories(mission)
            .filter(rows -> rows.service().joinsMs() == 0)
            .map(rows -> rows.statedAt(Long.MIN_VALUE).spec())
            .filter(chosen));
  }

  private static Stream<RosterHistory> histories(Mission mission) {
    return IntStream.range(0, mission.agents().size()).mapToObj(mission::rosterHistory);
  }

  private static List<BitSet> of(Mission mission, Stream<AgentSpec> rows) {
    List<AgentBound> bounds = boundsOf(mission, areasOf(mission), rows);
    return mission.rules().stream()
        .map(rule -> touched(rule, new Places(rule.places()), bounds))
        .toList();
  }

  /** By place of one rule, the keys of the groups of rows that could reach it. */
  public static <K> Map<Integer, List<K>> keysByPlace(
      Mission mission, RuleSpec rule, Map<K, List<AgentSpec>> groups) {
    List<Shape> areas = areasOf(mission);
    Places places = new Places(rule.places());
    Map<Integer, List<K>> keys = new HashMap<>();
    groups.forEach(
        (key, rows) ->
            touched(rule, places, boundsOf(mission, areas, rows.stream())).stream()
                .forEach(place -> keys.computeIfAbsent(place, _ -> new ArrayList<>()).add(key)));
    return keys;
  }

  private static List<Shape> areasOf(Mission mission) {
    return mission.areas().stream().map(area -> new Shape(area.shape())).toList();
  }

  private static List<AgentBound> boundsOf(
      Mission mission, List<Shape> areas, Stream<AgentSpec> rows) {
    return rows.filter(AgentSpec::isBounded)
        .map(row -> AgentBound.of(row, mission, areas))
        .distinct()
        .toList();
  }

  private static BitSet touched(RuleSpec rule, Places places, List<AgentBound> bounds) {
    BitSet touched = new BitSet();
    for (AgentBound bound : bounds) {
      for (int place : places.touching(bound.box(), Long.MIN_VALUE)) {
        touched.set(place, touched.get(place) || bound.touches(rule, places.shape(place)));
      }
    }
    return touched;
  }

  /** By agent, a box that holds every place which its bound has ever touched. */
  public static List<Box> boxesOfAllRows(Mission mission) {
    List<Shape> areas = areasOf(mission);
    return IntStream.range(0, mission.agents().size())
        .mapToObj(
            agent ->
                AgentBound.of(mission.rosterHistory(agent).loosestSince(0), mission, areas).box())
        .toList();
  }
}
