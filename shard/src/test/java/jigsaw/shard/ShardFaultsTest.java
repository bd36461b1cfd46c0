package jigsaw.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jigsaw.api.feed.Feed;
import jigsaw.api.feed.Selection;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.host.sim.Drive;
import jigsaw.host.sim.Machine;
import jigsaw.host.sim.Network;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random attacks under random faults. {@code -Dseeds=N} runs more of them. */
class ShardFaultsTest {
  private static final int WINDOWS = 30;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReaderGetsTheVerdictsOfOneProcess(int seed) {
    ShardCluster cluster = new ShardCluster(seed, 1 + seed % 2, WINDOWS);
    List<Feed.Item> live = cluster.watch(cluster.outsider, cluster.queries().start());
    cluster.world.network().weather(seed % 3 == 0 ? Network.Weather.STORMY : Network.Weather.CALM);
    attack(cluster);
    Map<String, Answer> shown = new TreeMap<>();
    Map<Integer, Drive.Image> backups = new TreeMap<>();
    while (cluster.world.wallMs() < cluster.fleet.mission.endsMs()) {
      injectFault(cluster, backups);
      live.forEach(item -> shown.putAll(decided(List.of(item.verdict()))));
      var now = cluster.verdicts(cluster.world.random().nextInt(cluster.outsider), Selection.ALL);
      if (now.unavailable().isEmpty()) {
        assertThat(decided(now.verdicts()))
            .as("no node shows an older state")
            .containsAllEntriesOf(shown);
      }
      shown.putAll(decided(now.verdicts()));
    }
    cluster.fleet.jammed.clear();
    cluster.world.runFor(5000);
    cluster.world.network().weather(Network.Weather.CALM);
    cluster.world.runFor(3000);

    Map<String, Answer> expected = decided(cluster.fleet.checked());
    assertThat(expected)
        .hasSize(2 * PostedFleet.POSTS * WINDOWS)
        .containsValue(Answer.VIOLATION)
        .containsAllEntriesOf(shown);
    assertThat(decided(live.stream().map(Feed.Item::verdict).toList())).isEqualTo(expected);
    for (int node = 0; node < cluster.outsider; node++) {
      assertThat(decided(cluster.verdicts(node, Selection.ALL).verdicts())).isEqualTo(expected);
      List<Feed.Item> replayed = cluster.watch(node, cluster.queries().start());
      cluster.world.runFor(1000);
      assertThat(byPlace(replayed)).isEqualTo(byPlace(live));
    }
    assertThat(cluster.world.network().malformed()).isEmpty();
  }

  private static void attack(ShardCluster cluster) {
    RandomGenerator random = cluster.world.random();
    long nowMs = cluster.world.wallMs();
    if (nowMs < cluster.fleet.mission.endsMs()) {
      int agent = random.nextInt(2 * PostedFleet.POSTS);
      switch (random.nextInt(10)) {
        case 0 -> cluster.fleet.jammed.add(agent);
        case 1, 2 -> cluster.fleet.jammed.remove(agent);
        case 3, 4, 5 -> cluster.fleet.collect(agent, agent / 2, nowMs);
        default -> cluster.fleet.emit(agent, 40, nowMs);
      }
      cluster.world.after(random.nextInt(120), () -> attack(cluster));
    }
  }

  private static void injectFault(ShardCluster cluster, Map<Integer, Drive.Image> backups) {
    RandomGenerator random = cluster.world.random();
    Machine machine = cluster.world.machine(random.nextInt(cluster.outsider));
    Drive.Image backup = backups.computeIfAbsent(machine.node(), node -> machine.disk().image());
    switch (random.nextInt(7)) {
      case 0 -> machine.crash();
      case 1 -> machine.disk().wipe();
      case 2 -> machine.disk().restore(backup);
      case 3 -> machine.pause();
      case 4 -> cluster.world.network().isolate(machine.node());
      case 5 -> cluster.world.machine(cluster.outsider + 1).restart();
      default ->
          IntStream.range(0, cluster.outsider)
              .forEach(node -> cluster.world.machine(node).restart());
    }
    cluster.world.runFor(random.nextInt(2500));
    cluster.world.network().heal();
    if (!machine.up()) {
      machine.restart();
    } else if (machine.paused()) {
      machine.resume();
    }
    cluster.awaitServing();
  }

  /** Each window's final answer, which no later record may change. */
  private static Map<String, Answer> decided(List<Verdict> records) {
    Map<String, Answer> answers = new TreeMap<>();
    for (Verdict record : records) {
      for (long timeMs = record.fromMs(); timeMs < record.toMs(); timeMs += PostedFleet.WINDOW_MS) {
        String window = record.rule() + "/" + record.place() + "@" + timeMs;
        assertThat(answers.getOrDefault(window, record.answer())).isEqualTo(record.answer());
        if (record.answer() != Answer.UNKNOWN) {
          answers.put(window, record.answer());
        }
      }
    }
    return answers;
  }

  private static Map<Integer, List<Verdict>> byPlace(List<Feed.Item> feed) {
    return feed.stream().map(Feed.Item::verdict).collect(Collectors.groupingBy(Verdict::place));
  }
}
