package jigsaw.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.LongStream;
import jigsaw.api.feed.Selection;
import jigsaw.core.log.Event;
import jigsaw.core.log.RangeSet;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.text.Json;
import jigsaw.files.trace.TraceWriter;
import jigsaw.files.verdict.VerdictJson;
import jigsaw.files.verdict.VerdictText;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.World;
import jigsaw.shard.answer.Rollup;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Four rogues feed whole nodes, which restart and lose their disks, beside four honest agents. */
class RogueAgentsFuzzTest {
  private static final int STEPS = 100;

  static LongStream seeds() {
    return LongStream.iterate(Long.getLong("firstSeed", 0), seed -> seed + 1)
        .limit(Long.getLong("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noNodeStopsAndHonestEvidenceIsStillJudged(long seed) {
    long endsMs = seed % 2 == 0 ? Mission.NO_END : World.START_MS + 15_500;
    SimulatedCluster cluster = new SimulatedCluster(seed, 59_500, endsMs);
    World world = cluster.world;
    List<Rogue> rogues = cluster.crew(0).stream().map(agent -> new Rogue(agent, cluster)).toList();
    for (int step = 1; step <= STEPS; step++) {
      rogues.forEach(Rogue::act);
      world.runFor(250);
      if (step % 40 == 0) {
        Machine machine = world.machine(world.random().nextInt(3));
        machine.crash();
        if (world.random().nextBoolean()) {
          machine.disk().wipe();
        }
        machine.restart();
        cluster.awaitServing();
      }
    }

    // Rogues may block any Clear, and may have added to this Violation, but cannot hold it back.
    long window = cluster.mission.windowOf(World.START_MS + 10_000);
    for (ScriptedAgent honest : cluster.crew(1)) {
      honest.connect(honest.index % 3).send(honest.emitAt(1, cluster.mission.startOf(window), 25));
      honest.mark(window);
    }
    world.runFor(2000);
    assertThat(cluster.verdict(Posts.BUDGET, 1, window).answer()).isEqualTo(Answer.VIOLATION);
    for (ScriptedAgent honest : cluster.crew(1)) {
      assertThat(honest.ackedEvents().contains(1) && honest.ackedWindows().contains(window))
          .isTrue();
      assertThat(cluster.breaches(honest)).isEmpty();
    }
    assertThat(world.network().malformed()).isEmpty();
    checkVerdictsPrint(cluster);
    cluster.crew(0).forEach(rogue -> checkEvidence(cluster, rogue));
  }

  private static void checkVerdictsPrint(SimulatedCluster cluster) {
    VerdictJson json = new VerdictJson(cluster.mission);
    VerdictText text = new VerdictText(cluster.mission);
    List<Verdict> verdicts = cluster.verdicts(Selection.ALL);
    assertThat(verdicts).anyMatch(verdict -> verdict.rule() == Verdict.LIMITS);
    cluster
        .await(cluster.queries(1).feed(cluster.queries(1).start()).next())
        .items()
        .forEach(item -> verdicts.add(item.verdict()));
    for (Verdict verdict : verdicts) {
      assertThat(json.read(json.write(verdict, null)).verdict()).isEqualTo(verdict);
      assertThat(verdict.events())
          .allMatch(range -> 0 < range.first() && range.first() <= range.last());
      assertThat(verdict.missing())
          .allMatch(range -> range.first() > 0 && !text.describe(range).isEmpty());
    }
    for (Rollup.Level level : Rollup.Level.values()) {
      assertThat(cluster.await(cluster.queries(2).rollups(level, Selection.ALL))).isNotEmpty();
    }
    assertThat(cluster.await(cluster.queries(2).status()).rules().getLast().answer())
        .isEqualTo(Answer.VIOLATION);
  }

  private static void checkEvidence(SimulatedCluster cluster, ScriptedAgent rogue) {
    List<Event> events = cluster.evidence(0, rogue.index);
    assertThat(cluster.evidence(1, rogue.index)).isEqualTo(events);
    assertThat(cluster.evidence(2, rogue.index)).isEqualTo(events);
    RangeSet lacking = rogue.ackedEvents();
    events.forEach(event -> lacking.remove(event.seq(), event.seq()));
    assertThat(lacking.isEmpty()).as("acknowledged but not stored: %s", lacking).isTrue();

    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (TraceWriter writer = new TraceWriter(bytes, cluster.mission)) {
      events.forEach(event -> writer.writeEvidence(rogue.index, event));
    }
    assertThat(
            bytes
                .toString(StandardCharsets.UTF_8)
                .lines()
                .map(line -> Json.MAPPER.readTree(line).required("seq").asLong()))
        .isEqualTo(events.stream().map(Event::seq).toList());
  }
}
