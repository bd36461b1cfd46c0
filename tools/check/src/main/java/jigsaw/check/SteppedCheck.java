package jigsaw.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.decide.coverage.Ownership;
import jigsaw.summary.SquadFold;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's folds and decider in one process. Its caller says what has arrived, and what time
 * it is. Between two decisions, each squad's agents may be fed by a thread of their own.
 */
public final class SteppedCheck {
  /** Does some work for each number below a count, in any order, and returns when all is done. */
  public interface Workers {
    Workers IN_TURN = (count, work) -> IntStream.range(0, count).forEach(work);

    void forEach(int count, IntConsumer work);
  }

  private static final long STREAM = 0;

  private record Squad(SquadFold fold, ReportOutbox outbox, DecodedRun run) {}

  private final Roster roster;
  private final Workers workers;
  private final List<RecordedLog> logs;
  private final List<Squad> squads = new ArrayList<>();
  private final Decider decider;

  public SteppedCheck(Rulebook rulebook, Workers workers) {
    this.workers = workers;
    roster = rulebook.roster();
    logs =
        IntStream.range(0, rulebook.mission().agents().size())
            .mapToObj(agent -> new RecordedLog(agent, rulebook.mission().windowMs()))
            .toList();
    for (int squad = 0; squad < roster.squadCount(); squad++) {
      ReportOutbox outbox = ReportOutbox.withDetails();
      squads.add(
          new Squad(new SquadFold(rulebook, squad, new Kept(), outbox), outbox, new DecodedRun()));
    }
    decider = new Decider(rulebook, Ownership.ALL);
  }

  /** Gives the event its agent's next number. It arrives with the next marker. */
  public void record(int agent, Event event) {
    logs.get(agent).record(event);
  }

  /** Delivers what the agent has recorded, with its marker for this window. */
  public void seal(int agent, long window) {
    Squad squad = squads.get(roster.squadOf(agent));
    logs.get(agent).foldThrough(window, squad.fold, squad.run);
  }

  void sealAll(long window) {
    workers.forEach(
        squads.size(), squad -> roster.members(squad).forEach(agent -> seal(agent, window)));
  }

  /** Delivers what the agent has recorded, and then the rest, with no marker. */
  void deliver(int agent, RecordedLog rest) {
    Squad squad = squads.get(roster.squadOf(agent));
    logs.get(agent).recordAll(rest);
    logs.get(agent).fold(squad.fold, squad.run);
  }

  /** Has each squad report the agents whose markers are overdue, for the next decision. */
  public void reportOverdue(long nowMs) {
    workers.forEach(squads.size(), squad -> squads.get(squad).fold.reportOverdue(nowMs));
  }

  /** The records that the feed gains by this time. */
  public void decide(long nowMs, Consumer<Verdict> out) {
    workers.forEach(squads.size(), squad -> squads.get(squad).fold.catchUp(Integer.MAX_VALUE));
    squads.forEach(squad -> decider.accept(STREAM, squad.outbox.take(Integer.MAX_VALUE)));
    decider.decide(nowMs).forEach(out);
    answerEventRequests();
    decider.decide(nowMs).forEach(out);
  }

  private void answerEventRequests() {
    List<List<EventRequest>> asked =
        squads.stream().<List<EventRequest>>map(_ -> new ArrayList<>()).toList();
    List<List<EventResponse>> answers =
        squads.stream().<List<EventResponse>>map(_ -> new ArrayList<>()).toList();
    for (EventRequest request : decider.eventRequests()) {
      request.squads().forEach(squad -> asked.get(squad).add(request));
    }
    workers.forEach(
        squads.size(),
        squad ->
            asked
                .get(squad)
                .forEach(
                    request -> answers.get(squad).add(squads.get(squad).fold.respondTo(request))));
    answers.forEach(some -> some.forEach(decider::accept));
  }

  /** The room that the delivered events take. */
  long keptBytes() {
    return logs.stream().mapToLong(RecordedLog::foldedBytes).sum();
  }

  /** Drops events that no proof of a budget, and no late emission, will need. */
  public void forgetBefore(long timeMs) {
    logs.forEach(log -> log.forgetBefore(timeMs));
  }

  /** Events arrive in order, so only event requests read any back. */
  private final class Kept implements EventSource {
    @Override
    public @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
      return null;
    }

    @Override
    public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
      logs.get(agent).scan(fromMs, toMs, batches);
    }
  }
}
