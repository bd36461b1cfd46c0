package jigsaw.decide;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Amendment;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.LogBase;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.NeededEvidence;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.sample.Field;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.archive.ArchiveRead;
import jigsaw.decide.coverage.Ownership;
import jigsaw.summary.SquadFold;
import jigsaw.summary.retention.AgedLog;
import jigsaw.summary.retention.Truncator;
import org.jspecify.annotations.Nullable;

/** One shard and one replica of each squad on {@link Field}, which a test moves step by step. */
public final class ScriptedShard implements EventSource {
  public static final int SITES = 0;
  public static final int ZONES = 1;
  public static final int CELLS = 2;

  private final ReportOutbox outbox = new ReportOutbox();
  private final Map<Integer, List<Event>> logs = new HashMap<>();
  private final List<Verdict> feed = new ArrayList<>();
  private final List<byte[]> pages = new ArrayList<>();
  private final Map<Integer, List<Marker>> markers = new HashMap<>();
  private final Map<Integer, LogBase> bases = new HashMap<>();
  private UnaryOperator<Report> asReported = report -> report;
  private long scanned;
  private long stream = 1;
  private Rulebook rulebook;
  private List<SquadFold> folds;
  private Decider decider;

  public ScriptedShard(AgentSpec... agents) {
    this(Field.mission(agents).endingAt(Mission.NO_END));
  }

  public ScriptedShard(Mission mission) {
    rulebook = new Rulebook(mission);
    folds = newFolds();
    decider = newDecider();
  }

  public static long at(long seconds) {
    return Field.START_MS + seconds * 1000;
  }

  public Mission mission() {
    return rulebook.mission();
  }

  public List<Verdict> feed() {
    return feed;
  }

  public Decider decider() {
    return decider;
  }

  /** From now on the shard is given the squads' reports in this form. */
  public void reportAs(UnaryOperator<Report> form) {
    asReported = form;
  }

  /** Another replica reports from now on. The shard keeps what the last one said. */
  void takeOver() {
    stream++;
    folds.forEach(SquadFold::reportAllCoverage);
  }

  public void follow(Amendment change) {
    rulebook = new Rulebook(change.mission());
    decider.amend(rulebook, Ownership.ALL);
    ByteReader saved = new ByteReader(saveFolds());
    folds = newFolds();
    folds.forEach(fold -> fold.restore(saved));
    decider.fence(Mission.NO_END);
    folds.forEach(SquadFold::reportAllCoverage);
  }

  /** The same for a change that the squads have folded past. */
  void followByFoldingAnew(Amendment change) {
    followByFoldingAnew(change, IntStream.range(0, folds.size()).toArray());
  }

  /** The other squads do not hear of it until {@link #carryOver}. */
  void followByFoldingAnew(Amendment change, int... squads) {
    rulebook = new Rulebook(change.mission());
    decider.amend(rulebook, Ownership.ALL);
    decider.fence(Mission.NO_END);
    List<SquadFold> before = folds;
    folds = new ArrayList<>(newFolds());
    for (int squad = 0; squad < before.size(); squad++) {
      if (Arrays.binarySearch(squads, squad) >= 0) {
        rulebook.roster().members(squad).forEach(this::foldStored);
      } else {
        folds.set(squad, before.get(squad));
      }
    }
  }

  void carryOver(int squad) {
    ByteWriter carried = new ByteWriter();
    folds.get(squad).write(carried);
    folds.set(squad, new SquadFold(rulebook, squad, this, outbox));
    folds.get(squad).restore(new ByteReader(carried.toBytes()));
    folds.get(squad).reportAllCoverage();
  }

  /** Another replica begins to fold anew, and gets as far as the agent's first marker. */
  void refoldOnly(int agent, int events) {
    stream++;
    folds = newFolds();
    IntStream.rangeClosed(1, events).forEach(seq -> deliver(agent, seq));
    foldOf(agent).fold(markers.getOrDefault(agent, List.of()).getFirst());
  }

  /** The squads begin anew, as when their checkpoints have gone past a change. */
  void dropFolds() {
    ByteReader in = new ByteReader(saveFolds());
    folds = newFolds();
    folds.forEach(fold -> fold.inherit(in));
  }

