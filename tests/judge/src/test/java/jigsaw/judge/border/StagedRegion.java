package jigsaw.judge.border;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.change.Amendment;
import jigsaw.core.change.MissionItem;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventSource;
import jigsaw.core.log.Marker;
import jigsaw.core.region.HomeStatement;
import jigsaw.core.region.OutOfBoundsCopies;
import jigsaw.core.report.DoubtTerms;
import jigsaw.core.report.EventRequest;
import jigsaw.core.report.EventResponse;
import jigsaw.core.report.Fact;
import jigsaw.core.report.Report;
import jigsaw.core.report.ReportOutbox;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.scope.MissionParts;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.MissionHistory;
import jigsaw.core.verdict.Verdict;
import jigsaw.schema.border.BorderLetter;
import jigsaw.shard.region.BorderMail;
import jigsaw.summary.SquadFold;
import jigsaw.wire.Placement;

/** One region's folds, evidence and shards. */
final class StagedRegion implements BorderMail, EventSource {
  /** So short that an out-of-bounds agent needs several. */
  private static final long LEASE_MS = 3000;

  final StagedRegions world;
  final String name;
  final int shardCount;
  final List<StagedShard> shards;
  private final Map<String, Map<MissionItem, Long>> wanted = new TreeMap<>();

  /** How far its time is ahead of the world's. */
  long aheadMs;

  boolean hasReportedOutOfBoundsEvents;
  boolean answersRequests = true;

  private final Map<Integer, SquadFold> folds = new TreeMap<>();
  private final Map<Integer, NavigableMap<Long, Event>> events = new TreeMap<>();
  private final List<Marker> markers = new ArrayList<>();
  private ReportOutbox outbox = new ReportOutbox();
  private Rulebook rules;
  private long stream = 100;
  private Report lastFacts = Report.of(List.of());

  StagedRegion(StagedRegions world, Mission slice, int shardCount) {
    this.world = world;
    this.shardCount = shardCount;
    name = slice.homes().own();
    rules = new Rulebook(slice);
    shards = IntStream.range(0, shardCount).mapToObj(i -> new StagedShard(this, i, rules)).toList();
    refold();
  }

  Mission mission() {
    return rules.mission();
  }

  long timeMs() {
    return world.nowMs() + aheadMs;
  }

  StagedShard borderShard() {
    return shards.get(Placement.BORDER_SHARD);
  }

  int shardOf(Rulebook by, int rule, int place) {
    return rule != Verdict.LIMITS && by.mission().isForeign(rule, place)
        ? Placement.BORDER_SHARD
        : Math.floorMod(rule + place, shardCount);
  }

  void store(String agentName, List<Event> batch) {
    int agent = rules.roster().agentNamed(agentName);
    batch.forEach(event -> eventsOf(agent).put(event.seq(), event));
    foldOf(agent).fold(new EventBatch(agent, batch));
  }

  void store(String agentName, long window, long lastSeq, byte[] digest) {
    int agent = rules.roster().agentNamed(agentName);
    markers.add(new Marker(agent, window, lastSeq, digest, true, new byte[Marker.SIGNATURE_BYTES]));
    foldOf(agent).fold(markers.getLast());
  }

  /** Folds all evidence again, on a new stream. */
  void refold() {
    long closed = stream++;
    shards.forEach(shard -> shard.propose(decider -> decider.closeStream(closed)));
    outbox = new ReportOutbox();
    for (int squad = 0; squad < rules.roster().squadCount(); squad++) {
      if (!mission().homes().isGuestSquad(rules.roster().squadName(squad))) {
        folds.put(squad, new SquadFold(rules, squad, this, outbox));
      }
    }
    events.forEach(
        (agent, log) ->
            log.values()
                .forEach(event -> foldOf(agent).fold(new EventBatch(agent, List.of(event)))));
    markers.forEach(marker -> foldOf(marker.agent()).fold(marker));
    folds.values().forEach(SquadFold::reportAllCoverage);
  }

  void fence(long fromMs) {
    shards.forEach(shard -> shard.propose(decider -> decider.fence(fromMs)));
  }

  /** Goes on under a later version of its slice, with no fence. */
  void amend(Mission next) {
    rules = new Rulebook(next);
    shards.forEach(shard -> shard.amend(rules));
    refold();
  }

  /** Running the result takes the shards back to now. The evidence stays. */
  Runnable backUp() {
    List<StagedShard.Backup> backups = shards.stream().map(StagedShard::backUp).toList();
    Rulebook then = rules;
    return () -> {
      rules = then;
      IntStream.range(0, shardCount).forEach(i -> shards.get(i).restore(backups.get(i)));
      refold();
    };
  }

