package jigsaw.mission.border;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.change.MissionItem;
import jigsaw.core.decide.ClockLag;
import jigsaw.core.decide.Decider;
import jigsaw.core.decide.ExportPosition;
import jigsaw.core.decide.HomeHistory;
import jigsaw.core.decide.Import;
import jigsaw.core.decide.MovedFacts;
import jigsaw.core.decide.Visit;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.BorderNames;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Report;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.RuleSpec;
import jigsaw.core.spec.Tolerance;
import jigsaw.schema.border.BorderExport;
import jigsaw.schema.border.BorderLetter;
import jigsaw.schema.border.BorderReceipt;
import jigsaw.schema.border.VisitedPlace;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's side of another region's export: it translates what comes, and writes the receipts.
 */
final class ImportLane {
  private static final Logger LOG = LoggerFactory.getLogger(ImportLane.class);
  private static final long WARNING_GAP_MS = 600_000;

  /** Beyond this many uncommitted items it drops letters, which are sent again. */
  private static final int MOST_WAITING_ITEMS = 100_000;

  private final Correspondent home;
  private final Crossing.Spell self;
  private final Crossing.Shard shard;
  private final BorderMail mail;
  private final List<EventRequest> questions = new ArrayList<>();
  private final RangeSet knownLost = new RangeSet();
  private int waitingItems;
  private long homeHasEdition;

  private long warnAgainMs = Long.MIN_VALUE;

  // What the last receipt said, and whether the next should not wait.
  private ExportPosition told = ExportPosition.START;
  private List<Long> toldHot = List.of();
  private List<Long> toldVisited = List.of();
  private boolean asked;
  private boolean pressing;

  ImportLane(Correspondent home, Crossing.Spell self, Crossing.Shard shard, BorderMail mail) {
    this.home = home;
    this.self = self;
    this.shard = shard;
    this.mail = mail;
  }

  void hear(int node, BorderLetter letter) {
    BorderExport export = letter.getExport();
    boolean wasSilent = !home.answers();
    if (home.hear(node, letter)) {
      homeHasEdition = export.getEdition();
      asked = true;
      warnOfLag();
      pressing |= wasSilent || letter.getEcho().getSpell() != self.number();
    }
    if (!home.hasComparedClocks()) {
      return;
    }
    Rulebook rules = shard.rules();
    CargoUnpacker cargo = new CargoUnpacker(rules, export.getCargo(), home.region, this::owns);
    cargo.intruders.forEach(this::wantGuest);
    cargo.eventResponses.forEach(shard::take);
    Import.Step step =
        export.hasThrough()
            ? new Import.Step(
                Crossing.positionOf(export.getAfter()), Crossing.positionOf(export.getThrough()))
            : null;
    // Coverage for another edition is sent again in full, and may be from before a rewind.
    boolean covers = step != null && export.getEdition() == edition();
    Map<Integer, List<List<Coverage>>> views =
        covers ? cargo.unpack(export.getCoverageList()) : Map.of();
    if (!rules.mission().tolerance().isNone()) {
      Report moved =
          MovedFacts.forHiddenLag(cargo.facts, home.lag.hidden(home.roundTripMs()), rules);
      cargo.facts.addAll(moved.facts());
      cargo.doubts.addAll(moved.doubts());
    }
    Report report =
        new Report(cargo.facts, step == null ? List.of() : cargo.doubts, cargo.breaches, List.of());
    HomeHistory history = historyIn(letter);
    if ((step != null
            || !history.lostTimes().isEmpty()
            || !report.isEmpty()
            || !cargo.proofs.isEmpty()
            || !cargo.visits.isEmpty())
        && waitingItems < MOST_WAITING_ITEMS) {
      Import part =
          new Import(
              home.region,
              rules.mission().changeNumber(),
              rules.mission().tolerance().isNone() ? ClockLag.NONE : home.lag.tell(),
              history,
              step,
              report,
              cargo.proofs,
              cargo.visits,
              cargo.intrusions,
              List.copyOf(cargo.strangers),
              covers && export.hasFolded() ? cargo.unpack(export.getFolded()) : null,
              views);
      waitingItems += part.size();
      shard.take(part);
    }
  }

