package jigsaw.regions.orders;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.Base64;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import jigsaw.api.configuration.Configuration;
import jigsaw.api.configuration.Plan;
import jigsaw.api.configuration.StoredItems;
import jigsaw.api.proto.RegionMessages;
import jigsaw.control.admin.Outcome;
import jigsaw.control.orders.MissionChanges;
import jigsaw.control.orders.Plans;
import jigsaw.control.placement.RegionSplit;
import jigsaw.control.placement.Restores;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.MissionItem;
import jigsaw.core.region.FarNames;
import jigsaw.core.region.Holders;
import jigsaw.core.region.HomeStatement;
import jigsaw.core.region.Intent;
import jigsaw.core.region.OutOfBoundsCopies;
import jigsaw.core.region.PlannedPlaces;
import jigsaw.core.report.BorderNames;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.FarSite;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.schema.orders.StoredHearsay;
import jigsaw.schema.orders.StoredIntent;
import jigsaw.schema.orders.StoredLease;
import jigsaw.schema.orders.StoredStatement;

/**
 * What a region's configuration holds about orders between regions: its own that are being
 * prepared, and what it last heard from each other region. These are the protocol's steps, with no
 * I/O.
 */
record BorderState(Configuration configuration) {
  private static final String PENDING = RegionSplit.PENDING_ORDER;
  private static final String HEARD = "heard/";
  private static final String SHARED = "shared/";

  /** An out-of-bounds agent's region gets a place for this long beyond its lookback. */
  private static final long LEASE_MS = 600_000;

  private static final String PLANS = "plans";

  /** A statement from before one that has been taken in. Whoever asked for it asks again. */
  static final class OldStatementException extends RuntimeException {
    OldStatementException() {
      super("a later statement has overtaken this one");
    }
  }

  List<String> pendingIds() {
    return namesUnder(PENDING).toList();
  }

  Configuration withPending(Intent intent) {
    return with(PENDING + intent.id(), StatementCodec.write(intent));
  }

  Configuration withoutPending(String id) {
    return configuration.withoutSetting(PENDING + id);
  }

  /**
   * Whatever another region must hear of beforehand, if the configuration is to become that one.
   */
  Optional<Intent> intentOf(String id, Configuration next) {
    boolean same =
        next.mission().changeNumber() == configuration.mission().changeNumber()
            && next.plans().equals(configuration.plans());
    return same
        ? Optional.empty()
        : Intent.between(id, Plans.eventual(configuration), Plans.eventual(next));
  }

  /** By region, those of the intent's items that it is known to be concerned with. */
  SortedMap<String, Set<MissionItem>> concernedBy(Intent intent) {
    SortedMap<String, Set<MissionItem>> concerned =
        new BorderState(withPending(intent)).holdersOf(configuration.region());
    Set<MissionItem> names = intent.names();
    concerned.values().forEach(held -> held.retainAll(names));
    concerned.values().removeIf(Set::isEmpty);
    return concerned;
  }

  private SortedMap<String, Set<MissionItem>> holdersByBounds(String home) {
    List<Intent> intents =
        Stream.concat(ownIntents(), namesUnder(HEARD).flatMap(region -> listedBy(region).stream()))
            .toList();
    return Holders.of(
        home, configuration.mission(), intents, configuration.regionMap().territory());
  }

  SortedMap<String, Set<MissionItem>> holdersOf(String home) {
    SortedMap<String, Set<MissionItem>> holders = holdersByBounds(home);
    if (home.equals(configuration.region())) {
      namesUnder(SHARED)
          .forEach(
              region ->
                  holders
                      .computeIfAbsent(region, _ -> new LinkedHashSet<>())
                      .addAll(sharedWith(region)));
    }
    return holders;
  }

