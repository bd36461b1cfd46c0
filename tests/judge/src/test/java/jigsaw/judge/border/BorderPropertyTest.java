package jigsaw.judge.border;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.region.MissionSplit;
import jigsaw.core.region.SummedZones;
import jigsaw.core.spec.Mission;
import jigsaw.core.spec.PlaceSpec;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Missing;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Findings;
import jigsaw.judge.Judge;
import jigsaw.judge.Run;
import jigsaw.judge.engine.EnginePropertyTest;
import jigsaw.judge.engine.LateLogs;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.Trace;
import jigsaw.judge.sample.HandIns;
import jigsaw.judge.sample.RandomLog;
import jigsaw.judge.sample.RandomMission;
import jigsaw.judge.sample.RandomTerms;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Random missions, split into regions whose links delay, lose, repeat and reorder messages and are
 * cut, against the oracle on the whole mission. It takes the options of {@link EnginePropertyTest}.
 */
@Tag("slow")
class BorderPropertyTest {
  private static final int SEEDS = EnginePropertyTest.SEEDS / 3;
  private static final long LONGEST_JAM_MS = 4000;
  private static final long HEALED_MS = 15_000;

  @Test
  void ownersEndWithTheOraclesVerdictsAndHaveAllThatProxiesShowed() {
    assertThat(EnginePropertyTest.forEachSeed(SEEDS, random -> play(random, true, false)))
        .contains("CLEAR COMPLETE", "VIOLATION COMPLETE", "UNKNOWN LOST")
        .contains("joint 0", "joint 1", "joint 2", "proxy 0", "proxy 1", "proxy 2", "backlog");
  }

  @Test
  void andSoTheyDoIfEitherSideIsRestored() {
    assertThat(EnginePropertyTest.forEachSeed(SEEDS, random -> play(random, true, true)))
        .contains("CLEAR COMPLETE", "joint 0", "joint 1", "joint 2", "backlog");
  }

