package jigsaw.client;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Puts a request to one node after another until one answers it. */
public final class Failover {
  private static final long PAUSE_MS = 200;

  /** Long enough for a new leader to be elected. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** A node that is slower to say which shards it hears is not worth asking. */
  private static final long SURVEY_MS = 500;

  private static final int NOBODY = -1;

  private final NodeRequests requests;

  /** The node that answered last, which is tried first next time. */
  private volatile int favourite = NOBODY;

  /** One try at one node. */
  public interface Attempt<T> {
    T at(int node) throws IOException;
  }

  public Failover(NodeRequests requests) {
    this.requests = requests;
  }

  /** Begins with the node that last answered the other. */
  void favour(Failover earlier) {
    favourite = earlier.favourite;
  }

  /**
   * The first answer from any node.
   *
   * @param likeliest nodes to try before the others
   * @throws UnreachableException with each node's reason, if none answers
   */
  public <T> T ask(List<Integer> likeliest, Attempt<T> attempt) {
    return ask(likeliest, PATIENCE, attempt);
  }

  <T> T ask(List<Integer> likeliest, Duration patience, Attempt<T> attempt) {
    long startNanos = System.nanoTime();
    while (true) {
      List<String> reasons = new ArrayList<>();
      for (int node : order(likeliest)) {
        try {
          T answer = attempt.at(node);
          favourite = node;
          return answer;
        } catch (IOException e) {
          favourite = NOBODY;
          reasons.add(requests.describe(node, e));
        }
      }
      if (System.nanoTime() - startNanos > patience.toNanos() || !pause()) {
        Collections.sort(reasons);
        throw new UnreachableException("no node can answer (" + String.join("; ", reasons) + ")");
      }
    }
  }

  /**
   * The first whole answer, or else the last that came. After one that lacks a shard, only nodes
   * that hear more shards are asked, since each would wait for that shard anew.
   */
  <T> T askForWhole(Attempt<T> attempt, Predicate<T> isWhole) {
    T answer = ask(List.of(), attempt);
    for (int node : isWhole.test(answer) ? List.<Integer>of() : hearingMoreThan(favourite)) {
      try {
        answer = attempt.at(node);
      } catch (IOException | RefusedException failed) {
        continue;
      }
      favourite = node;
      if (isWhole.test(answer)) {
        break;
      }
    }
    return answer;
  }

  /** Those that hear the most, if that is all or more than this one does. It comes last itself. */
  private List<Integer> hearingMoreThan(int asked) {
    List<CompletableFuture<Integer>> unheard =
        IntStream.range(0, requests.nodes().size())
            .mapToObj(
                node ->
                    CompletableFuture.supplyAsync(() -> unheardBy(node), Thread::startVirtualThread)
                        .completeOnTimeout(Integer.MAX_VALUE, SURVEY_MS, TimeUnit.MILLISECONDS))
            .toList();
    List<Integer> counts = unheard.stream().map(CompletableFuture::join).toList();
    int least = Collections.min(counts);
    List<Integer> best =
        IntStream.range(0, counts.size())
            .filter(node -> counts.get(node) == least)
            .boxed()
            .sorted(Comparator.comparing(node -> node == asked))
            .toList();
    if (least == 0) {
      return best;
    }
    return best.contains(asked) ? List.of() : List.of(best.getFirst());
  }

  private int unheardBy(int node) {
    if (!requests.preferred().contains(node)) {
      return Integer.MAX_VALUE;
    }
    try {
      return requests
          .get(node, NodeRequests.target("time"))
          .path(ClusterClient.UNHEARD_SHARDS)
          .size();
    } catch (IOException | RefusedException away) {
      return Integer.MAX_VALUE;
    }
  }

  /** Waits between tries. False if the thread was interrupted. */
  static boolean pause() {
    try {
      Thread.sleep(PAUSE_MS);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private Set<Integer> order(List<Integer> likeliest) {
    List<Integer> all = IntStream.range(0, requests.nodes().size()).boxed().toList();
    List<Integer> candidates = likeliest.isEmpty() ? requests.preferred() : likeliest;
    int first = favourite;
    if (first == NOBODY || !(likeliest.isEmpty() || candidates.contains(first))) {
      first =
          quickestReady(candidates)
              .or(
                  () ->
                      requests.preferred().size() < all.size()
                          ? quickestReady(all)
                          : Optional.empty())
              .orElse(candidates.getFirst());
    }
    Set<Integer> order = new LinkedHashSet<>(List.of(first));
    order.addAll(candidates);
    order.addAll(all);
    return order;
  }

  /** Asks all at once, so that a paused node costs no timeout. */
  private Optional<Integer> quickestReady(List<Integer> candidates) {
    BlockingQueue<Integer> results = new LinkedBlockingQueue<>();
    for (int node : candidates) {
      Thread.startVirtualThread(() -> results.add(isReady(node) ? node : NOBODY));
    }
    try {
      for (int left = candidates.size(); left > 0; left--) {
        int node = results.take();
        if (node != NOBODY) {
          return Optional.of(node);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return Optional.empty();
  }

  private boolean isReady(int node) {
    try {
      requests.get(node, NodeRequests.target("health"));
      return true;
    } catch (IOException | RefusedException notReady) {
      return false;
    }
  }
}
