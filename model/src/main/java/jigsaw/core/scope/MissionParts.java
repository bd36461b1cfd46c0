package jigsaw.core.scope;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.change.MissionItem;
import jigsaw.core.change.MissionItems;
import jigsaw.core.change.StatedMission;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.spec.Revocation;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.ServicePeriod;

/** Takes some agents and places out of a mission, and puts such parts together. */
public final class MissionParts {
  /** Chooses places by their indexes. */
  public interface PlaceTest {
    boolean takes(int rule, int place);
  }

  private MissionParts() {}

  /**
   * Only these agents and places, numbered afresh, each with its history. Every rule stays, even
   * with no place.
   */
  public static Mission only(Mission mission, IntPredicate takesAgent, PlaceTest test) {
    List<PlaceSpec> areas = new ArrayList<>();
    Map<Integer, Integer> areaNumbers = new HashMap<>();
    UnaryOperator<AgentSpec> renumber =
        row -> {
          if (row.area() != AgentSpec.NO_AREA
              && areaNumbers.putIfAbsent(row.area(), areas.size()) == null) {
            areas.add(mission.areas().get(row.area()));
          }
          return row.withArea(areaNumbers.getOrDefault(row.area(), AgentSpec.NO_AREA));
        };
    List<AgentSpec> agents = new ArrayList<>();
    Map<Integer, Integer> numbers = new HashMap<>();
    Map<Integer, ServicePeriod> services = new HashMap<>();
    Map<Integer, Revocation> revocations = new HashMap<>();
    for (int agent : withEarlierLogs(mission, takesAgent).stream().toArray()) {
      ServicePeriod service = mission.service(agent);
      if (!service.equals(ServicePeriod.WHOLE)) {
        int earlier = numbers.getOrDefault(service.earlierLog(), ServicePeriod.FIRST_LOG);
        services.put(agents.size(), service.withRows(renumber).following(earlier));
      }
      Revocation revocation = mission.history().revocations().get(agent);
      if (revocation != null) {
        revocations.put(agents.size(), revocation);
      }
      numbers.put(agent, agents.size());
      agents.add(renumber.apply(mission.agents().get(agent)));
    }
    List<RuleSpec> rules =
        IntStream.range(0, mission.rules().size())
            .mapToObj(rule -> only(mission, rule, test))
            .toList();
    return mission
        .withHomes(mission.homes().withFarSites(List.of()))
        .withContent(
            List.copyOf(agents),
            List.copyOf(areas),
            rules,
            new MissionHistory(
                mission.history().changesFromMs(), Map.copyOf(services), Map.copyOf(revocations)));
  }

  private static RuleSpec only(Mission mission, int rule, PlaceTest test) {
    RuleSpec spec = mission.rules().get(rule);
    return spec.withPlaces(
        IntStream.range(0, spec.places().size())
            .filter(place -> test.takes(rule, place))
            .mapToObj(spec.places()::get)
            .toList());
  }

  /** A slice without its guests and foreign places. */
  public static Mission own(Mission slice) {
    return slice.homes().isSlice()
        ? only(
            slice, agent -> !slice.isGuest(agent), (rule, place) -> !slice.isForeign(rule, place))
        : slice;
  }

  /** Every log and place of the region's own that has borne one of these names. */
  public static Mission named(Mission slice, Set<MissionItem> names) {
    return only(
        slice,
        agent -> names.contains(nameOf(slice, agent)) && !slice.isGuest(agent),
        (rule, place) ->
            names.contains(nameOf(slice, rule, place)) && !slice.isForeign(rule, place));
  }

  /**
   * What files that are applied to one region can change: its own part, and whatever else they name
   * or their author has edited. They may leave out the rest.
   *
   * @param whole is costly, and asked only if the files hold a name that may be another region's
   */
  public static Mission concernedBy(
      Mission files, Set<MissionItem> edited, Mission slice, Supplier<Mission> whole) {
    Mission own = join(List.of(slice));
    Set<MissionItem> names = new HashSet<>(MissionItems.of(own).items());
    names.addAll(namesOf(slice, slice.homes().own()));
    names.addAll(edited);
    if (!names.addAll(MissionItems.of(files).items())) {
      return own;
    }
    Mission all = whole.get();
    return only(
        all,
        agent -> names.contains(nameOf(all, agent)),
        (rule, place) -> names.contains(nameOf(all, rule, place)));
  }

  /** The names of the agents and places that are homed in the region. */
  public static Set<MissionItem> namesOf(Mission mission, String home) {
    Set<MissionItem> names = new LinkedHashSet<>();
    IntStream.range(0, mission.agents().size())
        .filter(agent -> mission.homeOfAgent(agent).equals(home))
        .forEach(agent -> names.add(nameOf(mission, agent)));
    for (RuleSpec rule : mission.rules()) {
      rule.places().stream()
          .filter(place -> mission.homes().homeOf(place).equals(home))
          .forEach(place -> names.add(MissionItem.ofPlace(rule.name(), place.name())));
    }
    return names;
  }

