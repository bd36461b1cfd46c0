package jigsaw.evidence.report;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import jigsaw.evidence.context.StripeContext;
import jigsaw.evidence.report.FoldLoader.Decoding;
import jigsaw.evidence.state.SquadReplica;
import jigsaw.host.Loop;
import org.jspecify.annotations.Nullable;

/**
 * The active squads that have yet to be loaded or to catch up, in the order in which the stripe
 * serves them. Those that a live Violation may be waiting for come first. A worker decodes the
 * snapshots, while the loop catches up on the squads that are ready.
 */
final class StartingSquads {
  /** A failure is noticed within this, so an urgent batch that is no older may be unreported. */
  private static final long URGENT_FOR_MS = 500;

  private final StripeContext stripe;
  private final Loop worker;
  private final Function<SquadReplica, Decoding> newDecoding;
  private final Deque<SquadReplica> queue = new ArrayDeque<>();

  /** Of the squads in the queue that have no fold yet. */
  private final Map<SquadReplica, Decoding> decodings = new HashMap<>();

  /** The loop does not wait for the worker to get to this one. */
  private @Nullable SquadReplica hastened;

  StartingSquads(StripeContext stripe, Loop worker, Function<SquadReplica, Decoding> newDecoding) {
    this.stripe = stripe;
    this.worker = worker;
    this.newDecoding = newDecoding;
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  boolean contains(SquadReplica squad) {
    return queue.contains(squad);
  }

  void add(SquadReplica squad) {
    if (queue.contains(squad)) {
      return;
    }
    if (stripe.nowMs() - squad.lastUrgentMs() <= URGENT_FOR_MS) {
      queue.addFirst(squad);
    } else {
      queue.addLast(squad);
    }
    if (squad.fold() == null) {
      Decoding decoding = newDecoding.apply(squad);
      decodings.put(squad, decoding);
      worker.execute(decoding);
    }
  }

  /** The squad has had a step and needs more. Each is finished before the next is begun. */
  void goOnWith(SquadReplica squad) {
    queue.addFirst(squad);
  }

  void hasten(SquadReplica squad) {
    if (queue.remove(squad)) {
      queue.addFirst(squad);
      hastened = squad;
    }
  }

  void remove(SquadReplica squad) {
    queue.remove(squad);
    Decoding decoding = decodings.remove(squad);
    if (decoding != null) {
      var _ = decoding.claim();
    }
  }

  /**
   * Takes the first squad that can go on now, if there is one.
   *
   * @param decodesToo whether the loop should decode a snapshot that the worker has not got to
   */
  @Nullable SquadReplica poll(boolean decodesToo) {
    for (SquadReplica squad : queue) {
      Decoding decoding = decodings.get(squad);
      boolean wanted = decodesToo || squad.equals(hastened);
      if (decoding == null || decoding.isDone() || (wanted && !decoding.isUnderWay())) {
        queue.remove(squad);
        return squad;
      }
    }
    return null;
  }

  /** The first squad whose snapshot is decoded, and that has no fold yet. It stays in the queue. */
  @Nullable SquadReplica firstDecoded() {
    for (SquadReplica squad : queue) {
      Decoding decoding = decodings.get(squad);
      if (decoding != null && decoding.isDone()) {
        return squad;
      }
    }
    return null;
  }

  /** For a squad that has no fold, and has just been polled or is decoded. */
  Decoding takeDecoding(SquadReplica squad) {
    Decoding decoding = Objects.requireNonNull(decodings.remove(squad));
    decoding.run();
    return decoding;
  }
}
