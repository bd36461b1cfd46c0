package jigsaw.peer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.log.Event;
import jigsaw.core.spec.Roster;
import jigsaw.files.trace.TraceLine;
import jigsaw.files.trace.TraceSource;
import jigsaw.peer.job.Pack;
import jigsaw.peer.job.Round;
import jigsaw.peer.job.Rules;
import jigsaw.swarm.bench.machine.Clock;
import jigsaw.swarm.generate.Scenario;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Plays some producers' agents on one thread, open-loop: each line when the clock reaches its time.
 * A jammed agent holds its events, and sends them when its link returns.
 */
final class PeerPlayer {
  static final int MAX_PACK_BYTES = 32 << 10;

  /** How late the lines of the live part were played. */
  final Histogram lateMicros = new Histogram(3);

  private final Round round;
  private final Scenario scenario;
  private final Rules rules;
  private final Producers producers;
  private final int lingerMs;
  private final int[] producerOf;
  private final List<Pack> packs;
  private final Deque<Due> due = new ArrayDeque<>();
  private final @Nullable Backlog[] backlogs;

  /** A generated trace gives all links the same delay. */
  private long delayMs;

  private record Due(long atMs, int producer) {}

  private record Backlog(List<byte[]> full, Pack open) {}

  PeerPlayer(Round round, Scenario scenario, Producers producers, int lingerMs) {
    this.round = round;
    this.scenario = scenario;
    this.producers = producers;
    this.lingerMs = lingerMs;
    rules = new Rules(scenario.mission());
    Roster roster = new Roster(scenario.mission());
    // Neighbours in the roster are neighbours on the ground, so shared producers serve regions.
    producerOf =
        IntStream.range(0, scenario.mission().agents().size())
            .map(agent -> roster.squadOf(agent) * producers.count() / roster.squadCount())
            .toArray();
    packs = Stream.generate(Pack::new).limit(producers.count()).toList();
    backlogs = new Backlog[producerOf.length];
  }

  /**
   * Plays the chosen producers' lines, to the trace's end or until the clock shows {@code stopMs}.
   */
  void play(IntPredicate chosen, long stopMs) {
    long lineMs = 0;
    long lateByMicros = 0;
    try (TraceSource trace = scenario.trace(agent -> chosen.test(producerOf[agent]))) {
      for (TraceLine line = trace.next(); line != null; line = trace.next()) {
        if (line.timeMs() != lineMs) {
          lineMs = line.timeMs();
          sendDueBefore(lineMs);
          lateByMicros = (long) (1000 * await(lineMs));
          if (System.currentTimeMillis() >= stopMs) {
            return;
          }
        }
        if (lineMs >= scenario.workload().liveFromMs()) {
          lateMicros.recordValue(lateByMicros);
        }
        switch (line) {
          case TraceLine.Recorded recorded -> add(recorded.agent(), recorded.event());
          case TraceLine.LinkChange change -> change(change);
        }
      }
    }
    sendDueBefore(Long.MAX_VALUE);
  }

  private void add(int agent, Event event) {
    Backlog backlog = backlogs[agent];
    Pack pack = backlog == null ? packs.get(producerOf[agent]) : backlog.open;
    if (backlog == null && pack.isEmpty()) {
      due.add(new Due(event.timeMs() + lingerMs, producerOf[agent]));
    }
    pack.add(agent, event, rules.valueOf(event));
    if (pack.size() >= MAX_PACK_BYTES) {
      if (backlog == null) {
        send(producerOf[agent], pack);
      } else {
        backlog.full.add(pack.take());
      }
    }
  }

  private void change(TraceLine.LinkChange change) {
    boolean jammed =
        switch (change.effect()) {
          case JAM, PAUSE, DOWN -> true;
          case UP, DEAF, RESET -> false;
        };
    delayMs = jammed ? delayMs : change.delayMs();
    for (int agent : change.agents()) {
      Backlog backlog = backlogs[agent];
      int producer = producerOf[agent];
      if (jammed && backlog == null) {
        backlogs[agent] = new Backlog(new ArrayList<>(), new Pack());
      } else if (!jammed && backlog != null) {
        send(producer, packs.get(producer));
        backlog.full.forEach(pack -> producers.send(round, producer, pack));
        send(producer, backlog.open);
        backlogs[agent] = null;
      }
    }
  }

  private void sendDueBefore(long timeMs) {
    while (!due.isEmpty() && due.getFirst().atMs < timeMs) {
      Due next = due.removeFirst();
      await(next.atMs);
      send(next.producer, packs.get(next.producer));
    }
  }

  private void send(int producer, Pack pack) {
    if (!pack.isEmpty()) {
      producers.send(round, producer, pack.take());
    }
  }

  /** Waits until what happens at this time of the trace has crossed its link; returns how late. */
  private double await(long timeMs) {
    while (true) {
      double lateMs = Clock.nowMs() - (double) (timeMs + delayMs);
      if (lateMs >= 0) {
        return lateMs;
      }
      LockSupport.parkNanos((long) (-lateMs * 1e6));
    }
  }
}
