package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import jigsaw.core.bytes.MalformedException;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Coverage;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.summary.SquadFold;
import org.jspecify.annotations.Nullable;

/** Folds logs that come in order, as the squads do. The caller checks signatures. */
final class ProofFold implements EventSource {
  private final Rulebook rulebook;
  private final Predicate<Marker> unrevoked;
  private final RangeSet requested;
  private final Consumer<Report> reports;
  private final ReportOutbox outbox = ReportOutbox.withDetails();
  private final Map<Integer, SquadFold> folds = new HashMap<>();
  private final Map<Integer, List<EventBatch>> recent = new HashMap<>();
  private ToLongFunction<Marker> keyGoodUntilMs = _ -> 0;

  /** {@code requested} has the milliseconds whose events an event request may ask for. */
  ProofFold(
      Rulebook rulebook,
      Predicate<Marker> unrevoked,
      RangeSet requested,
      Consumer<Report> reports) {
    this.unrevoked = unrevoked;
    this.rulebook = rulebook;
    this.requested = requested;
    this.reports = reports;
  }

  /** See {@link SquadFold#trustEachKeyUntil}. Call it before anything is folded. */
  void trustEachKeyUntil(ToLongFunction<Marker> goodUntilMs) {
    keyGoodUntilMs = goodUntilMs;
  }

  void add(EventBatch batch) {
    SquadFold fold = ofAgent(batch.agent());
    if (batch.firstSeq() != fold.foldedEvents(batch.agent()).max() + 1) {
      throw new MalformedException(
          nameOf(batch.agent()) + " has a gap or a repeat before event " + batch.firstSeq());
    }
    fold.fold(batch);
    if (!requested.isEmpty()
        && batch.events().stream()
            .anyMatch(event -> requested.contains(LateRecord.unwrapped(event).timeMs()))) {
      recent.computeIfAbsent(batch.agent(), _ -> new ArrayList<>()).add(batch);
    }
  }

  /** Folds the marker, and says whether it sealed the log. */
  boolean seals(Marker marker) {
    SquadFold fold = ofAgent(marker.agent());
    fold.fold(marker);
    fold.catchUp(Integer.MAX_VALUE);
    reports.accept(outbox.take(Integer.MAX_VALUE));
    return coverage(marker.agent()).markedEndMs() == rulebook.mission().endOf(marker.window());
  }

  void skipTo(LogBase base) {
    reports.accept(reportOfSkip(base));
  }

  /** Skips events that the caller has found not to matter, so they leave no doubt. */
  void leaveOutThrough(Marker marker) {
    reports.accept(outbox.take(Integer.MAX_VALUE));
    Report skip = reportOfSkip(LogBase.bare(marker));
    reports.accept(
        new Report(skip.facts(), List.of(), skip.breaches(), skip.coverage(), skip.outlines()));
  }

  private Report reportOfSkip(LogBase base) {
    Coverage before = coverage(base.agent());
    if (!before.received().isEmpty()
        || base.lastSeq() < before.sealedSeq()
        || rulebook.mission().endOf(base.marker().window()) < before.markedEndMs()) {
      throw new MalformedException("the log of " + nameOf(base.agent()) + " cannot skip to here");
    }
    if (!ofAgent(base.agent()).hasPassed(base)) {
      ofAgent(base.agent()).skipTo(base);
    }
    return outbox.take(Integer.MAX_VALUE);
  }

  Coverage coverage(int agent) {
    return ofAgent(agent).coverage(agent);
  }

  SquadFold ofSquad(int squad) {
    return folds.computeIfAbsent(
        squad,
        _ -> {
          SquadFold fold = new SquadFold(rulebook, squad, this, outbox, unrevoked);
          fold.trustEachKeyUntil(keyGoodUntilMs);
          return fold;
        });
  }

  private SquadFold ofAgent(int agent) {
    return ofSquad(rulebook.roster().squadOf(agent));
  }

  String nameOf(int agent) {
    return rulebook.mission().agents().get(agent).name();
  }

  /** Events are folded in order, so none is read back by number. */
  @Override
  public @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
    return null;
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    recent.getOrDefault(agent, List.of()).forEach(batches);
  }
}
