package jigsaw.node.http.request;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.RefusedChangeException;
import jigsaw.api.region.RegionMap;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.control.placement.ShelvedSlices;
import jigsaw.control.region.RegionAwayException;
import jigsaw.core.change.MissionItem;
import jigsaw.core.region.MissionFork;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.text.Unicode;
import jigsaw.files.text.Spelling;
import jigsaw.operator.incident.NamedHomes;
import jigsaw.operator.status.Regions;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.regions.reads.SliceShelf;
import jigsaw.schema.view.SliceVersion;
import jigsaw.wire.Placement;
import jigsaw.wire.keys.KeyRing;

/** Which regions there are, and what each holds, as far as this node knows. Thread-safe. */
public final class KnownRegions {
  /** One region is looked at each time, so that a node's cost is the same for any number. */
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** With more regions each look would open a link, so only neighbours are looked at that often. */
  private static final int FEW = 15;

  private static final int ROUNDS_IF_MANY = 10;
  private static final int UNHEARD_AT_ONCE = 4;

  /** The regions that a slice has agents or places of, and those of its roster. */
  private record Mentioned(Set<String> homes, Set<String> ofRoster) {
    static Mentioned in(Mission mission) {
      Set<String> homes = new HashSet<>();
      List<String> own = MissionFork.regionsHomedIn(mission);
      Regions reach = mission.homes().inherited() ? new Regions(mission) : null;
      for (int rule : IntStream.range(0, mission.rules().size()).toArray()) {
        IntStream.range(0, mission.rules().get(rule).places().size())
            .filter(
                place ->
                    reach == null || own.stream().anyMatch(name -> reach.holds(name, rule, place)))
            .forEach(place -> homes.add(mission.homeOfPlace(rule, place)));
      }
      Set<String> ofRoster = new LinkedHashSet<>(MissionSplit.regionsOf(mission));
      ofRoster.addAll(mission.homes().ofRegion().keySet());
      return new Mentioned(homes, ofRoster);
    }
  }

  private final Supplier<Configuration> current;
  private final Supplier<KnownSlice> ownSlice;
  private final Supplier<SliceVersion> ownVersion;
  private final SliceShelf shelf;

  public KnownRegions(Supplier<Configuration> current, SliceShelf shelf) {
    this.current = current;
    this.shelf = shelf;
    ownSlice =
        new Derived<>(
            current,
            now -> now.mission().version(),
            now -> new KnownSlice(now.mission(), now.placement(), KeyRing.NONE));
    ownVersion = new Derived<>(current, ShelvedSlices::versionOf);
  }

  /** This node's region. On a cluster with no regions its name is empty. */
  public String own() {
    return current.get().mission().homes().own();
  }

  public RegionMap regionMap() {
    return current.get().regionMap();
  }

  public List<String> others() {
    return regionMap().names().stream().filter(region -> !region.equals(own())).toList();
  }

  public SliceShelf shelf() {
    return shelf;
  }

  /** The latest that is known. It is empty if the region has never been heard. */
  public KnownSlice slice(String region) {
    return region.equals(own())
        ? ownSlice.get()
        : shelf.lastKnown(region).or(() -> asSplitOff(region)).orElseGet(() -> emptySlice(region));
  }

  /**
   * The same, with the later rules that this region knows. That one may have added places to any.
   */
  KnownSlice whileAway(String region) {
    KnownSlice last = slice(region);
    List<RuleSpec> rules = new ArrayList<>(last.mission().rules());
    Set<String> names =
        rules.stream().map(RuleSpec::name).collect(Collectors.toCollection(HashSet::new));
    for (RuleSpec rule : current.get().mission().rules()) {
      if (names.add(rule.name())) {
        rules.add(rule.withPlaces(List.of()));
      }
    }
    if (rules.size() == last.mission().rules().size()) {
      return last;
    }
    Mission mission = last.mission().withRules(rules);
    return new KnownSlice(mission, PlacementPlanner.extend(mission, last.placement()), last.keys());
  }

  /** The region's homes, as far as that name goes. A slice that lacks it is not read. */
  public NamedHomes homesAbout(String region, String name) {
    return (region.equals(own())
                || shelf.mayName(region, name)
                || shelf.version(region).getVersion() == 0
            ? slice(region)
            : emptySlice(region))
        .get(NamedHomes.class, NamedHomes::new);
  }

