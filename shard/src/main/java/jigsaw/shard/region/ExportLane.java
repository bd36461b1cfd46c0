package jigsaw.shard.region;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.BorderNames;
import jigsaw.core.rule.Rulebook;
import jigsaw.decide.Decider;
import jigsaw.decide.region.ExportItems;
import jigsaw.decide.region.ExportLog;
import jigsaw.decide.region.Exports;
import jigsaw.decide.region.state.ExportPosition;
import jigsaw.schema.border.BorderExport;
import jigsaw.schema.border.BorderLetter;
import jigsaw.schema.border.BorderReceipt;
import jigsaw.schema.border.FoldedWindows;
import jigsaw.schema.border.GuestViews;
import jigsaw.wire.report.SendPacer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one shard of another region what it lacks of the export. It goes on from what that shard
 * says it has, and goes back there whenever receipts stop making progress.
 */
final class ExportLane {
  private static final long FIRST_PATIENCE_MS = 200;
  private static final long MOST_PATIENCE_MS = 8000;
  private static final int MOST_MESSAGES_IN_FLIGHT = 256;
  private static final int MOST_PAGES_IN_FLIGHT = 4;

  /**
   * A window's markers come within a few hundred milliseconds, and each resends its whole squad.
   */
  private static final long COVERAGE_GAP_MS = 100;

  private static final int FACTS_IN_A_MESSAGE = 2048;
  private static final int MOST_LIVE_FACTS_OF_A_PLACE = 32_768;
  private static final long FIRST_LIVE_REPEAT_MS = 2000;

  private record Unconfirmed(ExportPosition through, long sentMs) {}

  final RemoteLeader owner;
  private final Crossing.Tenure self;
  private final Crossing.Shard shard;

  // What the owner has said.
  private ExportPosition held = ExportPosition.START;
  private long edition;
  private List<String> guestSquads = List.of();

  /** Where the owner is once all messages have arrived, and where each of those brings it. */
  private ExportPosition sent = ExportPosition.START;

  private final Deque<Unconfirmed> inFlight = new ArrayDeque<>();
  private final SendPacer pacer = new SendPacer();

  /** The log has nothing unsent for the owner up to this number. */
  private long scanned;

  /** The owner hears in each window that nothing has happened, or a loss would cast doubt on it. */
  private long toldWindow;

  private long lastEnd;
  private boolean mustGoBack = true;
  private long progressMs;
  private long behindUntilMs;
  private long patienceMs = FIRST_PATIENCE_MS;
  private boolean reading;

  // The coverage that has been sent.
  private @Nullable Exports coveredBy;
  private long coveredRevision;
  private Map<Long, RangeSet> folded = Map.of();
  private long coveredMs;

  // What has gone ahead of a backlog.
  private long aheadThrough;
  private long liveDueMs;
  private long liveRepeatMs;

  ExportLane(RemoteLeader owner, Crossing.Tenure self, Crossing.Shard shard) {
    this.owner = owner;
    this.self = self;
    this.shard = shard;
  }

  void hear(BorderReceipt receipt) {
    ExportPosition said = Crossing.positionOf(receipt.getHeld());
    if (!said.equals(held)) {
      progressMs = self.steadyMs();
      patienceMs = Math.max(FIRST_PATIENCE_MS, patienceMs * 3 / 4);
    }
    behindUntilMs = receipt.getBehind() ? self.steadyMs() + MOST_PATIENCE_MS : 0;
    held = said;
    inFlight.stream()
        .filter(step -> held.includes(step.through))
        .findFirst()
        .ifPresent(step -> pacer.onConfirmed(self.steadyMs() - step.sentMs));
    inFlight.removeIf(step -> held.includes(step.through));
    mustGoBack |= inFlight.isEmpty() && !held.equals(sent);
    if (receipt.hasGuests() && receipt.getEdition() != edition) {
      edition = receipt.getEdition();
      pacer.reset();
      guestSquads = receipt.getGuests().getNamesList();
      mustGoBack = true;
    }
  }

  boolean hasGuests() {
    return !guestSquads.isEmpty();
  }

  /** Whether the owner has, or needs nothing of, the log up to that number. */
  boolean hasDelivered(long number) {
    return !mustGoBack && inFlight.isEmpty() && scanned >= number;
  }

