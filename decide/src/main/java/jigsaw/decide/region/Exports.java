package jigsaw.decide.region;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.region.SummedZones;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.LaterOrders;
import jigsaw.core.report.Near;
import jigsaw.core.report.ProvedViolation;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Reach;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.archive.Archive;
import jigsaw.decide.coverage.FleetCoverage;
import jigsaw.decide.region.state.Bounds;
import jigsaw.decide.region.state.ExportPosition;
import jigsaw.decide.settle.PlaceDecider;
import jigsaw.decide.settle.PlaceDeciders;

/**
 * What a region's border shard tells the owners of foreign places: a {@linkplain ExportLog log} of
 * facts, doubts and proofs, and its squads' coverage as it stands at the log's end. Only the latest
 * coverage matters, so none is logged. The public methods change nothing.
 *
 * <p>An export cannot be taken back. So it counts as a decision, which no order may reach behind,
 * and nothing leaves while a fence stands before something that it holds.
 */
public final class Exports {
  /** A promised stay is exported this long before each window that it lasts into. */
  private static final long PROMISE_LEAD_MS = 1000;

  private final PlaceDeciders places;
  private final FleetCoverage coverage;
  private final Supplier<LaterOrders> laterOrders;
  private final ExportLog log;
  private Rulebook rulebook;
  private Mission mission;

  /** The foreign places that this shard judges, each a {@link HotPlaces#key}. */
  private List<Long> proxies;

  /** Those that it sums up. */
  private List<Long> summed;

  /** All, by their owner. */
  private Map<String, List<Long>> proxiesByOwner;

  /** By rule and agent, whether its bound touches a proxy. It only saves work. */
  private final Map<Long, Boolean> atBorder = new HashMap<>();

  /** By {@link HotPlaces#key}, whether any own agent's bound touches it. It only saves work. */
  private final Map<Long, Boolean> withinBounds = new HashMap<>();

  /** The proxies at which an {@code off} promises a stay beyond {@link #promisedToMs}. */
  private final NavigableSet<Long> promising = new TreeSet<>();

  private long promisedToMs;
  private long reachesMs;
  private long lastForAllRegions;

  // What the present input has brought.
  private final ReportOutbox taken = new ReportOutbox();
  private final List<ProvedViolation> proofs = new ArrayList<>();
  private final List<Long> opened = new ArrayList<>();

  public final RegionShares shares;

  public Exports(
      Rulebook rulebook,
      PlaceDeciders places,
      FleetCoverage coverage,
      Archive archive,
      Supplier<LaterOrders> laterOrders) {
    this.places = places;
    this.coverage = coverage;
    this.laterOrders = laterOrders;
    this.rulebook = rulebook;
    mission = rulebook.mission();
    listProxies();
    log = new ExportLog(archive);
    shares = new RegionShares(mission, places, taken);
  }

  private void listProxies() {
    proxies =
        places.all().stream()
            .map(PlaceDecider::hotKey)
            .filter(place -> !ownerOf(place).equals(mission.homes().own()))
            .toList();
    summed = proxies.stream().filter(this::isSummed).toList();
    proxiesByOwner = proxies.stream().collect(Collectors.groupingBy(this::ownerOf));
  }

  public void follow(Rulebook next) {
    Set<Long> before = new HashSet<>(proxies);
    rulebook = next;
    mission = next.mission();
    listProxies();
    proxies.stream().filter(place -> !before.contains(place)).forEach(opened::add);
    atBorder.clear();
    withinBounds.clear();
    shares.follow(mission);
  }

  /**
   * A member that has only adopted records may hold totals that its leader had yet to read back.
   */
  public void beginHistory(long history) {
    if (history == log.end().history()) {
      return;
    }
    log.beginHistory(history);
    proxies.forEach(
        place ->
            shares.sum(HotPlaces.ruleOf(place), HotPlaces.placeOf(place), 0, Event.MAX_TIME_MS));
  }

  public ExportLog log() {
    return log;
  }

  public boolean hasProxiesOf(String owner) {
    return proxiesByOwner.containsKey(owner);
  }