  public KeyRing keys(String region) {
    return region.equals(own()) ? current.get().keys() : slice(region).keys();
  }

  public SliceVersion version(String region) {
    return region.equals(own()) ? ownVersion.get() : shelf.version(region);
  }

  /** A version of the mission that counts the changes of every region in the scope. */
  public int versionOf(ReaderScope scope) {
    return 1
        + scope.regions().stream()
            .mapToInt(region -> Math.max(0, version(region).getVersion() - 1))
            .sum();
  }

  void tryToCatchUp(String region, SliceVersion version) {
    try {
      if (!region.equals(own()) && regionMap().region(region).isPresent()) {
        shelf.catchUp(region, version);
      }
    } catch (RegionAwayException e) {
      // The last copy is the best that there is.
    }
  }

  /** The roster's own spelling of a region's name. It fails with 404. */
  public String spelling(String typed) {
    Set<String> all = new LinkedHashSet<>();
    for (String region : startingWith(List.of(own()), regionMap().names())) {
      all.addAll(mentioned(region).ofRoster);
      String name = Spelling.spelling(all, typed);
      if (all.contains(name)) {
        return name;
      }
    }
    throw ApiException.notFound(Spelling.unknown("region", typed, all));
  }

  /** The region on whose nodes a region of the roster is homed. */
  public String homeOf(String named) {
    Homes homes = current.get().mission().homes();
    String home = homes.isSlice() ? homes.ofRegion().get(named) : "";
    return home != null
        ? home
        : regionMap().names().stream()
            .filter(region -> hasOwnAgentIn(region, named))
            .findFirst()
            .orElse(own());
  }

  public ReaderScope scopeOf(List<String> named) {
    if (named.isEmpty()) {
      return new ReaderScope(
          named, List.of(own()), startingWith(List.of(own()), regionMap().names()));
    }
    List<String> homes = named.stream().map(this::homeOf).distinct().toList();
    List<String> owners =
        regionMap().names().stream()
            .filter(
                owner ->
                    homes.stream().anyMatch(home -> mentioned(home).homes.contains(owner))
                        || named.stream()
                            .anyMatch(
                                one ->
                                    homesAbout(owner, ShelvedSlices.ownAgentIn(one))
                                        .hasOwnAgentIn(one)))
            .toList();
    return new ReaderScope(named, homes, startingWith(homes, owners));
  }

  /** Those that own a foreign place here, or are the home of a guest. */
  public List<String> neighbours() {
    Set<String> all = new HashSet<>(mentioned(own()).homes);
    all.addAll(current.get().mission().homes().ofSquad().values());
    return regionMap().names().stream()
        .filter(region -> all.contains(region) && !region.equals(own()))
        .toList();
  }

  /** The region that keeps the agent's evidence; this one if none does. It may block. */
  public String homeOfAgent(ReaderScope asked, String name) {
    ReaderScope scope = ofOneAgent(asked, name);
    Supplier<Optional<String>> find =
        () ->
            scope.regions().stream()
                .flatMap(region -> homesAbout(region, name).ofAgent(name).stream())
                .findFirst();
    return find.get()
        .orElseGet(
            () -> {
              List<String> away = lookAt(scope.regions());
              return find.get().or(() -> away.stream().findFirst()).orElse(own());
            });
  }

  /**
   * Without the homes of other agents of that name.
   *
   * @throws RefusedChangeException if the scope does not say which is meant
   */
  public ReaderScope ofOneAgent(ReaderScope scope, String name) {
    List<String> owners = scope.isRegional() ? ownersOfAgent(name) : List.of();
    if (owners.size() < 2) {
      return scope;
    }
    List<String> meant =
        owners.stream()
            .filter(
                owner ->
                    scope.named().isEmpty()
                        || Unicode.contains(scope.named(), regionOfAgent(owner, name))
                        || (!scope.confined() && Unicode.contains(scope.named(), owner)))
            .toList();
    if (meant.isEmpty()) {
      throw ApiException.notFound(name + " is an agent of another region");
    } else if (meant.size() > 1) {
      throw new RefusedChangeException(
          MissionParts.wayOutOfNamesakes(MissionItem.ofAgent(name), meant));
    }
    return scope.narrowed(region -> meant.contains(region) || !owners.contains(region));
  }