  /** Sends what is due. */
  void update(Exports exports) {
    if (!owner.answers() && !isOwnerBehind()) {
      mustGoBack = true;
      patienceMs = FIRST_PATIENCE_MS;
      liveRepeatMs = 0;
    } else if (!exports.isWithheld()) {
      long allowedMs = patienceMs + 2 * (owner.roundTripMs() + pacer.slownessMs(0));
      if (!inFlight.isEmpty() && self.steadyMs() - progressMs > allowedMs && !isOwnerBehind()) {
        mustGoBack = true;
        patienceMs = Math.min(2 * patienceMs, MOST_PATIENCE_MS);
      }
      if (mustGoBack) {
        goBack(exports.log());
      }
      if (exports.log().isInMemoryAfter(scanned)) {
        sendLatest(exports);
      } else {
        sendAhead(exports);
        readPage(exports);
      }
    }
    if (owner.isOwedAMessage()) {
      send(BorderExport.newBuilder(), false);
    }
  }

  /** Such an owner may be silent for seconds. Going back would send all it holds once more. */
  private boolean isOwnerBehind() {
    return behindUntilMs != 0 && self.steadyMs() < behindUntilMs;
  }

  private void goBack(ExportLog log) {
    mustGoBack = false;
    inFlight.clear();
    sent = held;
    scanned = log.sharedWith(held);
    coveredBy = null;
  }

  private void sendLatest(Exports exports) {
    ExportPosition end = exports.log().end();
    if ((liveRepeatMs > 0 && !inFlight.isEmpty()) || inFlight.size() >= MOST_MESSAGES_IN_FLIGHT) {
      // The backlog's last pages take another way, on which a message would overtake them.
      sendAhead(exports);
      return;
    }
    liveRepeatMs = 0;
    // Two messages with one end could not be told apart by their receipts.
    if (end.number() <= lastEnd || !pacer.maySend(inFlight.size(), waitMs(), self.steadyMs())) {
      return;
    }
    PayloadPacker payload = payloadOf(exports, exports.log().after(scanned));
    scanned = end.number();
    BorderExport.Builder export = BorderExport.newBuilder();
    addCoverage(exports, payload, export);
    long window = shard.rules().mission().windowOf(self.timeMs());
    // With a position that is no longer in memory, the owner would seem to have a backlog.
    if (!payload.isEmpty()
        || export.hasFolded()
        || export.getCoverageCount() > 0
        || (window > toldWindow && hasGuests())
        || !exports.log().isInMemoryAfter(exports.log().sharedWith(sent))) {
      sendStep(export.setCargo(payload.finish()).setLatest(true), end, false);
      toldWindow = window;
      lastEnd = end.number();
    }
  }

  private void addCoverage(Exports exports, PayloadPacker payload, BorderExport.Builder export) {
    boolean anew = !exports.equals(coveredBy);
    // Coverage is most of what an owner must take, and a slow one can do with the latest.
    long gapMs = Math.max(payload.isEmpty() ? COVERAGE_GAP_MS : 0, pacer.slownessMs(waitMs()));
    if (!anew && self.steadyMs() - coveredMs < gapMs) {
      return;
    }
    Rulebook rules = shard.rules();
    int changeNumber = exports.foldedChangeNumber();
    Map<Long, RangeSet> nowFolded = exports.folded(owner.region, changeNumber);
    if (anew || !nowFolded.equals(folded)) {
      FoldedWindows.Builder windows = export.getFoldedBuilder();
      nowFolded.forEach(
          (place, its) ->
              windows
                  .addPlaces(rules.borderNames().ofPlace(place))
                  .addWindows(PayloadPacker.bytesOf(its::write)));
    }
    // The views that the owner has may be those of replicas that had not folded a new place.
    boolean all = anew || !nowFolded.keySet().equals(folded.keySet());
    for (String name : guestSquads) {
      int squad = rules.borderNames().squadNamed(name);
      if (squad == BorderNames.UNKNOWN || rules.mission().homes().isGuestSquad(name)) {
        if (all) {
          export.addCoverage(GuestViews.newBuilder().setSquad(name));
        }
      } else if (all || exports.hasChanged(squad, coveredRevision)) {
        export.addCoverage(payload.pack(squad, exports.views(squad, changeNumber)));
      }
    }
    coveredBy = exports;
    coveredRevision = exports.coverageRevision();
    coveredMs = self.steadyMs();
    folded = nowFolded;
  }