  /**
   * Repeats facts until the export has had to move to the archive, which no short mission's does.
   */
  void fillExport() {
    List<Fact> foreign =
        lastFacts.facts().stream()
            .filter(fact -> mission().isForeign(fact.rule(), fact.place()))
            .toList();
    borderShard()
        .propose(
            decider -> {
              for (int items = 0; items < 2200 && !foreign.isEmpty(); items += foreign.size()) {
                decider.acceptUrgent(Report.of(foreign));
                decider.endInput(true);
              }
            });
  }

  void step() {
    fetchWanted();
    for (SquadFold fold : folds.values()) {
      fold.catchUp(Integer.MAX_VALUE);
      fold.reportOverdue(timeMs());
    }
    Report report = outbox.take(Integer.MAX_VALUE);
    long from = stream;
    hasReportedOutOfBoundsEvents |=
        report.doubts().stream()
            .anyMatch(
                doubt ->
                    doubt.terms() instanceof DoubtTerms.Abroad(int _, String site, long _, _)
                        && (site.isEmpty() || world.placeNamed(doubt.rule(), site) >= 0));
    lastFacts = report.facts().isEmpty() ? lastFacts : Report.of(report.facts());
    for (StagedShard shard : shards) {
      Report news = world.dropsKnownFacts ? shard.committed().view().withoutKnown(report) : report;
      shard.propose(decider -> decider.accept(from, news));
      shard.commit();
    }
  }

  /** As the control group would, after a while. The folds go on from their checkpoints. */
  private void fetchWanted() {
    for (String home : List.copyOf(wanted.keySet())) {
      if (world.holdsCopies
          || world.cuts.contains(List.of(name, home))
          || world.random.nextInt(3) > 0) {
        continue;
      }
      Map<MissionItem, Long> names = Objects.requireNonNull(wanted.remove(home));
      Mission stated = MissionParts.named(world.region(home).mission(), names.keySet());
      Amendment copied =
          new HomeStatement(0, false, stated, List.of(), List.of())
              .copyInto(
                  mission(),
                  OptionalInt.empty(),
                  Mission.NO_END,
                  new OutOfBoundsCopies(
                      names, names.keySet(), mission().edgeFrom(timeMs() + LEASE_MS)));
      if (!copied.changes().isEmpty()) {
        rules = new Rulebook(copied.mission());
        shards.forEach(shard -> shard.amend(rules));
        folds.replaceAll(this::carriedOver);
      }
    }
  }

  private SquadFold carriedOver(int squad, SquadFold former) {
    ByteWriter checkpoint = new ByteWriter();
    former.write(checkpoint);
    SquadFold fold = new SquadFold(rules, squad, this, outbox);
    fold.restore(new ByteReader(checkpoint.toBytes()));
    fold.reportAllCoverage();
    return fold;
  }

  static Mission nextVersion(Mission slice, long fromMs) {
    MissionHistory past = slice.history();
    return new Mission(
        slice.name(),
        slice.version() + 1,
        slice.startsMs(),
        slice.endsMs(),
        slice.windowMs(),
        slice.positionErrorM(),
        slice.agents(),
        slice.areas(),
        slice.rules(),
        new MissionHistory(
            Stream.concat(past.changesFromMs().stream(), Stream.of(fromMs)).toList(),
            past.services(),
            past.revocations()),
        slice.tolerance(),
        slice.homes());
  }

  List<EventResponse> answer(EventRequest request) {
    return request.squads().stream()
        .filter(_ -> answersRequests)
        .flatMap(squad -> Stream.ofNullable(folds.get(squad)))
        .map(fold -> fold.respondTo(request).answering(request))
        .toList();
  }

  private SquadFold foldOf(int agent) {
    return Objects.requireNonNull(folds.get(rules.roster().squadOf(agent)));
  }

  private NavigableMap<Long, Event> eventsOf(int agent) {
    return events.computeIfAbsent(agent, _ -> new TreeMap<>());
  }

  @Override
  public EventBatch read(int agent, long fromSeq, long throughSeq) {
    return new EventBatch(
        agent, List.copyOf(eventsOf(agent).subMap(fromSeq, throughSeq + 1).values()));
  }

  @Override
  public void scan(int agent, long fromMs, long toMs, Consumer<EventBatch> batches) {
    eventsOf(agent)
        .values()
        .forEach(event -> batches.accept(new EventBatch(agent, List.of(event))));
  }

  @Override
  public List<String> otherRegions() {
    return world.regions.keySet().stream().filter(other -> !other.equals(name)).toList();
  }

  @Override
  public List<Integer> nodesOf(String region) {
    return List.of(0);
  }

  @Override
  public void send(String region, int node, BorderLetter message, boolean backlog) {
    world.post(name, region, message, backlog);
  }

  @Override
  public void want(String region, MissionItem item, long fromMs) {
    wanted.computeIfAbsent(region, _ -> new LinkedHashMap<>()).merge(item, fromMs, Math::min);
  }
}