  /** Only about one seed in thirty has a Clear contradicted, so this takes more of them. */
  @Test
  void whateverAgentsDoNoBrokenWindowEndsAllClear() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                EnginePropertyTest.SEEDS,
                random ->
                    play(
                        random,
                        false,
                        false,
                        trace -> random.nextBoolean() ? trace : LateLogs.of(trace, random))))
        .contains("contradicted", "CLEAR COMPLETE", "abroad", "at home");
  }

  @Test
  void andSoTheyDoWhereRegionsSumUpTheZones() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                SEEDS,
                random -> {
                  UnaryOperator<Trace> logged =
                      switch (random.nextInt(4)) {
                        case 0 -> trace -> LateLogs.of(trace, random);
                        case 1 -> trace -> HandIns.of(trace, random, false);
                        default -> trace -> trace;
                      };
                  return play(split(random, 0), random, true, false, logged);
                }))
        .contains("summed CLEAR", "summed VIOLATION", "summed UNKNOWN");
  }

  @Test
  void whatAGuestHandsInLiftsItsDoubtAbroad() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                SEEDS / 2,
                random -> play(random, true, false, trace -> HandIns.of(trace, random, false))))
        .contains("CLEAR COMPLETE", "UNKNOWN LOST");
  }

  @Test
  void aPairIsJudgedAcrossABorder() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                SEEDS,
                random -> {
                  MissionSplit split =
                      split(
                          RandomTerms.withSeparation(RandomMission.of(random), random),
                          random,
                          Integer.MAX_VALUE);
                  boolean honest = random.nextInt(4) > 0;
                  return play(
                      split, random, honest, honest && random.nextInt(3) == 0, trace -> trace);
                }))
        .contains("CLEAR COMPLETE", "joint 1", "joint 2", "proxy 1");
  }

  @Test
  void soIsASequence() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                SEEDS,
                random -> {
                  MissionSplit split =
                      split(
                          RandomTerms.withSequences(RandomMission.of(random), random),
                          random,
                          Integer.MAX_VALUE);
                  boolean honest = random.nextInt(4) > 0;
                  return play(
                      split, random, honest, honest && random.nextInt(3) == 0, trace -> trace);
                }))
        .contains("CLEAR COMPLETE", "joint 1", "joint 2");
  }

  @Test
  void onlyItsOwnerProvesAShortfall() {
    assertThat(
            EnginePropertyTest.forEachSeed(
                SEEDS,
                random -> {
                  Mission plain = RandomMission.of(random);
                  Mission mission = random.nextBoolean() ? plain : RandomTerms.of(plain, random);
                  MissionSplit split =
                      split(RandomTerms.withShortfalls(mission, random), random, Integer.MAX_VALUE);
                  boolean honest = random.nextInt(4) > 0;
                  return play(
                      split, random, honest, honest && random.nextInt(3) == 0, trace -> trace);
                }))
        .contains("CLEAR COMPLETE", "VIOLATION COMPLETE")
        .doesNotContain("proxy 1", "proxy 2");
  }

  private static Stream<String> play(Random random, boolean honest, boolean restores) {
    return play(random, honest, restores, trace -> trace);
  }

  private static Stream<String> play(
      Random random, boolean honest, boolean restores, UnaryOperator<Trace> logged) {
    return play(split(random, Integer.MAX_VALUE), random, honest, restores, logged);
  }

  private static Stream<String> play(
      MissionSplit split,
      Random random,
      boolean honest,
      boolean restores,
      UnaryOperator<Trace> logged) {
    Mission whole = split.whole();
    Trace trace = logged.apply(RandomLog.trace(whole, random, honest));
    StagedRegions world =
        new StagedRegions(
            whole,
            MissionSplit.regionsOf(whole).stream().map(split::slice).toList(),
            () -> random.nextInt(1, 4),
            random);
    world.slowestMs = List.of(1, 150, 600).get(random.nextInt(3));
    world.lossPercent = List.of(0, 5, 30).get(random.nextInt(3));
    world.dropsKnownFacts = random.nextBoolean();
    // A message is read at the first step after it arrives.
    Oracle oracle = new Oracle(trace, world.slowestMs + 3 * StagedRegions.STEP_MS);
    Deliveries deliveries = new Deliveries(oracle, world);
    Map<String, List<Runnable>> backups = new HashMap<>();
    while (world.nowMs() <= whole.endsMs() + LONGEST_JAM_MS + StagedRegions.STEP_MS) {
      deliveries.makeThoseDue();
      disturb(world, restores ? backups : null);
      world.step(StagedRegions.STEP_MS);
    }
    world.cuts.clear();
    world.lossPercent = 0;
    for (long leftMs = HEALED_MS; leftMs > 0; leftMs -= 3 * StagedRegions.STEP_MS) {
      world.step(3 * StagedRegions.STEP_MS);
    }
    return judge(oracle, world, deliveries, restores);
  }

  private static MissionSplit split(Random random, int mostGuests) {
    return split(RandomMission.of(random), random, mostGuests);
  }

  private static MissionSplit split(Mission mission, Random random, int mostGuests) {
    mission =
        random.nextBoolean() ? mission : mission.withTolerance(RandomMission.tolerance(random));
    mission = random.nextInt(4) == 0 ? mission : RandomMission.ranged(mission, random);
    mission =
        mission.withAgents(
            mission.agents().stream()
                .map(row -> row.withGroups(row.squad(), "of-" + row.squad()))
                .toList());
    List<String> regions = MissionSplit.regionsOf(mission);
    UnaryOperator<PlaceSpec> homed =
        place ->
            random.nextBoolean()
                ? place
                : place.inRegion(regions.get(random.nextInt(regions.size())));
    return new MissionSplit(
        mission.withRules(mission.rules().stream().map(rule -> rule.withEachPlace(homed)).toList()),
        regions,
        mostGuests);
  }

  private static void disturb(StagedRegions world, @Nullable Map<String, List<Runnable>> backups) {
    Random random = world.random;
    List<StagedRegion> all = List.copyOf(world.regions.values());
    StagedRegion one = all.get(random.nextInt(all.size()));
    StagedRegion other = all.get(random.nextInt(all.size()));
    switch (random.nextInt(60)) {
      case 0, 1 -> world.cuts.add(List.of(one.name, other.name));
      case 2 -> world.cuts.clear();
      case 3, 4 -> one.shards.get(random.nextInt(one.shardCount)).elect();
      case 5, 6 -> {
        if (backups != null) {
          List<Runnable> own = backups.computeIfAbsent(one.name, _ -> new ArrayList<>());
          if (own.isEmpty() || random.nextBoolean()) {
            own.add(one.backUp());
          } else {
            own.get(random.nextInt(own.size())).run();
          }
        }
      }
      case 7 -> one.refold();
      case 8 -> one.fillExport();
      default -> {}
    }
  }

  private static Stream<String> judge(
      Oracle oracle, StagedRegions world, Arrivals arrivals, boolean restored) {
    List<Verdict> verdicts = world.verdicts();
    if (EnginePropertyTest.SEEDS == 1) {
      world.regions.values().forEach(region -> System.err.println(region.mission()));
      IntStream.range(0, world.whole.agents().size())
          .forEach(
              agent ->
                  oracle
                      .trace()
                      .log(agent)
                      .events()
                      .forEach(event -> System.err.println(agent + " " + event)));
      world.feed.forEach(System.err::println);
    }
    // Only a log that cannot be sealed keeps a verdict open.
    assertThat(
            verdicts.stream()
                .filter(
                    one ->
                        !one.settled()
                            && one.missing().stream()
                                .noneMatch(
                                    gap ->
                                        gap.cause() == Missing.Cause.WRONG_DIGEST
                                            || gap.cause() == Missing.Cause.STRAYED))
                .limit(1))
        .isEmpty();
    // A restore takes records back, so then only the last history is judged.
    List<Run.Seen> feed =
        restored
            ? verdicts.stream().map(record -> new Run.Seen((double) world.nowMs(), record)).toList()
            : world.feed.stream()
                .filter(
                    seen -> seen.verdict().settled() || seen.verdict().answer() == Answer.VIOLATION)
                .toList();
    Run run = new Run(arrivals, arrivals, Arrivals.NEVER, 0, List.of(feed), List.of(), verdicts);

    boolean abroad =
        world.regions.values().stream().anyMatch(region -> region.hasReportedOutOfBoundsEvents);
    Findings findings = Judge.judgeVerdicts(oracle, run).findings();
    if (!findings.passed()) {
      throw new AssertionError(findings);
    }
    requireNoFalseClear(oracle, verdicts);
    for (Verdict shown : world.proxyFeed) {
      for (long atMs = shown.fromMs(); atMs < shown.toMs(); atMs += world.whole.windowMs()) {
        Verdict owners = StagedRegions.lastAt(verdicts, shown.rule(), shown.place(), atMs);
        assertThat(owners.answer() == Answer.VIOLATION || owners.contradicted())
            .as("the owner has %s, and a proxy showed %s", owners, shown)
            .isTrue();
      }
    }
    return Stream.of(
            verdicts.stream()
                .map(
                    one ->
                        one.contradicted() ? "contradicted" : one.answer() + " " + one.evidence()),
            verdicts.stream()
                .filter(one -> isJoint(one, world.whole))
                .map(one -> "joint " + one.rule()),
            verdicts.stream()
                .filter(
                    one ->
                        one.rule() != Verdict.LIMITS
                            && !SummedZones.regionsOf(world.whole, one.rule(), one.place())
                                .isEmpty())
                .map(one -> "summed " + one.answer()),
            world.proxyFeed.stream().map(one -> "proxy " + one.rule()),
            Stream.of(
                world.pagesRead > 0 ? "backlog" : "no backlog", abroad ? "abroad" : "at home"))
        .flatMap(outcomes -> outcomes);
  }

  private static void requireNoFalseClear(Oracle oracle, List<Verdict> verdicts) {
    Mission whole = oracle.mission();
    for (int rule = 0; rule < whole.rules().size(); rule++) {
      for (int place = 0; place < whole.rules().get(rule).places().size(); place++) {
        for (int window : oracle.broken(rule, place).stream().toArray()) {
          assertThat(
                  StagedRegions.lastAt(
                      verdicts, rule, place, whole.startOf(whole.firstWindow() + window)))
              .as("the verdict of the broken window %d", window)
              .doesNotMatch(Verdict::isAllClear);
        }
      }
    }
  }

  private static boolean isJoint(Verdict record, Mission whole) {
    return record.events().stream()
            .filter(range -> range.agent() < whole.agents().size())
            .map(range -> whole.homeOfAgent(range.agent()))
            .distinct()
            .count()
        > 1;
  }

  /** Hands each event and marker to its agent's home, some of them late and out of order. */
  private static final class Deliveries implements Arrivals {
    private final StagedRegions world;
    private final NavigableMap<Long, List<Runnable>> due = new TreeMap<>();
    private final Map<List<Long>, Long> eventsAtMs = new HashMap<>();
    private final Map<List<Long>, Long> markersAtMs = new HashMap<>();

    Deliveries(Oracle oracle, StagedRegions world) {
      this.world = world;
      IntStream.range(0, world.whole.agents().size()).forEach(agent -> plan(oracle, agent));
    }

    private void plan(Oracle oracle, int agent) {
      Mission whole = world.whole;
      String name = whole.agents().get(agent).name();
      StagedRegion home = world.region(whole.homeOfAgent(agent));
      List<Event> events = oracle.trace().log(agent).events();
      for (Event event : events) {
        long atMs = after(event.timeMs(), () -> home.store(name, List.of(event)));
        eventsAtMs.put(List.of((long) agent, event.seq()), atMs);
      }
      DigestChain chain = new DigestChain(whole.windowMs());
      for (long window :
          LongStream.rangeClosed(whole.firstWindow(), whole.lastWindow()).toArray()) {
        int lastSeq = oracle.markers().lastSeq(agent, window);
        events.subList(oracle.markers().lastSeq(agent, window - 1), lastSeq).forEach(chain::add);
        byte[] digest = chain.close();
        long atMs = after(whole.endOf(window), () -> home.store(name, window, lastSeq, digest));
        markersAtMs.put(List.of((long) agent, whole.endOf(window)), atMs);
      }
    }

    private long after(long readyMs, Runnable delivery) {
      long atMs =
          readyMs + world.random.nextLong(world.random.nextInt(12) == 0 ? LONGEST_JAM_MS : 200);
      due.computeIfAbsent(atMs, _ -> new ArrayList<>()).add(delivery);
      return atMs;
    }

    void makeThoseDue() {
      while (!due.isEmpty() && due.firstKey() <= world.nowMs()) {
        due.pollFirstEntry().getValue().forEach(Runnable::run);
      }
    }

    @Override
    public long eventMs(int agent, int seq, long eventTimeMs) {
      return eventsAtMs.getOrDefault(List.of((long) agent, (long) seq), NEVER);
    }

    @Override
    public long markerMs(int agent, long windowEndMs) {
      return markersAtMs.getOrDefault(List.of((long) agent, windowEndMs), NEVER);
    }
  }
}