  /** The same, but they go on from an earlier state. */
  void dropFoldsFor(byte[] earlier) {
    ByteReader dropped = new ByteReader(saveFolds());
    folds = newFolds();
    ByteReader in = new ByteReader(earlier);
    folds.forEach(fold -> fold.restore(in));
    folds.forEach(fold -> fold.inherit(dropped));
  }

  /** Goes on from another decider's saved state, archive and records. */
  void continueFrom(byte[] saved, List<byte[]> archive, List<Verdict> records) {
    pages.clear();
    pages.addAll(archive);
    feed.clear();
    feed.addAll(records);
    decider = newDecider();
    decider.restore(new ByteReader(saved));
  }

  public void refoldFromNothing() {
    folds = newFolds();
  }

  byte[] saveFolds() {
    ByteWriter saved = new ByteWriter();
    folds.forEach(fold -> fold.write(saved));
    return saved.toBytes();
  }

  /** Goes on from the saved state of the shard and the squads, and returns its size. */
  public int restart() {
    ByteWriter saved = new ByteWriter();
    decider.write(saved);
    folds.forEach(fold -> fold.write(saved));
    folds = newFolds();
    decider = newDecider();
    ByteReader in = new ByteReader(saved.toBytes());
    decider.restore(in);
    folds.forEach(fold -> fold.restore(in));
    return saved.size();
  }

  /** Lets all expire that neither the shard needs nor the feed names. */
  void expire() {
    expire(decider.view().needs());
  }

  /** The same by what the shard needed at some time. */
  void expire(NeededEvidence needs) {
    feed.forEach(record -> record.events().forEach(needs::keep));
    for (int agent = 0; agent < mission().agents().size(); agent++) {
      LogBase next =
          Truncator.next(mission(), foldOf(agent).coverage(agent), base(agent), aged(agent), needs);
      if (next != null) {
        bases.put(agent, next);
      }
    }
  }

  /** Every squad loses its state, and starts again from what is stored. */
  public void refill() {
    folds = newFolds();
    IntStream.range(0, mission().agents().size()).forEach(this::foldStored);
  }

  private void foldStored(int agent) {
    LogBase base = base(agent);
    if (base != null) {
      foldOf(agent).skipTo(base);
    }
    for (Event event :
        log(agent).subList(base == null ? 0 : (int) base.lastSeq(), log(agent).size())) {
      foldOf(agent).fold(new EventBatch(agent, List.of(event)));
    }
    markers.getOrDefault(agent, List.of()).forEach(foldOf(agent)::fold);
  }

  RangeSet expired(int agent) {
    LogBase base = base(agent);
    return base == null ? new RangeSet() : base.expiredEvents();
  }

  /** The agents seal each window in turn, from the one that ends at the first time. */
  public void run(long fromSeconds, long throughSeconds, int... agents) {
    for (long seconds = fromSeconds; seconds <= throughSeconds; seconds += 10) {
      seal(seconds, agents);
      decide(seconds + 3);
    }
  }

  public void record(int agent, Event event) {
    recordOnly(agent, event);
    deliver(agent, log(agent).size());
  }

  public void recordOnly(int agent, Event event) {
    log(agent).add(event.stamped(log(agent).size() + 1, event.timeMs()));
  }

  public void deliver(int agent, int seq) {
    foldOf(agent).fold(new EventBatch(agent, List.of(log(agent).get(seq - 1))));
  }

  /** The marker for the window that ends then arrives after later events. */
  void sealLate(long seconds, int agent) {
    seal(
        mission().windowOf(at(seconds) - 1),
        agent,
        log(agent).stream().filter(event -> event.timeMs() < at(seconds)).toList());
  }

  /** The agents send their markers for the window that ends then. */
  public void seal(long seconds, int... agents) {
    sealWindow(mission().windowOf(at(seconds) - 1), agents);
  }

  public void sealWindow(long window, int... agents) {
    for (int agent : agents) {
      seal(window, agent, log(agent));
    }
  }

  private void seal(long window, int agent, List<Event> events) {
    DigestChain chain = new DigestChain(mission().windowMs());
    events.forEach(chain::add);
    Marker marker = new Marker(agent, window, events.size(), chain.close(), true, new byte[64]);
    markers.computeIfAbsent(agent, _ -> new ArrayList<>()).add(marker);
    foldOf(agent).fold(marker);
  }

