package jigsaw.operator.alert;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends batches of alerts side by side. Each lane has threads of its own, so a receiver that hangs
 * on one lane's alerts delays no other lane. Any thread may call it.
 */
final class Lanes {
  private static final int THREADS_PER_LANE = 8;

  /** Pages go apart from the rest, and what has failed before apart from what is new. */
  record Lane(boolean pages, boolean retries) {}

  private final Consumer<List<Alert>> send;
  private final Map<Lane, Deque<List<Alert>>> waiting = new HashMap<>();
  private final Map<Lane, Integer> threads = new HashMap<>();
  private final Set<String> underWay = new HashSet<>();

  Lanes(Consumer<List<Alert>> send) {
    this.send = send;
  }

  /**
   * Replaces what waits, and returns the threads that this has started.
   *
   * @param plan takes the ids that are being sent, none of which finishes while it runs
   */
  synchronized List<Thread> replan(Function<Set<String>, Map<Lane, List<List<Alert>>>> plan) {
    waiting.clear();
    List<Thread> started = new ArrayList<>();
    plan.apply(underWay)
        .forEach(
            (lane, batches) -> {
              waiting.put(lane, new ArrayDeque<>(batches));
              int more = Math.min(batches.size(), THREADS_PER_LANE - threads.getOrDefault(lane, 0));
              threads.merge(lane, more, Integer::sum);
              for (int i = 0; i < more; i++) {
                started.add(Thread.startVirtualThread(() -> work(lane)));
              }
            });
    return started;
  }

  private void work(Lane lane) {
    try {
      for (List<Alert> batch = take(lane); batch != null; batch = take(lane)) {
        try {
          send.accept(batch);
        } finally {
          finish(batch);
        }
      }
    } finally {
      leave(lane);
    }
  }

  private synchronized @Nullable List<Alert> take(Lane lane) {
    List<Alert> batch = waiting.getOrDefault(lane, new ArrayDeque<>()).poll();
    if (batch != null) {
      batch.forEach(alert -> underWay.add(alert.id()));
    }
    return batch;
  }

  private synchronized void finish(List<Alert> batch) {
    batch.forEach(alert -> underWay.remove(alert.id()));
  }

  private synchronized void leave(Lane lane) {
    threads.merge(lane, -1, Integer::sum);
  }
}
