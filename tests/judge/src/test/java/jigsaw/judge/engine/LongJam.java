package jigsaw.judge.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.Marker;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.decide.coverage.Ownership;
import jigsaw.judge.oracle.Trace;
import jigsaw.summary.SquadFold;
import org.jspecify.annotations.Nullable;

/** Plays a trace in which one agent delivers nothing until the mission has ended. */
final class LongJam implements EventSource {
  private final Rulebook rulebook;
  private final Mission mission;
  private final Trace trace;
  private final ReportOutbox outbox = new ReportOutbox();
  private final List<SquadFold> folds;
  private final List<DigestChain> chains = new ArrayList<>();
  private final int[] sent;
  private final Decider decider;
  private final List<Verdict> settled = new ArrayList<>();

  private LongJam(Trace trace) {
    this.trace = trace;
    mission = trace.mission();
    rulebook = new Rulebook(mission);
    folds =
        IntStream.range(0, rulebook.roster().squadCount())
            .mapToObj(squad -> new SquadFold(rulebook, squad, this, outbox))
            .toList();
    mission.agents().forEach(_ -> chains.add(new DigestChain(mission.windowMs())));
    sent = new int[mission.agents().size()];
    decider = new Decider(rulebook, Ownership.ALL);
  }

  static List<Verdict> settledRecords(Trace trace, int jammed) {
    LongJam run = new LongJam(trace);
    Mission mission = trace.mission();
    for (long window = mission.firstWindow(); window <= mission.lastWindow(); window++) {
      for (int agent = 0; agent < mission.agents().size(); agent++) {
        if (agent != jammed) {
          run.deliver(agent, window);
        }
      }
      run.decide(mission.endOf(window));
    }
    for (long window = mission.firstWindow(); window <= mission.lastWindow(); window++) {
      run.deliver(jammed, window);
      run.decide(mission.endsMs() + 1);
    }
    return run.settled;
  }

  private void deliver(int agent, long window) {
    List<Event> events = new ArrayList<>();
    while (sent[agent] < trace.log(agent).size()
        && trace.log(agent).timeMs(sent[agent] + 1) < mission.endOf(window)) {
      events.add(trace.log(agent).event(++sent[agent]));
    }
    SquadFold fold = folds.get(rulebook.roster().squadOf(agent));
    if (!events.isEmpty()) {
      events.forEach(chains.get(agent)::add);
      fold.fold(new EventBatch(agent, events));
    }
    byte[] unsigned = new byte[Marker.SIGNATURE_BYTES];
    fold.fold(new Marker(agent, window, sent[agent], chains.get(agent).close(), true, unsigned));
  }

  private void decide(long nowMs) {
    for (int round = 0; round < 3; round++) {
      decider.accept(0, outbox.take(Integer.MAX_VALUE));
      decider.decide(nowMs).stream().filter(Verdict::settled).forEach(settled::add);
      for (EventRequest eventRequest : decider.eventRequests()) {
        eventRequest
            .squads()
            .forEach(squad -> decider.accept(folds.get(squad).respondTo(eventRequest)));
      }
    }
  }

  @Override
  public @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
    return null;
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    if (sent[agent] > 0) {
      batches.accept(new EventBatch(agent, trace.log(agent).events().subList(0, sent[agent])));
    }
  }
}
