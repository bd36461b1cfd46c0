package jigsaw.core.decide;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Breach;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Doubt;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Hindsight;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Near;
import jigsaw.core.report.ProvedViolation;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.PlaceState;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Span;
import jigsaw.core.verdict.Verdict;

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
  private final Supplier<Hindsight> hindsight;
  private final ExportLog log;
  private Rulebook rulebook;
  private Mission mission;

  /** The foreign places that this shard judges, each a {@link HotPlaces#key}. */
  private List<Long> proxies;

  /** The same, by their owner. */
  private Map<String, List<Long>> proxiesByOwner;

  /** By rule and agent, whether its bound touches a proxy. It only saves work. */
  private final Map<Long, Boolean> atBorder = new HashMap<>();

  /** The proxies at which an {@code off} promises a stay beyond {@link #promisedToMs}. */
  private final NavigableSet<Long> promising = new TreeSet<>();

  private long promisedToMs;
  private long reachesMs;
  private long lastForAllRegions;

  // What the present input has brought.
  private final ReportOutbox taken = new ReportOutbox();
  private final List<ProvedViolation> proofs = new ArrayList<>();
  private final List<Long> opened = new ArrayList<>();

  Exports(
      Rulebook rulebook,
      PlaceDeciders places,
      FleetCoverage coverage,
      Archive archive,
      Supplier<Hindsight> hindsight) {
    this.places = places;
    this.coverage = coverage;
    this.hindsight = hindsight;
    this.rulebook = rulebook;
    mission = rulebook.mission();
    listProxies();
    log = new ExportLog(archive);
  }

  private void listProxies() {
    proxies =
        places.all().stream()
            .map(PlaceDecider::hotKey)
            .filter(place -> !ownerOf(place).equals(mission.homes().own()))
            .toList();
    proxiesByOwner = proxies.stream().collect(Collectors.groupingBy(this::ownerOf));
  }

  void follow(Rulebook next) {
    Set<Long> before = new HashSet<>(proxies);
    rulebook = next;
    mission = next.mission();
    listProxies();
    proxies.stream().filter(place -> !before.contains(place)).forEach(opened::add);
    atBorder.clear();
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
  boolean isKept() {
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

  /** What still holds of logged items, after the orders since. */
  public ExportItems standing(ExportItems items) {
    Report logged = items.report();
    Report left =
        new Report(
            logged.facts().stream()
                .flatMap(fact -> Stream.ofNullable(fact.standing(hindsight.get())))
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
  void note(Report report, Predicate<Breach> excused) {
    for (Breach breach : report.breaches()) {
      Breach.Pieces pieces = breach.pieces();
      if (pieces != null
          && mission.isForeign(pieces.rule(), pieces.place())
          && !excused.test(breach)) {
        taken.breach(breach);
      }
    }
    report.doubts().stream().filter(this::mayConcernOthers).forEach(taken::doubt);
    for (Fact fact : report.facts()) {
      if (mission.isForeign(fact.rule(), fact.place()) && places.owns(fact.rule(), fact.place())) {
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

  private boolean mayConcernOthers(Doubt doubt) {
    if (doubt.place() != Doubt.ANY_PLACE) {
      return doubt.place() < mission.rules().get(doubt.rule()).places().size()
          && mission.isForeign(doubt.rule(), doubt.place());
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
        .filter(place -> HotPlaces.ruleOf(place) == rule)
        .anyMatch(
            place -> Bounds.touches(rulebook, loosest, ruleOf(place), HotPlaces.placeOf(place)));
  }

  /** Takes a Violation that this shard shows at a foreign place. */
  void noteShown(Verdict violation) {
    if (!isKept()) {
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
  void endInput(long nowMs) {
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
   * An order here may end the stay that an {@code off} promises, while the owner is cut off and
   * would go on proving crowds by it. So such a stay is exported a window at a time. Call this
   * before the time moves any state to the archive.
   */
  void extendPromises(long nowMs) {
    long window = Math.min(mission.windowOf(nowMs + PROMISE_LEAD_MS), mission.lastWindow());
    long toMs = mission.endOf(window);
    if (toMs > promisedToMs) {
      promising.forEach(place -> provedAt(place, promisedToMs).forEach(taken::fact));
      promising.clear();
      promisedToMs = toMs;
    }
  }

  private Fact exportable(Fact fact, long nowMs) {
    if (fact instanceof Near) {
      reachesMs = Math.max(reachesMs, Math.min(fact.throughMs(), Math.max(fact.fromMs(), nowMs)));
      return fact;
    }
    Fact sure = fact.promisedOnlyUntil(promisedToMs);
    if (!sure.equals(fact)) {
      promising.add(HotPlaces.key(fact.rule(), fact.place()));
    }
    reachesMs = Math.max(reachesMs, sure.throughMs());
    return sure;
  }

  private Stream<Fact> provedAt(long place, long sinceMs) {
    int rule = HotPlaces.ruleOf(place);
    PlaceState state = places.of(rule, HotPlaces.placeOf(place)).findings().state();
    return state
        .facts(rule, HotPlaces.placeOf(place), Math.max(0, sinceMs), Mission.NO_END)
        .stream()
        .filter(fact -> !(fact instanceof Near));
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
  void write(ByteWriter out) {
    log.write(out);
    out.varint(promisedToMs).varint(reachesMs).varint(lastForAllRegions);
    out.list(promising, (place, to) -> to.varint(place));
  }

  void restore(ByteReader in) {
    log.restore(rulebook, in);
    promisedToMs = in.varint();
    reachesMs = in.varint();
    lastForAllRegions = in.varint();
    promising.addAll(in.list(ByteReader::varint));
  }
}
