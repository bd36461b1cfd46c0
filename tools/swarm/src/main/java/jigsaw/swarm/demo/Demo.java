package jigsaw.swarm.demo;

import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.FeedSubscription;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Verdict;
import jigsaw.local.LocalCluster;
import jigsaw.swarm.bench.ScratchCluster;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.play.PlayReport;
import jigsaw.swarm.play.Swarm;
import jigsaw.swarm.play.SwarmOptions;

/** Three real nodes, a small jammed and attacked fleet of real agents, and a commentary. */
public final class Demo {
  private static final int NODES = 3;
  private static final long LEAD_MS = 8000;
  private static final long DURATION_MS = 60_000;
  private static final long QUIET_MS = 500;

  private Demo() {}

  /**
   * Runs to the mission's end and cleans up, as it also does on Ctrl-C.
   *
   * @param basePort 0 picks free ports
   * @param stay whether the cluster and its console stay up after the end, until Ctrl-C
   * @param unlessBreach whether the robots ask their agents before each action
   */
  public static void run(
      long seed,
      int basePort,
      boolean stay,
      boolean unlessBreach,
      Consumer<String> out,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    Workload workload =
        Preset.DEMO
            .workload(seed, System.currentTimeMillis() + LEAD_MS)
            .withDurationMs(DURATION_MS);
    Mission mission = new Scenario(workload).mission();
    try (ScratchCluster scratch = new ScratchCluster(null)) {
      progress.accept("Starting " + NODES + " nodes. Ctrl-C stops everything and cleans up.");
      LocalCluster cluster = scratch.create(mission, NODES, basePort);
      cluster.up();
      progress.accept(
          "%d agents work for %d s; some are jammed, and some split forbidden tasks between them."
              .formatted(workload.agents(), DURATION_MS / 1000));
      if (unlessBreach) {
        progress.accept(
            "Each asks before it acts. Rules still break in a jam, when two act at once, and by crowding.");
      }
      String console = invite(cluster.folder(), progress);
      ClusterClient client = new ClusterClient(cluster.folder());
      Narrator narrator = new Narrator(mission, client, out);
      SwarmOptions options = new SwarmOptions(1, null, narrator::hearSwarm, false, unlessBreach);
      narrate(client, narrator, play(cluster.folder(), workload, options));
      stayIf(stay, console, progress);
    }
  }

  /** Returns the console's address. */
  static String invite(ClusterFolder folder, Consumer<String> progress) {
    progress.accept("In another terminal, try: ./jigsaw status --cluster " + folder.path() + "\n");
    String console =
        folder.placement().nodes().getFirst().consoleAddress() + "#token=" + folder.adminToken();
    progress.accept("The console, whose certificate is the demo's own: " + console + "\n");
    return console;
  }

  static FutureTask<PlayReport> play(
      ClusterFolder folder, Workload workload, SwarmOptions options) {
    FutureTask<PlayReport> play = new FutureTask<>(() -> Swarm.play(folder, workload, options));
    Thread.ofPlatform().daemon().name("swarm").start(play);
    return play;
  }

  static void stayIf(boolean stay, String console, Consumer<String> progress)
      throws InterruptedException {
    if (stay) {
      progress.accept("\nThe console stays up until Ctrl-C: " + console);
      Thread.sleep(Long.MAX_VALUE);
    }
  }

  private static void narrate(ClusterClient client, Narrator narrator, FutureTask<PlayReport> play)
      throws IOException, InterruptedException {
    BlockingQueue<Verdict> heard = new LinkedBlockingQueue<>();
    try (FeedSubscription _ = client.watch(client.start(), record -> heard.add(record.verdict()))) {
      for (boolean over = false; !over; ) {
        over = play.isDone();
        for (Verdict next = heard.poll(QUIET_MS, TimeUnit.MILLISECONDS);
            next != null;
            next = heard.poll(QUIET_MS, TimeUnit.MILLISECONDS)) {
          narrator.hear(next);
        }
        narrator.showStops();
        narrator.showOwnVerdicts();
      }
      play.get();
      narrator.sumUp();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IOException(e.getCause());
    }
  }
}
