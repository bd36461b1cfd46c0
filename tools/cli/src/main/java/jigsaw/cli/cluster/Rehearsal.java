package jigsaw.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import jigsaw.cli.io.MutedThreads;
import jigsaw.client.ClusterFolder;
import jigsaw.client.NodeFolder;
import jigsaw.client.reading.Polling;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.spec.Mission;
import jigsaw.local.Layout;
import jigsaw.local.NewFolders;
import jigsaw.net.NettyHost;
import jigsaw.node.NodeProcess;
import jigsaw.swarm.bench.Watchers;
import jigsaw.swarm.bench.machine.Folders;
import jigsaw.swarm.generate.RehearsalTrace;
import jigsaw.swarm.play.Swarm;
import jigsaw.swarm.play.SwarmOptions;

/**
 * A throwaway cluster of three inside this JVM, so that a node's code is loaded and compiled before
 * real evidence needs it. It has its own folder, keys and loopback ports. Its agents run in a child
 * process, so that their code takes none of this JVM's compiling.
 */
final class Rehearsal {
  /** For the nodes and the agents' process to start in. */
  private static final Duration LEAD = Duration.ofSeconds(3);

  private static final Duration PLAY = Duration.ofSeconds(10);

  /** The node that leads is then stopped, so that the others take over. */
  private static final Duration OUTAGE_AFTER = Duration.ofSeconds(7);

  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("rehearsal").factory());
  private final CountDownLatch serving = new CountDownLatch(PlacementPlanner.MIN_NODES);
  private final CompletableFuture<Void> outcome = new CompletableFuture<>();
  private final CountDownLatch beforeOutage;

  private Rehearsal(CountDownLatch beforeOutage) {
    this.beforeOutage = beforeOutage;
  }

  /**
   * Returns whether it ran to its end. However it ends, its threads, process and folder are gone.
   *
   * @param mustStop asked often, on the calling thread
   * @throws ExecutionException if any part of it failed
   */
  static boolean run(Path folder, BooleanSupplier mustStop)
      throws ExecutionException, InterruptedException {
    return run(folder, mustStop, LEAD.plus(PLAY).plusSeconds(2), new CountDownLatch(0));
  }

  /** The same, but it goes on until the latch opens, and is given up only at the limit. */
  static boolean run(
      Path folder, BooleanSupplier mustStop, Duration limit, CountDownLatch beforeOutage)
      throws ExecutionException, InterruptedException {
    Rehearsal rehearsal = new Rehearsal(beforeOutage);
    try (MutedThreads _ = new MutedThreads();
        ExecutorService threads = rehearsal.threads) {
      Future<?> _ = rehearsal.fork(() -> rehearsal.direct(folder));
      Polling.until(limit, () -> rehearsal.outcome.isDone() || mustStop.getAsBoolean());
      // What is interrupted from here on has not failed.
      rehearsal.outcome.cancel(false);
      threads.shutdownNow();
    } finally {
      Folders.delete(folder);
    }
    if (rehearsal.outcome.isCancelled()) {
      return false;
    }
    rehearsal.outcome.get();
    return true;
  }

  private boolean direct(Path folder) throws IOException, InterruptedException, ExecutionException {
    long liveFromMs = System.currentTimeMillis() + LEAD.toMillis();
    RehearsalTrace trace = new RehearsalTrace(liveFromMs, liveFromMs + PLAY.toMillis());
    Mission mission = trace.mission();
    ClusterFolder cluster = NewFolders.ofCluster(folder, mission, Layout.ephemeral(mission));
    Future<?> first = startNode(cluster.node(0));
    for (int node = 1; node < PlacementPlanner.MIN_NODES; node++) {
      Future<?> _ = startNode(cluster.node(node));
    }
    Future<?> _ = fork(() -> Swarm.play(cluster, trace, SwarmOptions.LIGHT));
    serving.await();
    try (Watchers _ = new Watchers(cluster, liveFromMs)) {
      Thread.sleep(Math.max(0, liveFromMs + OUTAGE_AFTER.toMillis() - System.currentTimeMillis()));
      beforeOutage.await();
      first.cancel(true);
      Thread.sleep(PLAY.minus(OUTAGE_AFTER));
    }
    return outcome.complete(null);
  }

  /** The node runs until it is cancelled. */
  private Future<?> startNode(NodeFolder folder) {
    return fork(
        () -> {
          NodeProcess.run(
              folder,
              new NettyHost(folder.data(), outcome::completeExceptionally),
              UnaryOperator.identity(),
              _ -> serving.countDown());
          return folder;
        });
  }

  private Future<?> fork(Callable<?> part) {
    return threads.submit(
        () -> {
          try {
            part.call();
          } catch (InterruptedException cancelled) {
            Thread.currentThread().interrupt();
          } catch (Exception | Error e) {
            outcome.completeExceptionally(e);
          }
        });
  }
}
