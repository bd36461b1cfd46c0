package jigsaw.swarm.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jigsaw.client.ClusterClient;
import jigsaw.client.ClusterFolder;
import jigsaw.client.UnreachableException;
import jigsaw.files.text.Durations;
import jigsaw.files.text.InputException;
import jigsaw.judge.Run;
import jigsaw.swarm.bench.machine.Clock;
import jigsaw.swarm.bench.machine.FaultEvent;
import jigsaw.swarm.bench.machine.NodeFault;
import jigsaw.swarm.bench.machine.Usage;
import jigsaw.swarm.generate.Scenario;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A cluster that someone else runs, on any machines. Whoever inflicts faults on it announces them,
 * or notes them in a log, as lines of {@code EPOCH_MS[+LAPSE] WHAT}.
 */
final class RemoteNodes implements Testbed {
  private static final Pattern NOTE = Pattern.compile("(\\d{1,15})(?:\\+(\\w+))? +(.+)");
  private static final long SAMPLE_MS = 2000;

  private record Life(int node, long startedMs) {}

  private final ClusterFolder folder;
  private final ClusterClient client;
  private final @Nullable Path faultLog;

  private final long liveFromMs;
  private final Consumer<String> progress;
  private final List<FaultEvent> announced = new CopyOnWriteArrayList<>();
  private final List<Run.Lapse> announcedLapses = new CopyOnWriteArrayList<>();

  private RemoteNodes(
      ClusterFolder folder, @Nullable Path faultLog, long liveFromMs, Consumer<String> progress) {
    this.liveFromMs = liveFromMs;
    this.progress = progress;
    this.folder = folder;
    this.faultLog = faultLog;
    client = new ClusterClient(folder);
  }

  static RemoteNodes join(
      BenchOptions.Remote remote, Scenario scenario, Consumer<String> progress) {
    ClusterFolder folder = ClusterFolder.open(remote.cluster());
    if (!folder.runs(scenario.mission())) {
      throw new InputException(
          remote.cluster().toString(), 0, "the cluster does not run this workload's mission");
    }
    if (scenario.workload().liveFromMs() < System.currentTimeMillis()) {
      throw new InputException("--workload", 0, "its start has passed; generate a later one");
    }
    progress.accept("waiting for the nodes of " + remote.cluster());
    return new RemoteNodes(folder, remote.faultLog(), scenario.workload().liveFromMs(), progress);
  }

  @Override
  public ClusterFolder folder() {
    return folder;
  }

  @Override
  public void up() {
    List<String> awaited =
        client.awaitServing(
            Duration.ofMillis(Math.max(1000, liveFromMs - System.currentTimeMillis())));
    if (!awaited.isEmpty()) {
      throw new UnreachableException(
          "The cluster does not serve by the workload's start:\n  " + String.join("\n  ", awaited));
    }
  }

  /** Takes the nodes' own word, since their processes are out of sight. */
  @Override
  public Usage measure(long fromMs, long toMs) throws InterruptedException {
    Map<Life, Long> cpuAtStartMs = new ConcurrentHashMap<>();
    Map<Life, Long> cpuLatestMs = new ConcurrentHashMap<>();
    AtomicLong peakBytes = new AtomicLong();
    List<Thread> samplers = new ArrayList<>();
    for (int node = 0; node < folder.placement().nodes().size(); node++) {
      int index = node;
      Consumer<JsonNode> note =
          process -> {
            Life key = new Life(index, process.path("started").asLong(0));
            long cpuMs = process.path("cpu_ms").asLong(0);
            boolean young = process.path("started").asLong(0) > fromMs;
            cpuAtStartMs.putIfAbsent(key, young ? 0 : cpuMs);
            cpuLatestMs.put(key, cpuMs);
            peakBytes.accumulateAndGet(process.path("peak_memory_bytes").asLong(0), Math::max);
          };
      samplers.add(Thread.startVirtualThread(() -> sample(index, fromMs, toMs, note)));
    }
    Usage here = Usage.measure(List::of, fromMs, toMs);
    for (Thread sampler : samplers) {
      sampler.join();
    }
    double[] cores = new double[samplers.size()];
    cpuLatestMs.forEach(
        (life, cpuMs) ->
            cores[life.node] +=
                (double) (cpuMs - cpuAtStartMs.getOrDefault(life, 0L)) / (double) (toMs - fromMs));
    return new Usage(Arrays.stream(cores).boxed().toList(), here.swarmCores(), peakBytes.get());
  }

  /** Someone else inflicts it. Only the operator's orders are given from here. */
  @Override
  public void undergo(NodeFault fault, long startMs, Operator operator)
      throws InterruptedException {
    long fromMs = startMs + fault.afterMs();
    long toMs = fromMs + fault.lastsMs();
    announced.add(new FaultEvent(fault.label(), fromMs));
    announced.add(new FaultEvent("the end of " + fault.label(), toMs));
    if (fault.kind() == NodeFault.Kind.LOSE) {
      Clock.sleepUntil(toMs);
      progress.accept(LostRegion.takeOver(folder, BenchOptions.regionOf(fault.nodes().getFirst())));
      toMs = System.currentTimeMillis();
    }
    if (fault.suspendsPromptness()) {
      announcedLapses.add(fault.lapse(fromMs, toMs));
    }
  }

  @Override
  public Faults faults() {
    return new Faults(
        Stream.concat(announced.stream(), moments().stream()).toList(),
        Stream.concat(announcedLapses.stream(), lapses().stream()).toList(),
        List.of(),
        List.of(),
        NodeCounters.NONE);
  }

  private List<FaultEvent> moments() {
    return notes()
        .map(note -> new FaultEvent(note.group(3), Long.parseLong(note.group(1))))
        .toList();
  }

  private List<Run.Lapse> lapses() {
    return notes()
        .filter(note -> note.group(2) != null)
        .map(
            note -> {
              long fromMs = Long.parseLong(note.group(1));
              return new Run.Lapse(fromMs, fromMs + Durations.parse(note.group(2)));
            })
        .toList();
  }

  @Override
  public List<String> crashed() {
    return List.of();
  }

  @Override
  public long finish() {
    return -1;
  }

  private void sample(int node, long fromMs, long toMs, Consumer<JsonNode> note) {
    try {
      for (long atMs = fromMs; atMs <= toMs; atMs += SAMPLE_MS) {
        Clock.sleepUntil(atMs);
        if (System.currentTimeMillis() < atMs + SAMPLE_MS) {
          client.health(node).ifPresent(health -> note.accept(health.path("process")));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Stream<Matcher> notes() {
    if (faultLog == null || !Files.exists(faultLog)) {
      return Stream.empty();
    }
    List<Matcher> notes = new ArrayList<>();
    try {
      for (String line : Files.readAllLines(faultLog)) {
        notes.add(NOTE.matcher(line));
        if (!notes.getLast().matches()) {
          throw new InputException(
              faultLog.toString(), notes.size(), "not like '1799128800050+30s power loss'");
        }
      }
    } catch (IOException e) {
      throw InputException.of(faultLog.toString(), e);
    }
    return notes.stream();
  }
}
