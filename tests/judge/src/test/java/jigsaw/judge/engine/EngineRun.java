package jigsaw.judge.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.judge.Lapses;
import jigsaw.judge.Run;
import jigsaw.judge.oracle.Arrivals;

/**
 * Plays deliveries into three replicas and two shards, with restarts, and records what they say.
 */
final class EngineRun {
  private static final int SETTLING_ROUNDS = 4;

  private final Mission mission;
  private final Random random;
  private final List<Shard> shards;
  private final List<Replica> replicas;
  private final List<Run.Seen> feed = new ArrayList<>();
  private final List<Run.Poll> polls = new ArrayList<>();

  private EngineRun(Mission mission, Random random) {
    this.mission = mission;
    this.random = random;
    Rulebook rulebook = new Rulebook(mission);
    shards = IntStream.range(0, Shard.COUNT).mapToObj(i -> new Shard(i, rulebook, random)).toList();
    replicas =
        IntStream.range(0, ReplicaArrivals.REPLICAS)
            .mapToObj(i -> new Replica(i, rulebook, shards, random))
            .toList();
  }

  static Run play(Mission mission, ReplicaArrivals deliveries, Random random) {
    EngineRun run = new EngineRun(mission, random);
    Deque<ReplicaArrivals.Delivery> due = new ArrayDeque<>(deliveries.inTimeOrder());
    long endMs = mission.endsMs() + ReplicaArrivals.LONGEST_DELAY_MS;
    for (long nowMs = mission.startsMs(); nowMs < endMs; ) {
      nowMs += random.nextInt(300);
      while (!due.isEmpty() && due.getFirst().atMs() <= nowMs) {
        run.replicas.get(due.getFirst().replica()).receive(due.removeFirst());
      }
      run.step(nowMs);
    }
    for (int round = 0; round < SETTLING_ROUNDS; round++) {
      run.replicas.forEach(replica -> replica.work(endMs + 300, true));
      run.decide(endMs + 300);
    }
    return new Run(
        deliveries,
        deliveries,
        0,
        Arrivals.NEVER,
        List.of(run.feed),
        run.polls,
        run.query(),
        new Lapses(List.of()),
        run.replicas.getFirst().reported());
  }

  private void step(long nowMs) {
    for (Replica replica : replicas) {
      switch (random.nextInt(60)) {
        case 0 -> replica.restart();
        case 1, 2, 3 -> replica.checkpoint();
        default -> replica.work(nowMs, random.nextInt(4) == 0);
      }
      decide(nowMs);
    }
    if (random.nextInt(20) == 0) {
      polls.add(new Run.Poll((double) nowMs, (double) nowMs, (_, _) -> true, query()));
    }
  }

  private void decide(long nowMs) {
    for (Shard shard : shards) {
      shard.decide(nowMs).forEach(record -> feed.add(new Run.Seen((double) nowMs, record)));
    }
  }

  /** What a ledger holds, and then what is open. */
  private List<Verdict> query() {
    List<Verdict> records = new ArrayList<>();
    feed.stream().map(Run.Seen::verdict).filter(Verdict::settled).forEach(records::add);
    for (int rule = 0; rule < mission.rules().size(); rule++) {
      for (int place = 0; place < mission.rules().get(rule).places().size(); place++) {
        records.addAll(shards.get(Shard.ownerOf(rule, place)).open(rule, place));
      }
    }
    return records;
  }
}