  public static MissionItem nameOf(Mission mission, int agent) {
    return MissionItem.ofAgent(mission.agents().get(agent).name());
  }

  public static MissionItem nameOf(Mission mission, int rule, int place) {
    RuleSpec spec = mission.rules().get(rule);
    return MissionItem.ofPlace(spec.name(), spec.places().get(place).name());
  }

  /** A log's squad and number follow from those that bore its name before. */
  static BitSet withEarlierLogs(Mission mission, IntPredicate takesAgent) {
    BitSet taken = new BitSet();
    for (int agent = mission.agents().size() - 1; agent >= 0; agent--) {
      if (taken.get(agent) || takesAgent.test(agent)) {
        int earlier = mission.service(agent).earlierLog();
        taken.set(agent);
        taken.set(earlier == ServicePeriod.FIRST_LOG ? agent : earlier);
      }
    }
    return taken;
  }

  /**
   * The whole mission as files would state it, from what each of these slices is the home of. Its
   * version counts the changes of all.
   *
   * <p>An order that reached only some regions leaves them with different terms of a rule, or
   * different ends. Those of the first slice are then given.
   */
  public static Mission join(List<Mission> slices) {
    List<AgentSpec> agents = new ArrayList<>();
    Map<PlaceSpec, Integer> areas = new LinkedHashMap<>();
    Map<String, RuleSpec> rules = new LinkedHashMap<>();
    Map<String, String> ofRegion = new HashMap<>();
    Map<String, String> ofSquad = new HashMap<>();
    BitSet stored = new BitSet();
    Mission first = slices.getFirst();
    first.rules().forEach(rule -> rules.put(rule.name(), rule.withPlaces(List.of())));
    for (Mission slice : slices) {
      Mission stated = StatedMission.latest(slice);
      ofRegion.putAll(slice.homes().ofRegion());
      for (int agent = 0; agent < stated.agents().size(); agent++) {
        AgentSpec row = stated.agents().get(agent);
        stored.set(agents.size(), stated.isStored(agent));
        ofSquad.putIfAbsent(row.squad(), slice.homes().own());
        agents.add(
            row.area() == AgentSpec.NO_AREA
                ? row
                : row.withArea(
                    areas.computeIfAbsent(stated.areas().get(row.area()), _ -> areas.size())));
      }
      stated
          .rules()
          .forEach(rule -> rules.merge(rule.name(), rule, MissionParts::withPlacesOfBoth));
    }
    return new Mission(
            first.name(),
            first.versionOf(
                slices.stream()
                    .mapToInt(slice -> slice.changeNumber() - slice.homes().copies().size())
                    .sum()),
            first.startsMs(),
            first.endsMs(),
            first.windowMs(),
            first.positionErrorM(),
            List.copyOf(agents),
            List.copyOf(areas.keySet()),
            rules.values().stream().filter(rule -> !rule.places().isEmpty()).toList())
        .withStored(stored::get)
        .withTolerance(first.tolerance())
        .withHomes(first.homes().isSlice() ? new Homes("", ofRegion, ofSquad) : Homes.NONE);
  }

  /**
   * What to do, if two of these regions each have an agent or a place of one name, which no files
   * can state.
   */
  public static Optional<String> namesakesIn(List<Mission> slices) {
    Map<MissionItem, String> owners = new HashMap<>();
    for (Mission slice : slices) {
      Mission stated = StatedMission.latest(slice);
      List<MissionItem> names = new ArrayList<>();
      stated.agents().forEach(row -> names.add(MissionItem.ofAgent(row.name())));
      for (RuleSpec rule : stated.rules()) {
        rule.places().forEach(place -> names.add(MissionItem.ofPlace(rule.name(), place.name())));
      }
      for (MissionItem item : names) {
        String other = owners.put(item, slice.homes().own());
        if (other != null && !other.equals(slice.homes().own())) {
          return Optional.of(wayOutOfNamesakes(item, List.of(other, slice.homes().own())));
        }
      }
    }
    return Optional.empty();
  }

  public static String wayOutOfNamesakes(MissionItem item, List<String> owners) {
    String wayOut =
        item.kind() == MissionItem.Kind.AGENT
            ? "Retire one, and add it again by another name. To name either, give its region, as in"
            : "Give one another name: 'jigsaw mission export' and 'mission apply' it with";
    return "%s each have their own %s, added while they were cut apart. %s --region %s"
        .formatted(String.join(" and ", owners), item, wayOut, owners.getLast());
  }

  private static RuleSpec withPlacesOfBoth(RuleSpec one, RuleSpec other) {
    return one.places().isEmpty()
        ? other
        : one.withPlaces(Stream.concat(one.places().stream(), other.places().stream()).toList());
  }
}
