package jigsaw.agent;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.decide.coverage.Ownership;
import jigsaw.summary.SquadFold;

/** Judges what a {@link FakeSquad} holds with the cluster's fold and decider, by its markers. */
public final class SquadVerdicts implements EventSource {
  private final FakeSquad squad;
  private final ReportOutbox outbox = new ReportOutbox();
  private final Decider decider;
  private final List<Verdict> records = new ArrayList<>();
  private Mission mission;
  private SquadFold fold;

  public SquadVerdicts(FakeSquad squad, Mission mission) {
    this.squad = squad;
    this.mission = mission;
    Rulebook rulebook = new Rulebook(mission);
    fold = new SquadFold(rulebook, 0, this, outbox);
    decider = new Decider(rulebook, Ownership.ALL);
  }

  /** Takes these markers in turn, each after the events that it seals and before any later one. */
  SquadVerdicts take(Iterable<Marker> markers) {
    for (Marker marker : markers) {
      for (Event event : squad.events.headMap(marker.lastSeq(), true).values()) {
        fold.fold(new EventBatch(0, List.of(event)));
      }
      fold.fold(marker);
      decide();
    }
    return this;
  }

  public SquadVerdicts takeAll() {
    return take(squad.markers.values());
  }

  /** Goes on from a checkpoint under the changed mission, as a replica does. */
  SquadVerdicts follow(Mission changed) {
    ByteWriter checkpoint = new ByteWriter();
    fold.write(checkpoint);
    mission = changed;
    Rulebook rulebook = new Rulebook(changed);
    decider.amend(rulebook, Ownership.ALL);
    fold = new SquadFold(rulebook, 0, this, outbox);
    fold.restore(new ByteReader(checkpoint.toBytes()));
    fold.reportAllCoverage();
    return this;
  }

  /** The windows for which the rule has ever been given as Clear. */
  public RangeSet clearWindows(int rule) {
    RangeSet windows = new RangeSet();
    records.stream()
        .filter(record -> record.rule() == rule && record.isAllClear())
        .forEach(
            clear ->
                windows.add(mission.windowOf(clear.fromMs()), mission.windowOf(clear.toMs() - 1)));
    return windows;
  }

  private void decide() {
    fold.catchUp(Integer.MAX_VALUE);
    decider.accept(0, outbox.take(Integer.MAX_VALUE));
    records.addAll(decider.decide(fold.coverage(0).markedEndMs()));
  }

  @Override
  public EventBatch read(int agent, long fromSeq, long throughSeq) {
    return new EventBatch(
        0, LongStream.rangeClosed(fromSeq, throughSeq).mapToObj(squad.events::get).toList());
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    batches.accept(read(0, 1, fold.foldedEvents(0).max()));
  }
}
