package jigsaw.operator.proof;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import jigsaw.client.ClusterClient;
import jigsaw.client.UnreachableException;
import jigsaw.client.VerdictQuery;
import jigsaw.core.change.PermitHistory;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.LateRecord;
import jigsaw.core.log.Marker;
import jigsaw.core.log.RangeSet;
import jigsaw.core.report.Fact;
import jigsaw.core.report.HotPlaces;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rule;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Homes;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.spec.ServicePeriod;
import jigsaw.core.text.Unicode;
import jigsaw.core.verdict.Awaited;
import jigsaw.core.verdict.Limit;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.decide.Decider;
import jigsaw.decide.coverage.LostHistory;
import jigsaw.decide.coverage.Ownership;
import jigsaw.files.mission.Names;
import jigsaw.files.text.Json;
import jigsaw.files.text.Times;
import jigsaw.files.trace.LogLines;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.summary.SquadFold;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Judges a cluster's stored logs by other rules, with the engine that the cluster runs. The agents,
 * their limits and the orders about them stay the cluster's, since they are what happened.
 */
public final class Backtest {
  /** The JDK keeps this many idle connections to a node. */
  private static final int LOGS_AT_ONCE = 5;

  private final ProofTerms terms;
  private final Mission mission;
  private final Rulebook rulebook;
  private final long fromMs;
  private final long toMs;
  private final Decider decider;
  private final ReportOutbox outbox = ReportOutbox.withDetails();
  private final RangeSet lostTimes = new RangeSet();
  private final List<SquadFold> folds;
  private final Predicate<Marker> signed;

  /** By agent, the events that a total may have to name. */
  private final Map<Integer, List<EventBatch>> summed = new HashMap<>();

  /**
   * The places at which the present log has told of the period. Its later facts there all count,
   * since one from before the period can cut a promised stay short.
   */
  private final Set<Long> reached = new HashSet<>();

  /**
   * For the windows in {@code [fromMs, toMs)}, which must be the mission's and have ended.
   *
   * @param stated gives the rules, the tolerance, and the tags of the agents that it lists
   */
  public Backtest(ProofTerms cluster, Mission stated, long fromMs, long toMs) {
    this.fromMs = fromMs;
    this.toMs = toMs;
    terms = cluster;
    mission =
        retagged(cluster.mission(), stated)
            .withRules(PermitHistory.withForgotten(stated.rules(), cluster.mission()))
            .withTolerance(stated.tolerance())
            .withHomes(Homes.NONE);
    rulebook = new Rulebook(mission);
    decider = new Decider(rulebook, Ownership.ALL);
    signed = cluster.signatureCheck();
    folds = IntStream.range(0, rulebook.roster().squadCount()).mapToObj(this::newFold).toList();
  }

  /** The mission by which the records are numbered. */
  public Mission mission() {
    return mission;
  }

  /** The record of every place and window, and each breach of limits. Call it once. */
  public List<Verdict> run(ClusterClient cluster) {
    List<Verdict> limits = limitsOf(cluster);
    limits.stream()
        .filter(Verdict::isUnavailable)
        .forEach(lost -> noteLost(lost.fromMs(), lost.toMs()));
    // After any other loss than a take-over, only the places' records tell.
    VerdictJson json = new VerdictJson(terms.mission());
    boolean _ =
        cluster.verdicts(
            new VerdictQuery("", "", Times.format(fromMs), Times.format(toMs), ""),
            line -> {
              JsonNode record = Json.MAPPER.readTree(line);
              if (record
                  .findValuesAsString("cause")
                  .contains(Json.word(Missing.Cause.HISTORY_LOST))) {
                Verdict lost = json.read(record).verdict();
                noteLost(lost.fromMs(), lost.toMs());
              }
            });
    return run(
        agent -> cluster.wholeLog(mission, agent),
        limits.stream()
            .filter(breach -> breach.broke() == Limit.TWO_ACCOUNTS)
            .collect(Collectors.toMap(Verdict::place, Verdict::fromMs, Math::min)));
  }

