package jigsaw.node.http.request;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import jigsaw.api.feed.Focus;
import jigsaw.api.feed.Selector;
import jigsaw.core.region.RosterRegion;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.operator.incident.Incident;
import jigsaw.operator.incident.NamedHomes;
import jigsaw.operator.region.Owners;
import jigsaw.operator.status.Regions;
import jigsaw.regions.reads.KnownSlice;
import jigsaw.shard.answer.MissionQueries;

/**
 * Where one region's part of an answer is worked out: in that region, or from its last known slice
 * while it is away. It is also the part of that slice which the reader has asked about.
 *
 * @param slices gives the latest that is known of a region, since missions change during an answer
 * @param homes by region of the roster
 */
public record Viewpoint(
    String region,
    boolean away,
    ReaderScope.Outlook outlook,
    MissionQueries queries,
    Function<String, KnownSlice> slices,
    UnaryOperator<String> homes)
    implements Focus {

  /**
   * A slice's places by the names of rule and place.
   *
   * @param places the latest version of each
   * @param firsts the first version of each
   */
  private record PlacesByName(
      Map<List<String>, Verdict.Subject> places, Map<List<String>, Verdict.Subject> firsts) {
    static PlacesByName of(Mission mission) {
      Map<List<String>, Verdict.Subject> places = new HashMap<>();
      Map<List<String>, Verdict.Subject> firsts = new HashMap<>();
      for (int rule = 0; rule < mission.rules().size(); rule++) {
        RuleSpec spec = mission.rules().get(rule);
        for (int place = 0; place < spec.places().size(); place++) {
          List<String> name = List.of(spec.name(), spec.places().get(place).name());
          Verdict.Subject version = new Verdict.Subject(rule, place, 0, 0);
          places.put(name, version);
          firsts.putIfAbsent(name, version);
        }
      }
      return new PlacesByName(places, firsts);
    }
  }

  public KnownSlice slice() {
    return slices.apply(region);
  }

  public Mission mission() {
    return slice().mission();
  }

  /** The region of the roster that narrows this part; empty if whole regions with nodes do. */
  public String rosterRegion() {
    return outlook.named().stream()
        .filter(named -> !mission().homes().isAllOf(named) && homes.apply(named).equals(region))
        .findFirst()
        .filter(_ -> outlook.named().size() == 1)
        .orElse("");
  }

  /** Whether it is asked only for what it shares with the regions that the reader named. */
  public boolean isNeighbour() {
    return !outlook.named().isEmpty() && !outlook.withProofs();
  }

  /** Whether the reader gets all the region's records but its proofs at others' places. */
  public boolean isAnotherSide() {
    return outlook.named().isEmpty() && !outlook.withProofs();
  }

  /** Whether the reader gets every record of the region, so that none need be looked at. */
  public boolean seesAll() {
    return outlook.withProofs()
        && !outlook.confined()
        && (outlook.named().isEmpty()
            || outlook.named().stream().anyMatch(mission().homes()::isAllOf));
  }

  @Override
  public boolean holds(int rule, int place) {
    return seesAll()
        || (isShown(rule, place)
            && (outlook.named().isEmpty()
                || outlook.named().stream().anyMatch(named -> isOf(named, rule, place))));
  }

  @Override
  public boolean holds(Verdict.Subject about) {
    return hasChangedRegions(about) ? !partsOf(about).isEmpty() : Focus.super.holds(about);
  }

  @Override
  public List<Verdict.Subject> partsOf(Verdict.Subject about) {
    return hasChangedRegions(about)
        ? slice().get(Regions.class, Regions::new).whileIn(outlook.named(), about)
        : Focus.super.partsOf(about);
  }

  /**
   * Whether it is about an agent that has been in several regions, and that matters to the reader.
   */
  private boolean hasChangedRegions(Verdict.Subject about) {
    return about.rule() == Verdict.LIMITS
        && !outlook.named().isEmpty()
        && !seesAll()
        && mission().service(about.place()).earlierRows().stream()
            .anyMatch(
                row -> !row.spec().region().equals(mission().agents().get(about.place()).region()));
  }

  @Override
  public long heldSinceMs(int rule, int place) {
    return outlook.named().stream()
        .filter(named -> isOf(named, rule, place))
        .mapToLong(named -> heldSinceMs(named, rule, place))
        .min()
        .orElse(0);
  }

  /** The region's home must have the place, and the roster must then give it to the region. */
  private long heldSinceMs(String named, int rule, int place) {
    KnownSlice home = slices.apply(homes.apply(named));
    Verdict.Subject there =
        homes.apply(named).equals(region)
            ? new Verdict.Subject(rule, place, 0, 0)
            : home.get(PlacesByName.class, PlacesByName::of)
                .firsts()
                .get(List.of(slice().names().rule(rule), slice().names().place(rule, place)));
    if (there == null) {
      return 0;
    }
    long copiedMs = Selector.heldFromMs(home.mission(), there.rule(), there.place());
    return !outlook.confined() && home.mission().homes().isAllOf(named)
        ? copiedMs
        : Math.max(
            copiedMs,
            home.get(Regions.class, Regions::new).heldSinceMs(named, there.rule(), there.place()));
  }

  @Override
  public boolean concerns(Verdict verdict) {
    return isShown(verdict.rule(), verdict.place()) && Focus.super.concerns(verdict);
  }

  @Override
  public boolean maySeeOtherPlaces() {
    return !outlook.confined();
  }

  /** Of a record that only awaits their agents, confined readers are told no more than that. */
  @Override
  public Verdict shown(Verdict verdict) {
    if (!onlyAwaits(verdict)) {
      return verdict;
    }
    List<Missing> own =
        verdict.missing().stream().filter(gap -> heldAgentDuring(gap.agent(), verdict)).toList();
    Verdict bare =
        verdict.answer() == Answer.CLEAR
            ? Verdict.questionedClear(verdict.subject(), own)
            : Verdict.unknown(verdict.subject(), verdict.evidence(), own, verdict.atRisk());
    return verdict.isUnavailable() ? bare.asUnavailable() : bare;
  }

  /** Whether a confined reader has neither its place nor any of its events. */
  public boolean onlyAwaits(Verdict verdict) {
    return outlook.confined() && isOfOthers(verdict);
  }

  boolean holdsEveryPlaceOf(Mission slice) {
    return IntStream.range(0, slice.rules().size())
        .allMatch(
            rule ->
                IntStream.range(0, slice.rules().get(rule).places().size())
                    .allMatch(place -> holds(rule, place)));
  }

  /**
   * Whether the reader may be told of these nodes' orders, which can be about anything at home
   * here.
   */
  public boolean seesOrders() {
    return seesAll()
        || (outlook.withProofs()
            && outlook.confined()
            && Rights.holdAllOf(RosterRegion.named(outlook.named()), mission()));
  }

  /** Whether it is at a place of the named regions, or about their agents. Reach is not enough. */
  public boolean isTheirs(Incident incident) {
    Set<RosterRegion> theirs = RosterRegion.named(outlook.named());
    Verdict.Subject at =
        slice()
            .get(PlacesByName.class, PlacesByName::of)
            .places()
            .get(List.of(incident.rule(), incident.place()));
    return !Collections.disjoint(theirs, RosterRegion.named(incident.regions()))
        || (at != null
            && !Collections.disjoint(theirs, ownersIn(slice()).of(at.rule(), at.place())));
  }

  /** Whether the reader gets this incident of the region. */
  public boolean lists(Incident incident) {
    return !withholds(incident)
        && !isLeftOver(incident)
        && (outlook.named().isEmpty()
            || outlook.named().stream().anyMatch(named -> isOf(named, incident)));
  }

  /** Whether a split has left a copy of it here, though it concerns no region of these nodes. */
  private boolean isLeftOver(Incident incident) {
    return outlook.named().isEmpty()
        && mission().homes().inherited()
        && slice().get(NamedHomes.class, NamedHomes::new).isBorrowed(incident)
        && mission().homes().ofRegion().entrySet().stream()
            .noneMatch(one -> one.getValue().equals(region) && isOf(one.getKey(), incident));
  }

  /** Whether it is a breach at another's place, which this reader gets only from the owner. */
  public boolean withholds(Incident incident) {
    return !outlook.withProofs()
        && incident.kind() == Incident.Kind.BREACH
        && slice().get(NamedHomes.class, NamedHomes::new).isBorrowed(incident);
  }

  /** Whether any of the named regions has a place of that name, under any rule. */
  boolean hasPlaceNamed(String place) {
    return outlook.named().stream()
        .anyMatch(
            named ->
                slices.apply(homes.apply(named)).mission().rules().stream()
                    .anyMatch(rule -> hasPlace(named, rule.name(), place)));
  }

  private boolean isShown(int rule, int place) {
    return outlook.withProofs() || !Selector.isForeign(mission(), rule, place);
  }

  private boolean isOf(String named, int rule, int place) {
    KnownSlice slice = slice();
    if (ownersIn(slice).of(rule, place).contains(new RosterRegion(named))) {
      return true;
    } else if (rule == Verdict.LIMITS) {
      return !outlook.confined()
          && !slice.mission().homes().inherited()
          && named.equals(slice.mission().homeOfAgent(place));
    }
    // Only the home knows its agents' first rows.
    return isPlaceOf(named, rule, place);
  }

  private boolean isPlaceOf(String named, int rule, int place) {
    KnownSlice slice = slice();
    return homes.apply(named).equals(region)
        ? homeGives(slice, named, rule, place)
        : hasPlace(named, slice.names().rule(rule), slice.names().place(rule, place));
  }

  private boolean isOf(String named, Incident incident) {
    if (outlook.confined()) {
      // Another region's squad may hold up a place of theirs.
      return isTheirs(incident)
          || hasPlace(named, incident.grounds().rule(), incident.grounds().place());
    } else if (homes.apply(named).equals(region)) {
      return mission().homes().isAllOf(named)
          || incident.concerns(List.of(named))
          || (incident.kind().isCritical() && hasPlace(named, incident.rule(), incident.place()));
    }
    return incident.regions().stream()
            .anyMatch(one -> one.equals(named) || homes.apply(one).equals(named))
        || hasPlace(named, incident.rule(), incident.place());
  }

  private boolean hasPlace(String named, String rule, String place) {
    String home = homes.apply(named);
    KnownSlice slice = slices.apply(home);
    Verdict.Subject there =
        slice.get(PlacesByName.class, PlacesByName::of).places().get(List.of(rule, place));
    return there != null
        && ((!outlook.confined() && slice.mission().homes().isAllOf(named))
            || homeGives(slice, named, there.rule(), there.place()));
  }

  private boolean homeGives(KnownSlice home, String named, int rule, int place) {
    return outlook.confined()
        ? ownersIn(home).isOpenTo(new RosterRegion(named), rule, place)
        : home.get(Regions.class, Regions::new).holds(named, rule, place);
  }

  private static Owners ownersIn(KnownSlice slice) {
    return slice.get(Owners.class, Owners::new);
  }
}