  /** The agent sends a marker for the window that ends then, with a digest of nothing. */
  void sealWrongly(long seconds, int agent) {
    long window = mission().windowOf(at(seconds) - 1);
    foldOf(agent)
        .fold(
            new Marker(
                agent, window, log(agent).size(), new byte[DigestChain.BYTES], true, new byte[64]));
  }

  public void decide(long seconds) {
    decideAt(at(seconds));
  }

  /** Delivers all reports, and leaves event requests and archive reads open. */
  void decideOnce(long seconds) {
    folds.forEach(fold -> fold.catchUp(Integer.MAX_VALUE));
    decider.accept(stream, outbox.take(Integer.MAX_VALUE));
    feed.addAll(decider.decide(at(seconds)));
  }

  /** Delivers all reports, and answers all event requests and archive reads. */
  public void decideAt(long nowMs) {
    decideAt(nowMs, true);
  }

  /** The same, but no replica answers an event request. */
  void decideUnanswered(long seconds) {
    decideAt(at(seconds), false);
  }

  private void decideAt(long nowMs, boolean answered) {
    folds.forEach(fold -> fold.catchUp(Integer.MAX_VALUE));
    for (int round = 0; round == 0 || (round < 1000 && isAsking()); round++) {
      decider
          .archiveReads()
          .toList()
          .forEach(
              archiveRead ->
                  archiveRead
                      .read(this::page, () -> settled(archiveRead.id()))
                      .forEach(decider::accept));
      for (EventRequest eventRequest :
          answered ? decider.eventRequests() : List.<EventRequest>of()) {
        eventRequest
            .squads()
            .forEach(squad -> decider.accept(folds.get(squad).respondTo(eventRequest)));
      }
      decider.accept(stream, asReported.apply(outbox.take(Integer.MAX_VALUE)));
      feed.addAll(decider.decide(nowMs));
    }
    folds.forEach(fold -> fold.reportOverdue(nowMs));
  }

  /** The latest record of the rule's near place for that time. */
  public Verdict verdict(int rule, long seconds) {
    return verdict(rule, 0, seconds);
  }

  public Verdict verdict(int rule, int place, long seconds) {
    return feed.stream()
        .filter(record -> record.rule() == rule && record.place() == place)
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
    RangeSet expired = expired(agent);
    log(agent).stream()
        .filter(event -> fromMs <= event.timeMs() && event.timeMs() < toMs)
        .filter(event -> !expired.contains(event.seq()))
        .forEach(
            event -> {
              scanned++;
              batches.accept(new EventBatch(agent, List.of(event)));
            });
  }

  /** How many events have been read back by their time. */
  long scanned() {
    return scanned;
  }

  @Override
  public @Nullable LogBase base(int agent) {
    return bases.get(agent);
  }

  private AgedLog aged(int agent) {
    LogBase base = base(agent);
    Iterator<Marker> later =
        markers.getOrDefault(agent, List.of()).stream()
            .filter(marker -> base == null || marker.window() > base.marker().window())
            .iterator();
    return new AgedLog() {
      @Override
      public long agedThroughSeq() {
        return log(agent).size();
      }

      @Override
      public @Nullable Marker nextAgedMarker() {
        return later.hasNext() ? later.next() : null;
      }

      @Override
      public @Nullable Event event(long seq) {
        return seq <= log(agent).size() ? log(agent).get((int) seq - 1) : null;
      }
    };
  }

  private boolean isAsking() {
    return !decider.eventRequests().isEmpty() || decider.archiveReads().findAny().isPresent();
  }

  private List<Verdict> settled(ArchiveRead.Id of) {
    return feed.stream()
        .filter(one -> one.settled() && one.rule() == of.rule() && one.place() == of.place())
        .toList();
  }

  private byte[] page(long address) {
    return pages.get((int) address);
  }

  private Decider newDecider() {
    return new Decider(
        rulebook,
        Ownership.ALL,
        page -> {
          pages.add(page);
          return pages.size() - 1L;
        });
  }

  private List<Event> log(int agent) {
    return logs.computeIfAbsent(agent, _ -> new ArrayList<>());
  }

  SquadFold foldOf(int agent) {
    return folds.get(rulebook.roster().squadOf(agent));
  }

  private List<SquadFold> newFolds() {
    return IntStream.range(0, rulebook.roster().squadCount())
        .mapToObj(squad -> new SquadFold(rulebook, squad, this, outbox))
        .toList();
  }
}