  /**
   * The number of the last input with news of an agent outside its bound, which any region may
   * need.
   */
  public long lastForAllRegions() {
    return lastForAllRegions;
  }

  /** Only the border shard of a regional cluster ever begins a history. */
  public boolean isKept() {
    return log.end().history() != ExportPosition.START.history();
  }

  /** The last instant of which anything may have been exported. */
  public long reachesMs() {
    return reachesMs;
  }

  /** Whether nothing may leave, since an order may yet change what it says. */
  public boolean isWithheld() {
    return mission.windowOf(reachesMs) >= places.fenceWindow();
  }

  /** A place keeps no sums, and may cut a stay short, so that it is no longer found by its end. */
  public void archiveOldest() {
    log.archiveOldest(
        fact ->
            !shares.isSummed(fact.rule(), fact.place()) && fact.equals(fact.promisedOnlyUntil(0)));
  }

  /**
   * A task that gives a page of the log that owner's facts back. See {@link ExportLog#pageAfter}.
   */
  public Function<LongFunction<byte[]>, ExportItems> completing(ExportItems page, String owner) {
    List<Function<LongFunction<byte[]>, Stream<Fact>>> searches = new ArrayList<>();
    page.omitted()
        .forEach(
            (place, seconds) -> {
              if (ownerOf(place).equals(owner)) {
                searches.add(
                    places.of(HotPlaces.ruleOf(place), HotPlaces.placeOf(place)).factsOf(seconds));
              }
            });
    long untilMs = promisedToMs;
    return read ->
        page.completedBy(
            searches.stream()
                .flatMap(search -> search.apply(read))
                .map(fact -> fact instanceof Near ? fact : fact.promisedOnlyUntil(untilMs))
                .toList());
  }

  /** What still holds of logged items, after the orders since. */
  public ExportItems standing(ExportItems items) {
    if (!items.omitted().isEmpty()) {
      throw new IllegalArgumentException("a page would leave without its facts");
    }
    Report logged = items.report();
    Report left =
        new Report(
            logged.facts().stream()
                .flatMap(fact -> Stream.ofNullable(fact.standing(laterOrders.get())))
                .map(fact -> fact.inService(mission))
                .toList(),
            logged.doubts(),
            logged.breaches().stream().filter(breach -> !breach.isOutdatedIn(mission)).toList(),
            List.of());
    return new ExportItems(items.through(), left, items.proofs(), items.opened());
  }

  /**
   * The facts that the latest windows of a region's places rest on, place by place. They are all in
   * the log, and can go ahead of a backlog.
   */
  public Stream<List<Fact>> liveFacts(String owner) {
    long sinceMs = mission.startOf(mission.windowOf(coverage.nowMs()) - 1);
    return proxiesOf(owner)
        .map(
            place ->
                provedAt(place, sinceMs - ruleOf(place).lookbackMs())
                    .map(fact -> fact.promisedOnlyUntil(promisedToMs))
                    .toList());
  }

  /** The latest version of the mission for whose places every squad has folded its past. */
  public int foldedChangeNumber() {
    return IntStream.range(0, rulebook.roster().squadCount())
        .filter(squad -> !coverage.isGuest(squad))
        .map(coverage::pastChangeNumber)
        .reduce(mission.changeNumber(), Math::min);
  }

  /**
   * By place of that region, the windows for which coverage speaks: the log holds all that the
   * agents have done there, as far as they are sealed.
   */
  public Map<Long, RangeSet> folded(String owner, int foldedChangeNumber) {
    Map<Long, RangeSet> folded = new TreeMap<>();
    for (long place : proxiesOf(owner).toList()) {
      Span span = ruleOf(place).span(HotPlaces.placeOf(place));
      long toMs = promising.contains(place) ? Math.min(span.toMs(), promisedToMs) : span.toMs();
      if (span.changeNumber() <= foldedChangeNumber) {
        folded.put(place, RangeSet.of(mission.windowOf(span.fromMs()), mission.windowOf(toMs - 1)));
      }
    }
    return folded;
  }

