package jigsaw.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.core.log.DecodedRun;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.Roster;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.decide.coverage.Ownership;
import jigsaw.summary.SquadFold;
import org.jspecify.annotations.Nullable;

/** What a cluster says at one moment, when some agents have not been heard for a while. */
public final class PartialCheck {
  private static final long STREAM = 0;

  private final Mission mission;
  private final List<List<Event>> logs = new ArrayList<>();
  private final Map<Integer, Long> jammedSinceMs = new HashMap<>();
  private final Map<Integer, Integer> sentBeforeJam = new HashMap<>();

  public PartialCheck(Mission mission) {
    this.mission = mission;
    mission.agents().forEach(_ -> logs.add(new ArrayList<>()));
  }

  /** Events come in time order, and are numbered here. */
  public void record(int agent, Event event) {
    List<Event> log = logs.get(agent);
    log.add(event.stamped(log.size() + 1L, event.timeMs()));
  }

  public void jam(int agent, long timeMs) {
    jammedSinceMs.putIfAbsent(agent, timeMs);
    sentBeforeJam.putIfAbsent(agent, logs.get(agent).size());
  }

  /** Ends a jam. The backlog arrives at once. */
  public void restore(int agent) {
    jammedSinceMs.remove(agent);
    sentBeforeJam.remove(agent);
  }

  /** The answer at {@code nowMs} for the window that holds {@code aboutMs}. */
  public Answer answer(int rule, int place, long aboutMs, long nowMs) {
    Rulebook rulebook = new Rulebook(mission);
    Roster roster = rulebook.roster();
    ReportOutbox outbox = ReportOutbox.withDetails();
    List<SquadFold> folds =
        IntStream.range(0, roster.squadCount())
            .mapToObj(squad -> new SquadFold(rulebook, squad, new Heard(), outbox))
            .toList();
    for (int agent = 0; agent < logs.size(); agent++) {
      deliver(agent, jammedSinceMs.getOrDefault(agent, nowMs), folds.get(roster.squadOf(agent)));
    }
    folds.forEach(fold -> fold.reportOverdue(nowMs));
    Decider decider = new Decider(rulebook, Ownership.ALL);
    decider.accept(STREAM, outbox.take(Integer.MAX_VALUE));
    List<Verdict> records = new ArrayList<>(decider.decide(nowMs));
    for (EventRequest eventRequest : decider.eventRequests()) {
      eventRequest
          .squads()
          .forEach(squad -> decider.accept(folds.get(squad).respondTo(eventRequest)));
    }
    records.addAll(decider.decide(nowMs));
    for (Verdict record : records.reversed()) {
      if (record.rule() == rule
          && record.place() == place
          && record.fromMs() <= aboutMs
          && aboutMs < record.toMs()) {
        return record.answer();
      }
    }
    boolean sealed =
        rule == Verdict.LIMITS
            && decider.view().coverageOf(place).sealedThroughMs()
                >= mission.endOf(mission.windowOf(aboutMs));
    return sealed ? Answer.CLEAR : Answer.UNKNOWN;
  }

  private void deliver(int agent, long heardThroughMs, SquadFold fold) {
    List<Event> heard = heard(agent);
    RecordedLog log = new RecordedLog(agent, mission.windowMs());
    long lastMarked = Math.min(mission.windowOf(heardThroughMs) - 1, mission.lastWindow());
    int next = 0;
    for (long window = mission.firstWindow(); window <= lastMarked; window++) {
      while (next < heard.size() && heard.get(next).timeMs() < mission.endOf(window)) {
        log.record(heard.get(next++));
      }
      log.foldThrough(window, fold, new DecodedRun());
    }
    if (next < heard.size()) {
      fold.fold(new EventBatch(agent, heard.subList(next, heard.size())));
    }
  }

  private List<Event> heard(int agent) {
    List<Event> log = logs.get(agent);
    return log.subList(0, sentBeforeJam.getOrDefault(agent, log.size()));
  }

  /** Events arrive in order, so only event requests read any back. */
  private final class Heard implements EventSource {
    @Override
    public @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
      return null;
    }

    @Override
    public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
      heard(agent).forEach(event -> batches.accept(new EventBatch(agent, List.of(event))));
    }
  }
}