  private String regionOfAgent(String home, String name) {
    KnownSlice slice = slice(home);
    int agent = slice.get(Roster.class, Roster::new).agentNamed(name);
    return agent < 0 ? "" : slice.mission().agents().get(agent).region();
  }

  /** The regions that have an agent of that name. Both sides of a cut may have added one. */
  public List<String> ownersOfAgent(String name) {
    Predicate<String> owns =
        region -> homesAbout(region, name).ofAgent(name).filter(region::equals).isPresent();
    List<String> owners = regionMap().names().stream().filter(owns).toList();
    if (owners.size() > 1) {
      // A copy may be from before a region was split off.
      var _ = lookAt(owners);
    }
    return owners.stream().filter(owns).toList();
  }

  /**
   * Brings the copies of these regions up to date, side by side, and returns those that are away.
   */
  public List<String> lookAt(List<String> regions) {
    Map<String, CompletableFuture<Boolean>> heard = new LinkedHashMap<>();
    regions.forEach(
        region ->
            heard.put(
                region, Background.inBackground(() -> region.equals(own()) || shelf.look(region))));
    heard.values().removeIf(CompletableFuture::join);
    return List.copyOf(heard.keySet());
  }

  /** Runs until the thread is interrupted. */
  void keepUp(Runnable eachRound) throws InterruptedException {
    for (int round = 0; ; round++) {
      List<String> others = others();
      List<String> unheard =
          new ArrayList<>(
              others.stream()
                  .filter(
                      region ->
                          shelf.version(region).getVersion() == 0
                              || shelf.lastHead(region).isEmpty())
                  .toList());
      // Nodes that start together should not all ask the same region.
      int turn = round + Math.floorMod(own().hashCode(), 1000) * ROUNDS_IF_MANY;
      Collections.rotate(unheard, -turn * UNHEARD_AT_ONCE);
      Set<String> due = new LinkedHashSet<>(unheard.stream().limit(UNHEARD_AT_ONCE).toList());
      List<String> often =
          others.size() <= FEW ? others : neighbours().stream().limit(FEW).toList();
      if (!often.isEmpty()) {
        due.add(often.get(Math.floorMod(turn, often.size())));
      }
      if (others.size() > FEW && turn % ROUNDS_IF_MANY == 0) {
        due.add(others.get(Math.floorMod(turn / ROUNDS_IF_MANY, others.size())));
      }
      lookAt(List.copyOf(due));
      shelf.dropUnused();
      eachRound.run();
      Thread.sleep(LOOK_EVERY);
    }
  }

  private boolean hasOwnAgentIn(String region, String named) {
    return slice(region).get(NamedHomes.class, NamedHomes::new).hasOwnAgentIn(named);
  }

  private Mentioned mentioned(String region) {
    return slice(region).get(Mentioned.class, Mentioned::in);
  }

  private static List<String> startingWith(List<String> first, List<String> all) {
    return Stream.concat(first.stream(), all.stream()).distinct().toList();
  }

  /**
   * A region that has not been heard since it was split off holds what the other side says it took.
   */
  private Optional<KnownSlice> asSplitOff(String region) {
    return regionMap()
        .region(region)
        .map(RegionMap.Region::splitRecord)
        .or(
            () ->
                regionMap()
                    .splitRecordsOf(own())
                    .filter(split -> split.taken().from().equals(region))
                    .findFirst())
        .map(split -> split.taken().from())
        .map(from -> slice(from.isEmpty() || from.equals(region) ? own() : from))
        .map(other -> other.as(region));
  }

  private KnownSlice emptySlice(String region) {
    Mission own = current.get().mission();
    Mission empty =
        own.withContent(
                List.of(),
                List.of(),
                own.rules().stream().map(rule -> rule.withPlaces(List.of())).toList(),
                own.history())
            .withHomes(new Homes(region, own.homes().ofRegion(), Map.of()));
    return new KnownSlice(
        empty,
        new Placement(
            1,
            List.of(),
            1,
            List.of(),
            List.of(List.of()),
            List.of(),
            Collections.nCopies(own.rules().size(), List.of())),
        KeyRing.NONE);
  }
}
