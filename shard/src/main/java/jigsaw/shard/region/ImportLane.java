package jigsaw.shard.region;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jigsaw.core.bytes.FormatChange;
import jigsaw.core.change.MissionItem;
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
import jigsaw.decide.Decider;
import jigsaw.decide.region.MovedFacts;
import jigsaw.decide.region.state.ClockLag;
import jigsaw.decide.region.state.ExportPosition;
import jigsaw.decide.region.state.HomeHistory;
import jigsaw.decide.region.state.Import;
import jigsaw.decide.region.state.OutOfBoundsPiece;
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

  /**
   * Beyond this many uncommitted items it drops messages, which are sent again. Those that have
   * come ahead of their turn have as much room again.
   */
  private static final int MOST_WAITING_ITEMS = 100_000;

  /** Behind more items than this, a proved Violation does not wait for its message's turn. */
  private static final int SHORT_LINE_ITEMS = 500;

  private static final long BEHIND_MS = 150;

  private final RemoteLeader home;
  private final Crossing.Tenure self;
  private final Crossing.Shard shard;
  private final BorderMail mail;
  private final List<EventRequest> questions = new ArrayList<>();
  private final NewsLane placeNews;
  private final RangeSet knownLost = new RangeSet();
  private int waitingItems;

  /** When each of the ordered parts came that are not committed yet. */
  private final Deque<Long> stepsTakenMs = new ArrayDeque<>();

  private long homeHasEdition;

  private long warnAgainMs = Long.MIN_VALUE;

  // What the last receipt said, and whether the next should not wait.
  private ExportPosition told = ExportPosition.START;
  private List<Long> toldHot = List.of();
  private List<Long> toldCrowded = List.of();
  private List<Long> toldVisited = List.of();
  private boolean asked;
  private boolean pressing;

  ImportLane(RemoteLeader home, Crossing.Tenure self, Crossing.Shard shard, BorderMail mail) {
    this.home = home;
    this.self = self;
    this.shard = shard;
    this.mail = mail;
    placeNews = new NewsLane(self, shard);
  }

  void hear(int node, BorderLetter message) {
    BorderExport export = message.getExport();
    boolean wasSilent = !home.answers();
    if (home.hear(node, message)) {
      homeHasEdition = export.getEdition();
      placeNews.hear(export.getNewsEdition(), wasSilent);
      asked = true;
      warnOfLag();
      pressing |= wasSilent || message.getEcho().getSpell() != self.number();
    }
    if (!home.hasComparedClocks()) {
      return;
    }
    Rulebook rules = shard.rules();
    PayloadUnpacker payload =
        new PayloadUnpacker(rules, export.getCargo(), home.region, this::owns);
    payload.outOfBoundsAgents.forEach(this::wantGuest);
    payload.eventResponses.forEach(shard::take);
    Import.Step step =
        export.hasThrough()
            ? new Import.Step(
                Crossing.positionOf(export.getAfter()), Crossing.positionOf(export.getThrough()))
            : null;
    // Coverage for another edition is sent again in full, and may be from before a rewind.
    boolean covers = step != null && export.getEdition() == edition();
    Map<Integer, List<List<Coverage>>> views =
        covers ? payload.unpack(export.getCoverageList()) : Map.of();
    if (!rules.mission().tolerance().isNone()) {
      Report moved =
          MovedFacts.forHiddenLag(payload.facts, home.lag.hidden(home.roundTripMs()), rules);
      payload.facts.addAll(moved.facts());
      payload.doubts.addAll(moved.doubts());
    }
    Report report =
        new Report(
            payload.facts, step == null ? List.of() : payload.doubts, payload.breaches, List.of());
    HomeHistory history = historyIn(message);
    if ((step != null
            || !history.lostTimes().isEmpty()
            || !report.isEmpty()
            || !payload.proofs.isEmpty()
            || !payload.outOfBoundsPieces.isEmpty())
        && waitingItems < (step == null ? 2 : 1) * MOST_WAITING_ITEMS) {
      Import part =
          new Import(
              home.region,
              rules.mission().changeNumber(),
              rules.mission().tolerance().isNone() ? ClockLag.NONE : home.lag.tell(),
              history,
              step,
              report,
              payload.proofs,
              payload.outOfBoundsPieces,
              payload.outOfBoundsAreas,
              List.copyOf(payload.strangers),
              covers && export.hasFolded() ? payload.unpack(export.getFolded()) : null,
              views);
      if (step != null && waitingItems > SHORT_LINE_ITEMS && !part.proofs().isEmpty()) {
        take(part.proofsAlone());
      }
      take(part);
    }
  }

  private void take(Import part) {
    waitingItems += part.size();
    if (part.step() != null) {
      stepsTakenMs.add(self.steadyMs());
    }
    shard.take(part);
  }

  /** Of the lost times, only those that this leader has yet to commit. */
  private HomeHistory historyIn(BorderLetter message) {
    BorderExport export = message.getExport();
    return new HomeHistory(
        export.getLatest() ? message.getSentMs() : 0,
        export.getLostTimes().isEmpty()
            ? new RangeSet()
            : RangeSet.read(PayloadUnpacker.readerOf(export.getLostTimes())).minus(knownLost));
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
    if (part.step() != null) {
      stepsTakenMs.poll();
    }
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
  void update(Decider committed, List<String> guestSquads, HotPlaces hot, HotPlaces crowded) {
    ExportPosition held = committed.border().importedFrom(home.region);
    Set<Long> shared = committed.border().foldedBy(home.region);
    List<Long> hotNames = namesOf(hot, shared);
    List<Long> crowdedNames =
        FormatChange.CROWDED_PLACES.isInUse() ? namesOf(crowded, shared) : List.of();
    List<OutOfBoundsPiece> outOfBoundsPieces =
        committed.border().awaitedOutOfBoundsPiecesFrom(home.region);
    List<Long> visited = outOfBoundsPieces.stream().map(OutOfBoundsPiece::place).toList();
    boolean news =
        placeNews.isDue(shared)
            || pressing
            || !toldVisited.containsAll(visited)
            || !questions.isEmpty()
            || !held.equals(told)
            || !toldHot.containsAll(hotNames)
            || !toldCrowded.containsAll(crowdedNames);
    List<BorderNames.Log> outOfBoundsAgents = committed.border().outOfBoundsAgentsFrom(home.region);
    boolean awaits =
        !guestSquads.isEmpty() || !outOfBoundsPieces.isEmpty() || !outOfBoundsAgents.isEmpty();
    if (!news && !(home.isOwedAMessage() && (asked || awaits))) {
      return;
    }
    outOfBoundsAgents.forEach(this::wantGuest);
    PayloadPacker payload = new PayloadPacker(shard.rules());
    questions.forEach(payload::add);
    BorderReceipt.Builder receipt =
        BorderReceipt.newBuilder()
            .setShardCount(shard.shardCount())
            .setHeld(Crossing.packed(held))
            .setEdition(edition())
            .setCargo(payload.finish())
            .setBehind(isBehind() && FormatChange.REPORT_CREDIT.isInUse())
            .addAllHot(hotNames)
            .addAllCrowded(crowdedNames);
    outOfBoundsPieces.forEach(outOfBoundsPiece -> receipt.addVisited(askFor(outOfBoundsPiece)));
    placeNews.addTo(receipt);
    if (homeHasEdition != edition()) {
      receipt.getGuestsBuilder().addAllNames(guestSquads);
    }
    home.send(BorderLetter.newBuilder().setReceipt(receipt), false);
    questions.clear();
    told = held;
    toldHot = hotNames;
    toldCrowded = crowdedNames;
    toldVisited = visited;
    asked = false;
    pressing = false;
  }

  private boolean isBehind() {
    return !stepsTakenMs.isEmpty() && self.steadyMs() - stepsTakenMs.getFirst() > BEHIND_MS;
  }

  /** This region needs the agent's row, and its home the place. */
  private VisitedPlace askFor(OutOfBoundsPiece outOfBoundsPiece) {
    Rulebook rules = shard.rules();
    wantGuest(outOfBoundsPiece.log());
    RuleSpec rule = rules.mission().rules().get(HotPlaces.ruleOf(outOfBoundsPiece.place()));
    return VisitedPlace.newBuilder()
        .setRule(rule.name())
        .setName(rule.places().get(HotPlaces.placeOf(outOfBoundsPiece.place())).name())
        .setPlace(rules.borderNames().ofPlace(outOfBoundsPiece.place()))
        .setWindows(PayloadPacker.bytesOf(outOfBoundsPiece.windows()::write))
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
