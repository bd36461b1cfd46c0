package jigsaw.swarm.demo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.FeedRecord;
import jigsaw.client.FeedSubscription;
import jigsaw.client.reading.Polling;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.core.spec.Mission;
import jigsaw.core.verdict.Answer;
import jigsaw.core.verdict.Verdict;
import jigsaw.files.verdict.VerdictText;
import jigsaw.local.LocalCluster;
import jigsaw.swarm.bench.ScratchCluster;
import jigsaw.swarm.bench.machine.PeerLinks;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.play.PlayReport;
import jigsaw.swarm.play.SwarmOptions;
import jigsaw.wire.Placement;
import tools.jackson.databind.JsonNode;

/** Two regions of three nodes each. The link between them is cut, and heals. */
public final class RegionsDemo {
  private static final long LEAD_MS = 20_000;
  private static final long CUT_AT_MS = 15_000;
  private static final long HEALED_AT_MS = 55_000;
  private static final long DURATION_MS = 70_000;

  private final ClusterFolder folder;
  private final Workload workload;
  private final Consumer<String> out;
  private final Set<List<Object>> shown = new HashSet<>();
  private volatile boolean cut;

  private RegionsDemo(ClusterFolder folder, Workload workload, Consumer<String> out) {
    this.folder = folder;
    this.workload = workload;
    this.out = out;
  }

  /** As {@link Demo#run}. */
  public static void run(
      long seed, int basePort, boolean stay, Consumer<String> out, Consumer<String> progress)
      throws IOException, InterruptedException {
    Workload workload =
        new Workload(
            Preset.REGIONS, seed, System.currentTimeMillis() + LEAD_MS, DURATION_MS, 64, 5);
    try (ScratchCluster scratch = new ScratchCluster(null);
        PeerLinks links = new PeerLinks((_, _) -> 30)) {
      progress.accept("Starting two regions. Ctrl-C stops everything and cleans up.");
      LocalCluster cluster = scratch.createRegions(new Scenario(workload).mission(), basePort);
      ClusterFolder folder = cluster.folder();
      List<Placement.Node> nodes = folder.placement().nodes();
      for (int node : IntStream.range(0, nodes.size()).toArray()) {
        List<String> dials =
            links.layFrom(
                node,
                nodes,
                other -> other / PlacementPlanner.MIN_NODES != node / PlacementPlanner.MIN_NODES);
        Files.write(folder.node(node).settingsFile(), dials, StandardOpenOption.APPEND);
      }
      cluster.up();
      String console = Demo.invite(folder, progress);
      new RegionsDemo(folder, workload, out)
          .narrate(links, Demo.play(folder, workload, new SwarmOptions(1, null, _ -> {})));
      Demo.stayIf(stay, console, progress);
    }
  }

  private void narrate(PeerLinks links, FutureTask<PlayReport> play)
      throws IOException, InterruptedException {
    try (FeedSubscription _ = watch(folder.regions().getFirst());
        FeedSubscription _ = watch(folder.regions().getLast())) {
      sleepUntil(CUT_AT_MS);
      Runnable heal = links.block((_, _) -> true);
      cut = true;
      tell("The link between the regions is cut.");
      sleepUntil(HEALED_AT_MS - 10_000);
      tell("Asked for the whole mission, the first region says what it cannot know:" + counts());
      sleepUntil(HEALED_AT_MS);
      cut = false;
      heal.run();
      tell("The link is back, and the regions exchange what each has missed.");
      play.get();
      ClusterClient client = ClusterClient.connect(folder);
      Polling.until(
          Duration.ofSeconds(15), () -> client.document("status").path("blockers").isEmpty());
      tell("The mission is over:" + counts());
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }

  private FeedSubscription watch(String region) {
    ClusterClient client = ClusterClient.connect(folder, region);
    return client.watch(client.start(), record -> hear(region, record));
  }

  private synchronized void hear(String region, FeedRecord record) {
    Verdict verdict = record.verdict();
    Mission slice = record.names().mission();
    if (verdict.answer() == Answer.VIOLATION
        && slice.homes().own().equals(region)
        && shown.add(List.of(region, verdict.rule(), verdict.place()))) {
      out.accept(
          (cut ? "Cut off, %s still proves a breach:" : "%s proves a breach:").formatted(region));
      tell(new VerdictText(slice).describe(verdict).lines().findFirst().orElseThrow());
    }
  }

  private String counts() {
    StringBuilder text = new StringBuilder();
    for (JsonNode rule : ClusterClient.connect(folder).document("status").path("rules")) {
      text.append("%n    %-14s".formatted(rule.path("rule").asString()));
      for (String answer : List.of("clear", "violation", "unknown", "unavailable")) {
        text.append("%6d %s".formatted(rule.path(answer).asLong(), answer));
      }
    }
    return text.toString();
  }

  private void sleepUntil(long afterMs) throws InterruptedException {
    Thread.sleep(Math.max(0, workload.liveFromMs() + afterMs - System.currentTimeMillis()));
  }

  private synchronized void tell(String paragraph) {
    out.accept(paragraph);
    out.accept("");
  }
}