  /**
   * Notes that a region is about to hold places which no bound gives it. It can then prove
   * Violations there, so until the lease ends no order may change them without its fence.
   */
  Outcome share(String region, List<MissionItem> visited, long nowMs) {
    Set<MissionItem> places = beyondBoundsOf(region, visited);
    Mission mission = configuration.mission();
    long neededMs = nowMs + mission.rules().stream().mapToLong(RuleSpec::withinMs).max().orElse(0);
    long heldMs = leaseOf(region).getUntilMs();
    if (places.isEmpty()
        || (sharedWith(region).containsAll(places) && heldMs > neededMs + LEASE_MS / 2)) {
      return new Outcome(configuration, List.of());
    }
    String change = "~ %s also holds %s".formatted(region, MissionItem.listed(places));
    places.addAll(sharedWith(region));
    return new Outcome(
        with(
            SHARED + region,
            lease(places, Math.max(heldMs, mission.edgeFrom(neededMs + LEASE_MS)))),
        List.of(change));
  }

  /** States those names, and whatever else the region must hold. */
  StoredStatement answerTo(String region, List<MissionItem> asked) {
    Set<MissionItem> names =
        new HashSet<>(holdersByBounds(configuration.region()).getOrDefault(region, Set.of()));
    Set<MissionItem> leased = new LinkedHashSet<>(asked);
    leased.removeIf(name -> name.kind() != MissionItem.Kind.PLACE || names.contains(name));
    names.addAll(asked);
    return StatementCodec.write(statementOf(names))
        .setLease(lease(leased, leaseOf(region).getUntilMs()))
        .setStamp(stamp())
        .build();
  }

  Outcome withoutEndedLeases(long nowMs) {
    List<String> over =
        namesUnder(SHARED).filter(region -> leaseOf(region).getUntilMs() < nowMs).toList();
    Configuration next = configuration;
    for (String region : over) {
      next = next.withoutSetting(SHARED + region);
    }
    return new Outcome(
        next,
        over.stream()
            .map(region -> "~ " + region + " no longer holds the places that its strays visited")
            .toList());
  }

  private Set<MissionItem> beyondBoundsOf(String region, List<MissionItem> names) {
    Set<MissionItem> places = new LinkedHashSet<>(names);
    places.removeIf(name -> name.kind() != MissionItem.Kind.PLACE);
    if (!places.isEmpty()) {
      places.retainAll(MissionParts.namesOf(configuration.mission(), configuration.region()));
      places.removeAll(holdersByBounds(configuration.region()).getOrDefault(region, Set.of()));
    }
    return places;
  }

  private static StoredLease lease(Set<MissionItem> places, long untilMs) {
    return StoredLease.newBuilder()
        .addAllPlaces(StoredItems.write(places))
        .setUntilMs(untilMs)
        .build();
  }

  private StoredLease leaseOf(String region) {
    return read(SHARED + region, StoredLease.parser());
  }

  private List<MissionItem> sharedWith(String region) {
    return StoredItems.read(leaseOf(region).getPlacesList());
  }

  /** The agents and places of another region that this one holds, or has been told to expect. */
  Set<MissionItem> heldOf(String home) {
    Set<MissionItem> names = MissionParts.namesOf(configuration.mission(), home);
    listedBy(home).forEach(intent -> names.addAll(intent.names()));
    return names;
  }

  /** The regions of which it holds or expects anything. */
  Set<String> neighbours() {
    Homes homes = configuration.mission().homes();
    Set<String> regions = new TreeSet<>(homes.ofSquad().values());
    configuration
        .mission()
        .rules()
        .forEach(rule -> rule.places().forEach(place -> regions.add(homes.homeOf(place))));
    namesUnder(HEARD).filter(region -> heardOf(region).getIntentsCount() > 0).forEach(regions::add);
    regions.remove(homes.own());
    return regions;
  }

  /** It differs whenever any statement of this region may. */
  String stamp() {
    return List.of(
            Restores.history(configuration),
            isInDoubt(),
            configuration.mission().changeNumber(),
            configuration.plans().stream().map(Plan::id).toList(),
            pendingIds(),
            namesUnder(HEARD).map(region -> heardOf(region).getRevision()).toList())
        .toString();
  }

