package jigsaw.judge.engine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import jigsaw.core.log.DigestChain;
import jigsaw.core.log.Event;
import jigsaw.core.log.EventBatch;
import jigsaw.core.log.EventType;
import jigsaw.core.log.Marker;
import jigsaw.core.spec.Mission;
import jigsaw.judge.oracle.Arrivals;
import jigsaw.judge.oracle.Oracle;
import jigsaw.judge.oracle.OracleLog;
import org.jspecify.annotations.Nullable;

/**
 * When each batch and marker becomes durable at each of three replicas: in any order, some twice,
 * and some at none.
 */
final class ReplicaArrivals implements Arrivals {
  static final int REPLICAS = 3;
  static final long LONGEST_DELAY_MS = 12_000;

  /** What is lost for good. */
  enum Losses {
    NONE,
    /** Some agents are jammed from some time to the end. */
    TAILS,
    ANY
  }

  /** Exactly one of the batch and the marker is there. */
  record Delivery(
      long atMs, int replica, int agent, @Nullable EventBatch batch, @Nullable Marker marker) {}

  private final Random random;
  private final Losses losses;
  private final List<Delivery> all = new ArrayList<>();
  private final Map<List<Long>, Long> eventsAtMs = new HashMap<>();
  private final Map<List<Long>, Long> markersAtMs = new HashMap<>();

  ReplicaArrivals(Oracle oracle, Random random, Losses losses) {
    this.random = random;
    this.losses = losses;
    Mission mission = oracle.mission();
    for (int agent = 0; agent < mission.agents().size(); agent++) {
      boolean cut = losses != Losses.NONE && random.nextInt(3) == 0;
      plan(oracle, agent, cut ? random.nextLong(mission.startsMs(), mission.endsMs()) : NEVER);
    }
    Collections.shuffle(all, random);
    all.sort(Comparator.comparingLong(Delivery::atMs));
  }

  List<Delivery> inTimeOrder() {
    return all;
  }

  @Override
  public long eventMs(int agent, int seq, long eventTimeMs) {
    return eventsAtMs.getOrDefault(List.of((long) agent, (long) seq), NEVER);
  }

  @Override
  public long markerMs(int agent, long windowEndMs) {
    return markersAtMs.getOrDefault(List.of((long) agent, windowEndMs), NEVER);
  }

  private void plan(Oracle oracle, int agent, long jammedFromMs) {
    Mission mission = oracle.mission();
    OracleLog log = oracle.trace().log(agent);
    List<Event> events = log.events();
    for (int from = 0; from < events.size(); ) {
      int to = Math.min(events.size(), from + random.nextInt(1, 5));
      long readyMs = events.subList(0, to).stream().mapToLong(Event::timeMs).max().orElseThrow();
      // A resend may be cut differently, so batches overlap.
      int first = Math.max(0, from - (random.nextInt(4) == 0 ? 2 : 0));
      if (readyMs < jammedFromMs) {
        long atMs = send(readyMs, agent, new EventBatch(agent, events.subList(first, to)), null);
        events
            .subList(first, to)
            .forEach(e -> eventsAtMs.merge(List.of((long) agent, e.seq()), atMs, Math::min));
      }
      from = to;
    }
    DigestChain chain = new DigestChain(mission.windowMs());
    boolean restsWhileOff = oracle.breaches(agent).isEmpty() && random.nextBoolean();
    for (long w = mission.firstWindow();
        w <= mission.lastWindow() && mission.endOf(w) < jammedFromMs;
        w++) {
      int before = oracle.markers().lastSeq(agent, w - 1);
      int lastSeq = oracle.markers().lastSeq(agent, w);
      events.subList(before, lastSeq).forEach(chain::add);
      Marker marker =
          new Marker(agent, w, lastSeq, chain.close(), true, new byte[Marker.SIGNATURE_BYTES]);
      boolean off =
          before > 0
              && log.event(before).type() == EventType.OFF
              && log.event(before).value() >= mission.endOf(w);
      if (!(off && restsWhileOff)) {
        markersAtMs.put(
            List.of((long) agent, mission.endOf(w)), send(mission.endOf(w), agent, null, marker));
      }
    }
  }

  /** Returns the first arrival at any replica. */
  private long send(long readyMs, int agent, @Nullable EventBatch batch, @Nullable Marker marker) {
    if (losses == Losses.ANY && random.nextInt(20) == 0) {
      return NEVER;
    }
    long firstMs = NEVER;
    long slowestMs = random.nextInt(6) == 0 ? LONGEST_DELAY_MS : 300;
    for (int copy = random.nextInt(REPLICAS, REPLICAS + 2) - 1; copy >= 0; copy--) {
      long atMs = readyMs + random.nextLong(random.nextInt(8) == 0 ? LONGEST_DELAY_MS : slowestMs);
      all.add(new Delivery(atMs, copy % REPLICAS, agent, batch, marker));
      firstMs = Math.min(firstMs, atMs);
    }
    return firstMs;
  }
}