  /** Grows with each change of coverage. Another decider counts otherwise. */
  public long coverageRevision() {
    return coverage.revision();
  }

  public boolean hasChanged(int squad, long sinceRevision) {
    return coverage.revisionOf(squad) > sinceRevision;
  }

  /** What each replica that has folded the past of that version says of a squad's agents. */
  public List<List<Coverage>> views(int squad, int foldedChangeNumber) {
    return coverage.views(squad, foldedChangeNumber);
  }

  /** Takes what the region's own squads have reported. */
  public void note(Report report, Predicate<Breach> exempt) {
    for (Breach breach : report.breaches()) {
      Breach.Pieces pieces = breach.pieces();
      if (pieces != null
          && mission.isForeign(pieces.rule(), pieces.place())
          && !shares.isSummed(pieces.rule(), pieces.place())
          && !exempt.test(breach)) {
        taken.breach(breach);
      }
    }
    report.doubts().stream().filter(this::mayConcernOthers).forEach(taken::doubt);
    if (!mission.homes().summed().isEmpty()) {
      report.doubts().forEach(this::noteWhereSummed);
    }
    for (Fact fact : report.facts()) {
      if (mission.isForeign(fact.rule(), fact.place())
          && places.owns(fact.rule(), fact.place())
          && !shares.isSummed(fact.rule(), fact.place())) {
        taken.fact(fact);
      }
    }
    for (Coverage entry : report.coverage()) {
      // An agent that has yet to join counts as marked until then.
      if (entry.markedEndMs() > mission.joinsMs(entry.agent())) {
        reachesMs = Math.max(reachesMs, entry.markedEndMs() - 1);
      }
    }
  }

  private void noteWhereSummed(Doubt doubt) {
    for (long zone : summed) {
      int place = HotPlaces.placeOf(zone);
      if (HotPlaces.ruleOf(zone) == doubt.rule()
          && (doubt.place() == place
              || (doubt.place() == Doubt.ANY_PLACE && mayReach(doubt, zone)))) {
        shares.note(doubt, place);
      }
    }
  }

  private boolean mayReach(Doubt doubt, long zone) {
    AgentSpec row =
        mission.rosterHistory(doubt.agent()).loosestSince(doubt.fromMs(), doubt.anchor());
    return ruleOf(zone).spec().scope() == RuleSpec.Scope.FLEET
        || rulebook
                .reach()
                .earliestMs(
                    row, doubt.anchor(), ruleOf(zone), HotPlaces.placeOf(zone), doubt.throughMs())
            != Reach.NEVER;
  }

  private boolean isSummed(long place) {
    return SummedZones.isSummedHere(mission, HotPlaces.ruleOf(place), HotPlaces.placeOf(place));
  }

  private boolean mayConcernOthers(Doubt doubt) {
    if (doubt.place() != Doubt.ANY_PLACE) {
      return doubt.place() < mission.rules().get(doubt.rule()).places().size()
          && mission.isForeign(doubt.rule(), doubt.place())
          && !shares.isSummed(doubt.rule(), doubt.place());
    }
    return isAbroad(doubt)
        || coverage.of(doubt.agent()).strayedSeq() > 0
        || atBorder.computeIfAbsent(
            HotPlaces.key(doubt.rule(), doubt.agent()),
            _ -> isAtBorder(doubt.rule(), doubt.agent()));
  }

  private boolean isAbroad(Doubt doubt) {
    return doubt.terms().isOnlyForOtherRegions()
        || Bounds.isOutside(rulebook, doubt.agent(), doubt.anchor());
  }

  private boolean isAtBorder(int rule, int agent) {
    AgentSpec loosest = mission.rosterHistory(agent).loosestSince(0);
    return proxies.stream()
        .filter(place -> HotPlaces.ruleOf(place) == rule && !isSummed(place))
        .anyMatch(
            place -> Bounds.touches(rulebook, loosest, ruleOf(place), HotPlaces.placeOf(place)));
  }