  /**
   * How many of that region's orders this one has got ready for. One that is abandoned leaves its
   * home's stamp as it was, and its copies here must still be undone.
   */
  long preparedFor(String region) {
    return heardOf(region).getPrepared();
  }

  /** Its mission, with what its plans will make of the places. */
  private Mission foreseen() {
    return configuration.plans().isEmpty()
        ? configuration.mission()
        : PlannedPlaces.in(configuration.mission(), Plans.eventual(configuration));
  }

  HomeStatement statementOf(Set<MissionItem> names) {
    return new HomeStatement(
        configuration.revision(),
        isInDoubt(),
        FarNames.addedTo(MissionParts.named(foreseen(), names), configuration.mission()),
        ownIntents().map(intent -> intent.about(names)).toList(),
        ownSites(configuration.mission()));
  }

  /** See {@link FarSite#hash}. */
  static List<Long> ownSites(Mission slice) {
    return FarSite.allOf(slice)
        .filter(site -> site.home().equals(slice.homes().own()))
        .map(FarSite::hash)
        .sorted()
        .toList();
  }

  /**
   * Differs whenever what every region must know does: the rules' terms, and the names of its
   * sites.
   */
  List<Long> newsForAll() {
    Mission mission = configuration.mission();
    Mission dates = FarNames.addedTo(MissionParts.named(mission, Set.of()), mission);
    return Stream.of(
            ownSites(mission).stream(),
            dates.homes().farSites().stream().filter(one -> !one.isTurn()).map(FarSite::toMs),
            foreseen().rules().stream()
                .filter(rule -> !rule.places().isEmpty() || !configuration.plans().isEmpty())
                .map(BorderNames::nameOf))
        .flatMap(some -> some)
        .toList();
  }

  /** Whether an order has added or ended any of its places, or a plan may. */
  boolean hasChangedPlaces() {
    Mission mission = configuration.mission();
    return !configuration.plans().isEmpty()
        || mission.rules().stream()
            .flatMap(rule -> rule.places().stream())
            .anyMatch(
                place -> !place.span().equals(Span.ALWAYS) && !mission.homes().isForeign(place));
  }

  /**
   * Gets ready for one of the statement's intents. The next version applies from the intent's
   * window at the latest, so it commits only if no shard here has decided that window.
   */
  Outcome prepare(HomeStatement statement, String id, long nowMs) {
    Intent intent =
        statement.intents().stream().filter(one -> one.id().equals(id)).findAny().orElseThrow();
    StoredHearsay.Builder heard = hearing(statement);
    heard.addAllIntents(listing(List.of(intent))).setPrepared(heard.getPrepared() + 1);
    Amendment copied =
        statement.copyInto(
            configuration.mission(), OptionalInt.empty(), Math.min(intent.fromMs(), soonMs(nowMs)));
    // An order that is given again after a restore lies in the past, and its copies may be here.
    return outcome(statement, heard, copied, !statement.inDoubt());
  }

  /** Takes in what a region has answered when it was asked for those names. */
  Outcome follow(
      HomeStatement statement,
      Set<MissionItem> asked,
      OutOfBoundsCopies outOfBoundsCopies,
      long nowMs) {
    if (!asked.containsAll(heldOf(statement.home()))) {
      throw new OldStatementException();
    }
    StoredHearsay.Builder heard = hearing(statement);
    // This region's agents must be folded for a place from when an order of its own lets them reach
    // it.
    long fromMs =
        ownIntents()
            .mapToLong(Intent::fromMs)
            .filter(ms -> ms > nowMs)
            .reduce(soonMs(nowMs), Math::min);
    Amendment copied =
        statement.copyInto(
            configuration.mission(),
            OptionalInt.of(heard.getChangeNumber()),
            fromMs,
            outOfBoundsCopies);
    List<StoredIntent> listed = listing(statement.intents());
    if (copied.changes().isEmpty() && listed.equals(heard.getIntentsList())) {
      return new Outcome(configuration, List.of());
    }
    heard.setChangeNumber(statement.settled().changeNumber()).clearIntents().addAllIntents(listed);
    return outcome(statement, heard, copied, false);
  }