  /** Before the run: see {@link LostHistory}. */
  void noteLost(long lostFromMs, long lostToMs) {
    lostTimes.add(lostFromMs, lostToMs - 1);
  }

  /** The same by these logs. The map has the agents that gave two accounts, and from when. */
  public List<Verdict> run(IntFunction<List<String>> logs, Map<Integer, Long> twoAccountsFromMs) {
    IntStream.range(0, mission.agents().size())
        .boxed()
        .gather(Gatherers.mapConcurrent(LOGS_AT_ONCE, agent -> Map.entry(agent, logs.apply(agent))))
        .forEachOrdered(
            log ->
                fold(
                    log.getKey(),
                    log.getValue(),
                    twoAccountsFromMs.getOrDefault(log.getKey(), Mission.NO_END)));
    Map<Long, List<Verdict>> byPlace = new HashMap<>();
    List<Verdict> records = new ArrayList<>();
    List<Verdict> decided = new ArrayList<>();
    if (!lostTimes.isEmpty()) {
      decided.addAll(Retrial.decideAll(decider, Math.min(toMs, lostTimes.first(0)), folds::get));
      decider.follow(new LostHistory(lostTimes, Map.of()));
    }
    decided.addAll(Retrial.decideAll(decider, toMs, folds::get));
    for (Verdict record : decided) {
      if (record.toMs() > fromMs) {
        (record.rule() == Verdict.LIMITS
                ? records
                : byPlace.computeIfAbsent(
                    HotPlaces.key(record.rule(), record.place()), _ -> new ArrayList<>()))
            .add(record);
      }
    }
    records.sort(Comparator.comparingInt(Verdict::place).thenComparingLong(Verdict::fromMs));
    for (Rule rule : rulebook.rules()) {
      for (int place = 0; place < rule.spec().places().size(); place++) {
        List<Verdict> feed =
            new ArrayList<>(byPlace.getOrDefault(HotPlaces.key(rule.index(), place), List.of()));
        feed.addAll(decider.view().open(rule.index(), place, toMs));
        records.addAll(standing(feed));
      }
    }
    return records;
  }

  private static Mission retagged(Mission ran, Mission stated) {
    Map<String, List<String>> tags = new HashMap<>();
    stated.agents().forEach(row -> tags.put(Unicode.composed(row.name()), row.tags()));
    UnaryOperator<AgentSpec> retag =
        row -> row.withTags(tags.getOrDefault(Unicode.composed(row.name()), row.tags()));
    Map<Integer, ServicePeriod> services = new HashMap<>(ran.history().services());
    services.replaceAll((_, service) -> service.withRows(retag));
    return ran.withContent(
        ran.agents().stream().map(retag).toList(),
        ran.areas(),
        ran.rules(),
        new MissionHistory(ran.history().changesFromMs(), services, ran.history().revocations()));
  }

  /** No log shows a second account of itself, or that its end was lost. */
  private List<Verdict> limitsOf(ClusterClient cluster) {
    List<String> lines = new ArrayList<>();
    boolean _ = cluster.verdicts(new VerdictQuery(Names.LIMITS, "", "", "", ""), lines::add);
    List<JsonNode> records = lines.stream().map(Json.MAPPER::readTree).toList();
    if (records.stream()
        .anyMatch(
            one ->
                one.path("answer").asString().equals(VerdictQuery.UNAVAILABLE)
                    && !one.path("awaits").asString("").equals(Json.word(Awaited.TAKE_OVER)))) {
      throw new UnreachableException("UNAVAILABLE: a shard that knows which logs can be believed");
    }
    VerdictJson json = new VerdictJson(terms.mission());
    return records.stream().map(record -> json.read(record).verdict()).toList();
  }

  private SquadFold newFold(int squad) {
    SquadFold fold =
        new SquadFold(rulebook, squad, new Summed(), outbox, terms::isSignedByUnrevoked);
    fold.trustEachKeyUntil(terms::keyGoodUntilMs);
    return fold;
  }