  /** Of the lost times, only those that this leader has yet to commit. */
  private HomeHistory historyIn(BorderLetter letter) {
    BorderExport export = letter.getExport();
    if (!FormatChange.LOST_HISTORY.isInUse()) {
      return HomeHistory.NONE;
    }
    return new HomeHistory(
        export.getLatest() ? letter.getSentMs() : 0,
        export.getLostTimes().isEmpty()
            ? new RangeSet()
            : RangeSet.read(CargoUnpacker.readerOf(export.getLostTimes())).minus(knownLost));
  }

  private void warnOfLag() {
    Tolerance tolerance = shard.rules().mission().tolerance();
    long measuredMs = home.lag.nowMs();
    if (!tolerance.isNone()
        && Math.abs(measuredMs) > tolerance.clockMs()
        && self.steadyMs() >= warnAgainMs) {
      warnAgainMs = self.steadyMs() + WARNING_GAP_MS;
      LOG.warn(
          "the time of region {} is up to {} ms {} this one's, so more windows of shared places are too close to call. Give all nodes one source of time",
          home.region,
          Math.abs(measuredMs),
          measuredMs > 0 ? "behind" : "ahead of");
    }
  }

  private void wantGuest(BorderNames.Log log) {
    if (shard.rules().borderNames().agentOf(log) == BorderNames.UNKNOWN) {
      mail.want(home.region, MissionItem.ofAgent(log.agent()), Mission.NO_END);
    }
  }

  void committed(Import part) {
    waitingItems -= part.size();
    knownLost.addAll(part.history().lostTimes());
  }

  private boolean owns(int rule, int place) {
    return shard.owns(rule, place) && !shard.rules().mission().isForeign(rule, place);
  }

  /** The request must name only this region's squads. It leaves with the next {@link #update}. */
  void ask(EventRequest request) {
    questions.add(request);
  }

  /** Writes a receipt, if one is due. */
  void update(Decider committed, List<String> guestSquads, HotPlaces hot) {
    ExportPosition held = committed.importedFrom(home.region);
    Set<Long> shared = committed.foldedBy(home.region);
    List<Long> hotNames = namesOf(hot, shared);
    List<Visit> visits = committed.awaitedVisitsFrom(home.region);
    List<Long> visited = visits.stream().map(Visit::place).toList();
    boolean news =
        pressing
            || !toldVisited.containsAll(visited)
            || !questions.isEmpty()
            || !held.equals(told)
            || !toldHot.containsAll(hotNames);
    List<BorderNames.Log> intruders = committed.intrudersFrom(home.region);
    boolean awaits = !guestSquads.isEmpty() || !visits.isEmpty() || !intruders.isEmpty();
    if (!news && !(home.isOwedALetter() && (asked || awaits))) {
      return;
    }
    intruders.forEach(this::wantGuest);
    CargoPacker cargo = new CargoPacker(shard.rules());
    questions.forEach(cargo::add);
    BorderReceipt.Builder receipt =
        BorderReceipt.newBuilder()
            .setShardCount(shard.shardCount())
            .setHeld(Crossing.packed(held))
            .setEdition(edition())
            .setCargo(cargo.finish())
            .addAllHot(hotNames);
    visits.forEach(visit -> receipt.addVisited(askFor(visit)));
    if (homeHasEdition != edition()) {
      receipt.getGuestsBuilder().addAllNames(guestSquads);
    }
    home.send(BorderLetter.newBuilder().setReceipt(receipt), false);
    questions.clear();
    told = held;
    toldHot = hotNames;
    toldVisited = visited;
    asked = false;
    pressing = false;
  }

  /** This region needs the agent's row, and its home the place. */
  private VisitedPlace askFor(Visit visit) {
    Rulebook rules = shard.rules();
    wantGuest(visit.log());
    RuleSpec rule = rules.mission().rules().get(HotPlaces.ruleOf(visit.place()));
    return VisitedPlace.newBuilder()
        .setRule(rule.name())
        .setName(rule.places().get(HotPlaces.placeOf(visit.place())).name())
        .setPlace(rules.borderNames().ofPlace(visit.place()))
        .setWindows(CargoPacker.bytesOf(visit.windows()::write))
        .build();
  }

  private List<Long> namesOf(HotPlaces places, Set<Long> shared) {
    return places.keys().stream()
        .filter(shared::contains)
        .sorted()
        .map(place -> shard.rules().borderNames().ofPlace(place))
        .toList();
  }

  private long edition() {
    return self.number() + shard.rules().mission().changeNumber();
  }
}
