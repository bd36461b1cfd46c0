package jigsaw.judge.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Amendment;
import jigsaw.core.decide.Decider;
import jigsaw.core.decide.Ownership;
import jigsaw.core.fold.SquadFold;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.Marker;
import jigsaw.core.report.Inquiry;
import jigsaw.core.report.Outbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.sample.Field;

/** One shard and one replica of each squad on {@link Field}, which a test moves step by step. */
final class ScriptedShard implements EventSource {
  static final int SITES = 0;
  static final int ZONES = 1;
  static final int CELLS = 2;

  private final Outbox outbox = new Outbox();
  private final Map<Integer, List<Event>> logs = new HashMap<>();
  private final List<Verdict> feed = new ArrayList<>();
  private Rulebook rulebook;
  private List<SquadFold> folds;
  private Decider decider;

  ScriptedShard(AgentSpec... agents) {
    rulebook = new Rulebook(Field.mission(agents).endingAt(Mission.NO_END));
    folds = newFolds();
    decider = new Decider(rulebook, Ownership.ALL);
  }

  static long at(long seconds) {
    return Field.START_MS + seconds * 1000;
  }

  Mission mission() {
    return rulebook.mission();
  }

  List<Verdict> feed() {
    return feed;
  }

  void follow(Amendment change) {
    ByteWriter saved = new ByteWriter();
    decider.write(saved);
    folds.forEach(fold -> fold.write(saved));
    rulebook = new Rulebook(change.mission());
    folds = newFolds();
    decider = new Decider(rulebook, Ownership.ALL);
    ByteReader in = new ByteReader(saved.toBytes());
    decider.restore(in);
    decider.fence(Mission.NO_END);
    folds.forEach(fold -> fold.restore(in));
    folds.forEach(SquadFold::reportAllCoverage);
  }

  void record(int agent, Event event) {
    Event numbered = event.stamped(log(agent).size() + 1, event.timeMs());
    log(agent).add(numbered);
    foldOf(agent).fold(new EventBatch(agent, List.of(numbered)));
  }

  /** The agents send their markers for the window that ends then. */
  void seal(long seconds, int... agents) {
    for (int agent : agents) {
      DigestChain chain = new DigestChain(mission().windowMs());
      log(agent).forEach(chain::add);
      long window = mission().windowOf(at(seconds) - 1);
      foldOf(agent)
          .fold(new Marker(agent, window, log(agent).size(), chain.close(), true, new byte[64]));
    }
  }

  /** Delivers all reports and answers all inquiries. */
  void decide(long seconds) {
    long nowMs = at(seconds);
    folds.forEach(fold -> fold.catchUp(Integer.MAX_VALUE));
    for (int round = 0; round == 0 || (round < 1000 && !decider.inquiries().isEmpty()); round++) {
      for (Inquiry inquiry : decider.inquiries()) {
        inquiry.squads().forEach(squad -> decider.accept(folds.get(squad).testify(inquiry)));
      }
      decider.accept(1, outbox.take(Integer.MAX_VALUE));
      feed.addAll(decider.decide(nowMs));
    }
    folds.forEach(fold -> fold.reportOverdue(nowMs));
  }

  /** The latest record of the rule's near place for that time. */
  Verdict verdict(int rule, long seconds) {
    return feed.stream()
        .filter(record -> record.rule() == rule && record.place() == 0)
        .filter(record -> record.fromMs() <= at(seconds) && at(seconds) < record.toMs())
        .toList()
        .getLast();
  }

  @Override
  public EventBatch read(int agent, long firstSeq, long lastSeq) {
    return new EventBatch(
        agent, List.copyOf(log(agent).subList((int) firstSeq - 1, (int) lastSeq)));
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    log(agent).forEach(event -> batches.accept(new EventBatch(agent, List.of(event))));
  }

  private List<Event> log(int agent) {
    return logs.computeIfAbsent(agent, _ -> new ArrayList<>());
  }

  private SquadFold foldOf(int agent) {
    return folds.get(rulebook.roster().squadOf(agent));
  }

  private List<SquadFold> newFolds() {
    return IntStream.range(0, rulebook.roster().squadCount())
        .mapToObj(squad -> new SquadFold(rulebook, squad, this, outbox))
        .toList();
  }
}