  private void readPage(Exports exports) {
    if (reading || inFlight.size() >= MOST_PAGES_IN_FLIGHT) {
      return;
    }
    reading = true;
    long after = scanned;
    read(after, exports.log().pageAfter(after, shard.rules()));
  }

  private void read(long after, Function<LongFunction<byte[]>, ExportItems> task) {
    shard.read(
        task,
        page -> {
          Decider committed = shard.committed();
          if (page != null && committed != null && !page.omitted().isEmpty()) {
            read(after, committed.border().exports().completing(page, owner.region));
            return;
          }
          reading = false;
          if (page != null && committed != null) {
            sendPage(committed.border().exports(), after, page);
            update(committed.border().exports());
          }
        });
  }

  private void sendPage(Exports exports, long after, ExportItems page) {
    if (after == scanned && !mustGoBack && !exports.isWithheld()) {
      scanned = page.through();
      sendStep(
          BorderExport.newBuilder().setCargo(payloadOf(exports, page).finish()),
          new ExportPosition(exports.log().end().history(), scanned),
          true);
    }
  }

  /**
   * No live Violation waits for a backlog: first goes all that the latest windows rest on, and then
   * each new fact. Nobody acknowledges those, so the first part is repeated, ever more seldom.
   */
  private void sendAhead(Exports exports) {
    if (liveRepeatMs > 0 && !pacer.maySend(Integer.MAX_VALUE, waitMs(), self.steadyMs())) {
      return;
    }
    pacer.onSent(self.steadyMs());
    if (liveRepeatMs == 0) {
      aheadThrough = exports.log().end().number();
    }
    if (liveRepeatMs == 0 || (self.steadyMs() >= liveDueMs && !isOwnerBehind())) {
      liveRepeatMs = Math.max(FIRST_LIVE_REPEAT_MS, 2 * liveRepeatMs);
      liveDueMs = self.steadyMs() + liveRepeatMs;
      exports
          .liveFacts(owner.region)
          .flatMap(all -> all.stream().skip(Math.max(0, all.size() - MOST_LIVE_FACTS_OF_A_PLACE)))
          .gather(Gatherers.windowFixed(FACTS_IN_A_MESSAGE))
          .forEach(
              some -> {
                PayloadPacker payload = new PayloadPacker(shard.rules());
                some.forEach(payload::add);
                sendAtOnce(payload);
              });
    }
    sendAtOnce(payloadOf(exports, exports.log().after(aheadThrough)));
    aheadThrough = exports.log().end().number();
  }

  /** Sends what needs no place in the stream. */
  void sendAtOnce(PayloadPacker payload) {
    if (!payload.isEmpty()) {
      send(BorderExport.newBuilder().setCargo(payload.finish()), false);
    }
  }

  private PayloadPacker payloadOf(Exports exports, ExportItems items) {
    return new PayloadPacker(shard.rules()).add(exports.standing(items), owner.region);
  }

  private void sendStep(BorderExport.Builder export, ExportPosition through, boolean backlog) {
    progressMs = inFlight.isEmpty() ? self.steadyMs() : progressMs;
    send(export.setAfter(Crossing.packed(sent)).setThrough(Crossing.packed(through)), backlog);
    sent = through;
    inFlight.add(new Unconfirmed(through, self.steadyMs()));
    pacer.onSent(self.steadyMs());
  }

  /** The age of the oldest message that the owner has not committed. */
  private long waitMs() {
    return inFlight.isEmpty() ? 0 : self.steadyMs() - inFlight.getFirst().sentMs;
  }

  private void send(BorderExport.Builder export, boolean backlog) {
    if (!shard.lostTimes().isEmpty()) {
      export.setLostTimes(PayloadPacker.bytesOf(shard.lostTimes()::write));
    }
    export.setEdition(edition).setNewsEdition(shard.news().edition());
    owner.send(BorderLetter.newBuilder().setExport(export), backlog);
  }
}