  private void fold(int agent, List<String> log, long twoAccountsFromMs) {
    SquadFold fold = folds.get(rulebook.roster().squadOf(agent));
    reached.clear();
    // The nodes checked each signature as it came, so only a revocation can have spoilt one.
    boolean robbed = mission.history().revocations().containsKey(agent);
    for (String line : log) {
      LogLines.read(
          line,
          agent + 1,
          batch -> {
            keepSummed(batch);
            fold.fold(batch);
          },
          marker -> {
            if (mission.endOf(marker.window()) <= twoAccountsFromMs
                && (!robbed || signed.test(marker))) {
              fold.fold(marker);
              report(fold);
            }
          },
          base -> {
            if (!fold.hasPassed(base)) {
              fold.skipTo(base);
            }
          });
    }
    if (twoAccountsFromMs != Mission.NO_END) {
      fold.twoAccounts(agent, 0);
    }
    if (agent == rulebook.roster().members(rulebook.roster().squadOf(agent)).getLast()) {
      fold.reportOverdue(toMs);
      fold.reportAllCoverage();
    }
    report(fold);
  }

  private void report(SquadFold fold) {
    fold.catchUp(Integer.MAX_VALUE);
    Report all = outbox.take(Integer.MAX_VALUE);
    all.facts().stream()
        .filter(fact -> fact.throughMs() >= mattersFromMs(fact.rule()))
        .forEach(fact -> reached.add(HotPlaces.key(fact.rule(), fact.place())));
    List<Fact> facts =
        all.facts().stream()
            .filter(fact -> reached.contains(HotPlaces.key(fact.rule(), fact.place())))
            .toList();
    decider.accept(
        0, new Report(facts, all.doubts(), all.breaches(), all.coverage(), all.outlines()));
  }

  private long mattersFromMs(int rule) {
    return fromMs - rulebook.rules().get(rule).lookbackMs() - mission.windowMs();
  }

  private void keepSummed(EventBatch batch) {
    for (Event logged : batch.events()) {
      if (isSummed(LateRecord.unwrapped(logged))) {
        summed
            .computeIfAbsent(batch.agent(), _ -> new ArrayList<>())
            .add(new EventBatch(batch.agent(), List.of(logged)));
      }
    }
  }

  private boolean isSummed(Event event) {
    for (Rule rule : rulebook.rules()) {
      // A total is of a whole second.
      if (rule.summary().unnamedMs() > 0
          && event.timeMs() + 1000 >= mattersFromMs(rule.index())
          && rule.filter().takes(event)) {
        return true;
      }
    }
    return false;
  }

  /** Of one place's records, the last for each window of the period, in runs. */
  private List<Verdict> standing(List<Verdict> feed) {
    RangeSet unanswered = RangeSet.of(fromMs, toMs - 1);
    Map<Long, Verdict> parts = new TreeMap<>();
    for (Verdict record : feed.reversed()) {
      RangeSet own = unanswered.within(record.fromMs(), record.toMs() - 1);
      for (int i = 0; i < own.rangeCount(); i++) {
        parts.put(own.first(i), record.over(own.first(i), own.last(i) + 1, record.events()));
      }
      unanswered.remove(record.fromMs(), record.toMs() - 1);
    }
    if (!unanswered.isEmpty()) {
      throw new IllegalStateException(
          "no verdict was reached for " + Times.format(unanswered.first(0)));
    }
    List<Verdict> runs = new ArrayList<>();
    for (Verdict part : parts.values()) {
      boolean continues = !runs.isEmpty() && runs.getLast().isContinuedBy(part);
      runs.add(continues ? runs.removeLast().continuedBy(part) : part);
    }
    return runs;
  }

  private final class Summed implements EventSource {
    /** No gap ever closes here, so nothing is read back by number. */
    @Override
    public @Nullable EventBatch read(int agent, long fromSeq, long throughSeq) {
      return null;
    }

    @Override
    public void scan(int agent, long sinceMs, long untilMs, Consumer<EventBatch> batches) {
      summed.getOrDefault(agent, List.of()).forEach(batches);
    }
  }
}