  /**
   * Whether this shard may show Violations at a foreign place. An inherited slice also holds places
   * that are not shared, whose terms their owners change without asking it.
   */
  public boolean mayProveAt(int rule, int place) {
    return !mission.homes().inherited()
        || withinBounds.computeIfAbsent(
            HotPlaces.key(rule, place),
            _ ->
                IntStream.range(0, mission.agents().size())
                    .filter(agent -> !mission.isGuest(agent))
                    .anyMatch(
                        agent ->
                            Bounds.touches(
                                rulebook,
                                mission.rosterHistory(agent).loosestSince(0),
                                rulebook.rules().get(rule),
                                place)));
  }

  /** Takes a Violation that this shard shows at a foreign place. */
  public void noteShown(Verdict violation) {
    // Its totals prove as much to the owner of a summed zone.
    if (!isKept() || shares.isSummed(violation.rule(), violation.place())) {
      return;
    }
    proofs.add(
        new ProvedViolation(
            violation.rule(),
            violation.place(),
            mission.windowOf(violation.fromMs()),
            mission.windowOf(violation.toMs()),
            violation.events()));
  }

  /** Logs what the input has brought, once it is decided. */
  public void endInput(long nowMs) {
    Report report = taken.take(Integer.MAX_VALUE);
    List<Fact> facts = new ArrayList<>(report.facts());
    facts.replaceAll(fact -> exportable(fact, nowMs));
    log.append(
        new ExportItems(
            log.end().number() + 1,
            new Report(facts, report.doubts(), report.breaches(), List.of()),
            List.copyOf(proofs),
            List.copyOf(opened)));
    if (report.doubts().stream().anyMatch(this::isAbroad)) {
      lastForAllRegions = log.end().number();
    }
    proofs.clear();
    opened.clear();
  }

  /**
   * No order may reach behind what has been exported, and an order may end the stay that an {@code
   * off} promises. So such a stay is exported a window at a time. Call this before the time moves
   * any state to the archive.
   */
  public void extendPromises(long nowMs) {
    long window = Math.min(mission.windowOf(nowMs + PROMISE_LEAD_MS), mission.lastWindow());
    long toMs = mission.endOf(window);
    if (toMs > promisedToMs) {
      promising.forEach(place -> provedAt(place, promisedToMs).forEach(taken::fact));
      promising.clear();
      promisedToMs = toMs;
    }
  }

  private Fact exportable(Fact fact, long nowMs) {
    Fact sure = fact.promisedOnlyUntil(promisedToMs);
    if (!sure.equals(fact)) {
      promising.add(HotPlaces.key(fact.rule(), fact.place()));
    }
    reachesMs = Math.max(reachesMs, sure.bindsThroughMs(nowMs));
    return sure;
  }

  private Stream<Fact> provedAt(long place, long sinceMs) {
    int rule = HotPlaces.ruleOf(place);
    PlaceState state = places.of(rule, HotPlaces.placeOf(place)).findings().state();
    return (isSummed(place)
            ? state.summed(Math.max(0, sinceMs), Event.MAX_TIME_MS)
            : state.facts(rule, HotPlaces.placeOf(place), Math.max(0, sinceMs), Mission.NO_END))
        .stream().filter(fact -> !(fact instanceof Near));
  }

  private Stream<Long> proxiesOf(String owner) {
    return proxiesByOwner.getOrDefault(owner, List.of()).stream();
  }

  private String ownerOf(long place) {
    return mission.homeOfPlace(HotPlaces.ruleOf(place), HotPlaces.placeOf(place));
  }

  private Rule ruleOf(long place) {
    return rulebook.rules().get(HotPlaces.ruleOf(place));
  }

  /** Call it between inputs. */
  public void write(ByteWriter out) {
    log.write(out);
    shares.write(out);
    out.varint(promisedToMs).varint(reachesMs).varint(lastForAllRegions);
    out.list(promising, (place, to) -> to.varint(place));
  }

  public void restore(ByteReader in) {
    log.restore(rulebook, in);
    shares.restore(in);
    promisedToMs = in.varint();
    reachesMs = in.varint();
    lastForAllRegions = in.varint();
    promising.addAll(in.list(ByteReader::varint));
  }
}
