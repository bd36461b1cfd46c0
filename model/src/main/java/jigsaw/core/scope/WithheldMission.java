package jigsaw.core.scope;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.Permit;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Revocation;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.verdict.Verdict;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * A mission without what some reader may not see, or has no use for. Such a mission must not be
 * kept or judged by.
 */
public final class WithheldMission {
  /** The last area's name says what is left out. No file can give an area either name. */
  private static final String AN_EXCERPT = "\0excerpt";

  private static final String WITHOUT_GUESTS = "\0without guests";
  private static final String WITHHELD = "(withheld)";
  private static final Geometry NOWHERE =
      new GeometryFactory().toGeometry(new Envelope(0, 1, 0, 1));

  private WithheldMission() {}

  /**
   * Only what is shown, numbered afresh. An agent is a place of the rule {@link Verdict#LIMITS}.
   */
  public static Mission excerpt(Mission mission, MissionParts.PlaceTest shown) {
    Mission part = MissionParts.only(mission, agent -> shown.takes(Verdict.LIMITS, agent), shown);
    return marked(withOnlyItsSquads(withOnlyItsPermitHolders(part)), AN_EXCERPT);
  }

  /** A slice with all its numbers, and with nothing of other regions' agents or far sites. */
  public static Mission withoutGuests(Mission slice) {
    Roster roster = new Roster(slice);
    List<AgentSpec> agents = new ArrayList<>(slice.agents());
    Map<String, String> ofSquad = new HashMap<>(slice.homes().ofSquad());
    for (int agent : IntStream.range(0, agents.size()).filter(slice::isGuest).toArray()) {
      String squad = WITHHELD + roster.squadOf(agent);
      agents.set(agent, bareRow(WITHHELD + agent, squad));
      ofSquad.put(squad, slice.homeOfAgent(agent));
    }
    Homes homes = slice.homes();
    if (agents.equals(slice.agents()) && homes.farSites().isEmpty()) {
      return slice;
    }
    Mission bare =
        withoutTermsOf(slice.withAgents(agents), slice::isGuest)
            .withHomes(
                new Homes(
                    homes.own(),
                    homes.ofRegion(),
                    ofSquad,
                    homes.copies(),
                    List.of(),
                    homes.inherited(),
                    List.of()));
    return marked(withOnlyItsSquads(withOnlyItsPermitHolders(bare)), WITHOUT_GUESTS);
  }

  /** A permit at a place that is shown may name agents and squads that are not. */
  private static Mission withOnlyItsPermitHolders(Mission mission) {
    Set<String> shown = Permit.namesIn(mission.agents());
    return mission.withRules(
        mission.rules().stream()
            .map(
                rule ->
                    rule.withEachPlace(
                        place ->
                            place.withPermits(
                                place.terms().permits().stream()
                                    .map(one -> one.onlyFor(shown))
                                    .toList())))
            .toList());
  }

  /** Whether anything is left out. */
  public static boolean is(Mission mission) {
    return isExcerpt(mission) || hasMark(mission, WITHOUT_GUESTS);
  }

  /** Whether it may lack its region's own agents and places, and numbers them as no node does. */
  public static boolean isExcerpt(Mission mission) {
    return hasMark(mission, AN_EXCERPT);
  }

  /** The same, but of some agents and places it tells only what a record that names them does. */
  static Mission withOnlyNamesOf(Mission mission, MissionParts.PlaceTest stranger) {
    List<AgentSpec> agents = new ArrayList<>(mission.agents());
    IntStream.range(0, agents.size())
        .filter(agent -> stranger.takes(Verdict.LIMITS, agent))
        .forEach(agent -> agents.set(agent, bareRow(agents.get(agent).name(), WITHHELD)));
    List<RuleSpec> rules =
        IntStream.range(0, mission.rules().size())
            .mapToObj(rule -> bare(mission.rules().get(rule), place -> stranger.takes(rule, place)))
            .toList();
    Mission bare =
        withoutTermsOf(
            mission.withAgents(agents).withRules(rules),
            agent -> stranger.takes(Verdict.LIMITS, agent));
    return marked(withOnlyItsSquads(bare), AN_EXCERPT);
  }

  /** Drops these agents' orders and revocations, and the areas that no row names. */
  private static Mission withoutTermsOf(Mission mission, IntPredicate stranger) {
    Map<Integer, ServicePeriod> services = new HashMap<>(mission.history().services());
    services.replaceAll(
        (agent, service) ->
            stranger.test(agent) ? ServicePeriod.WHOLE.following(service.earlierLog()) : service);
    Map<Integer, Revocation> revocations = new HashMap<>(mission.history().revocations());
    revocations.keySet().removeIf(stranger::test);
    Set<Integer> named =
        Stream.concat(
                mission.agents().stream(),
                services.values().stream()
                    .flatMap(service -> service.earlierRows().stream())
                    .map(ServicePeriod.Row::spec))
            .map(AgentSpec::area)
            .collect(Collectors.toSet());
    PlaceSpec blank = new PlaceSpec(WITHHELD, NOWHERE, 0);
    return mission.withContent(
        mission.agents(),
        IntStream.range(0, mission.areas().size())
            .mapToObj(area -> named.contains(area) ? mission.areas().get(area) : blank)
            .toList(),
        mission.rules(),
        new MissionHistory(
            mission.history().changesFromMs(), Map.copyOf(services), Map.copyOf(revocations)));
  }

  private static Mission withOnlyItsSquads(Mission mission) {
    Homes homes = mission.homes();
    Map<String, String> ofSquad = new HashMap<>();
    IntStream.range(0, mission.agents().size())
        .mapToObj(mission::homeSquad)
        .filter(homes.ofSquad()::containsKey)
        .forEach(squad -> ofSquad.put(squad, homes.homeOfSquad(squad)));
    return mission.withHomes(
        new Homes(
            homes.own(),
            homes.ofRegion(),
            ofSquad,
            homes.copies(),
            List.of(),
            homes.inherited(),
            List.of()));
  }

  private static AgentSpec bareRow(String name, String squad) {
    return new AgentSpec(name, squad, WITHHELD, null, 0, List.of(), 0, 0, AgentSpec.NO_AREA, "");
  }

  private static RuleSpec bare(RuleSpec rule, IntPredicate stranger) {
    return rule.withPlaces(
        IntStream.range(0, rule.places().size())
            .mapToObj(
                place -> {
                  PlaceSpec spec = rule.places().get(place);
                  return stranger.test(place)
                      ? new PlaceSpec(spec.name(), NOWHERE, 0, spec.span()).inRegion(spec.region())
                      : spec;
                })
            .toList());
  }

  /** Whether the place's outline and limit are left out. */
  public static boolean isBare(PlaceSpec place) {
    return place.shape().equalsExact(NOWHERE);
  }

  private static Mission marked(Mission mission, String mark) {
    return mission.withAreas(
        Stream.concat(mission.areas().stream(), Stream.of(new PlaceSpec(mark, NOWHERE, 0)))
            .toList());
  }

  private static boolean hasMark(Mission mission, String mark) {
    return !mission.areas().isEmpty() && mission.areas().getLast().name().equals(mark);
  }
}