  private StoredHearsay.Builder hearing(HomeStatement statement) {
    StoredHearsay heard = heardOf(statement.home());
    if (statement.revision() < heard.getRevision() || !knowsOfSameSplits(statement)) {
      throw new OldStatementException();
    }
    return heard.toBuilder().setRevision(statement.revision());
  }

  /**
   * Otherwise the two differ on what the region is the home of, and what it leaves out would be
   * taken as gone.
   */
  private boolean knowsOfSameSplits(HomeStatement statement) {
    Collection<String> theirs = statement.settled().homes().ofRegion().values();
    return configuration.mission().homes().ofRegion().values().containsAll(theirs)
        && theirs.containsAll(configuration.regionMap().splitOffFrom(statement.home()));
  }

  private Outcome outcome(
      HomeStatement statement, StoredHearsay.Builder heard, Amendment copied, boolean mustFence) {
    Configuration next = with(HEARD + statement.home(), heard.build());
    return new Outcome(
        mustFence || !copied.changes().isEmpty()
            ? MissionChanges.amended(next, copied).next()
            : next,
        Outcome.abridged(
            Stream.concat(
                    Stream.of(
                        "as of order #%d of %s".formatted(statement.revision(), statement.home())),
                    copied.changes().stream())
                .toList()));
  }

  private static List<StoredIntent> listing(List<Intent> intents) {
    return intents.stream()
        .map(intent -> new Intent(intent.id(), intent.fromMs(), placesOf(intent.items())))
        .filter(intent -> !intent.names().isEmpty())
        .map(StatementCodec::write)
        .toList();
  }

  /**
   * With nothing that changes from version to version, or two regions would keep answering each
   * other.
   */
  private static Mission placesOf(Mission items) {
    List<RuleSpec> rules =
        items.rules().stream()
            .filter(rule -> !rule.places().isEmpty())
            .map(rule -> rule.withEachPlace(place -> place.during(Span.ALWAYS)))
            .toList();
    return new Mission("", 1, 0, Mission.NO_END, items.windowMs(), 0, List.of(), List.of(), rules)
        .withHomes(new Homes(items.homes().own(), Map.of(), Map.of()));
  }

  private Stream<Intent> ownIntents() {
    Stream<Intent> pending =
        namesUnder(PENDING)
            .map(id -> StatementCodec.read(read(PENDING + id, StoredIntent.parser())));
    return configuration.plans().isEmpty()
        ? pending
        : Stream.concat(
            pending,
            Intent.between(PLANS, configuration.mission(), Plans.eventual(configuration)).stream());
  }

  private List<Intent> listedBy(String region) {
    return heardOf(region).getIntentsList().stream().map(StatementCodec::read).toList();
  }

  private StoredHearsay heardOf(String region) {
    return read(HEARD + region, StoredHearsay.parser());
  }

  boolean isInDoubt() {
    return Restores.doubtSinceMs(configuration).isPresent();
  }

  private long soonMs(long nowMs) {
    return configuration.mission().edgeFrom(MissionChanges.soonMs(configuration.mission(), nowMs));
  }

  private Stream<String> namesUnder(String prefix) {
    return configuration.settings().keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .sorted();
  }

  private <T> T read(String setting, Parser<T> parser) {
    return RegionMessages.parse(
        parser, Base64.getDecoder().decode(configuration.settings().getOrDefault(setting, "")));
  }

  private Configuration with(String setting, MessageLite value) {
    return configuration.withSetting(
        setting, Base64.getEncoder().encodeToString(value.toByteArray()));
  }
}
