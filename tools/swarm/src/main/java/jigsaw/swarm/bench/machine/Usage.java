package jigsaw.swarm.bench.machine;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.local.LocalCluster;

/**
 * What the processes used during the live part, sampled from outside them.
 *
 * @param nodeCores for each node, or for each process where they are watched from outside
 * @param swarmCores the agents, the fault proxy and the benchmark's own reader
 * @param peakMemoryBytes the largest resident size of any node
 */
public record Usage(List<Double> nodeCores, double swarmCores, long peakMemoryBytes) {
  private static final long SAMPLE_MS = 500;

  public double clusterCores() {
    return nodeCores.stream().mapToDouble(Double::doubleValue).sum();
  }

  public double busiestToMedian() {
    List<Double> sorted = nodeCores.stream().sorted().toList();
    return sorted.isEmpty() ? Double.NaN : sorted.getLast() / sorted.get(sorted.size() / 2);
  }

  public static Usage measure(LocalCluster cluster, long fromMs, long toMs)
      throws InterruptedException {
    int nodes = cluster.folder().placement().nodes().size();
    return measure(
        () ->
            IntStream.range(0, nodes)
                .mapToObj(cluster::pid)
                .flatMapToLong(OptionalLong::stream)
                .boxed()
                .toList(),
        fromMs,
        toMs);
  }

  /** Blocks until the span is over. The cluster is the processes that {@code pids} ever names. */
  public static Usage measure(Supplier<List<Long>> pids, long fromMs, long toMs)
      throws InterruptedException {
    Map<Long, Long> cpuAtStartMs = new HashMap<>();
    Map<Long, Long> cpuUsedMs = new HashMap<>();
    Set<Long> nodePids = new HashSet<>();
    long peakBytes = 0;
    for (long atMs = fromMs; atMs <= toMs; atMs += SAMPLE_MS) {
      Clock.sleepUntil(atMs);
      nodePids.addAll(pids.get());
      ProcessHandle self = ProcessHandle.current();
      for (ProcessHandle process : Stream.concat(Stream.of(self), self.descendants()).toList()) {
        long cpuMs = process.info().totalCpuDuration().map(cpu -> cpu.toMillis()).orElse(0L);
        if (atMs == fromMs) {
          cpuAtStartMs.put(process.pid(), cpuMs);
        }
        cpuUsedMs.merge(
            process.pid(), cpuMs - cpuAtStartMs.getOrDefault(process.pid(), 0L), Math::max);
      }
      for (long pid : nodePids) {
        String kibibytes = Processes.status(pid, "VmHWM").replace(" kB", "");
        peakBytes = Math.max(peakBytes, kibibytes.isEmpty() ? 0 : Long.parseLong(kibibytes) << 10);
      }
    }
    double clusterMs = nodePids.stream().mapToDouble(pid -> cpuUsedMs.getOrDefault(pid, 0L)).sum();
    double allMs = cpuUsedMs.values().stream().mapToDouble(Long::doubleValue).sum();
    double spanMs = (double) (toMs - fromMs);
    return new Usage(
        nodePids.stream().map(pid -> cpuUsedMs.getOrDefault(pid, 0L) / spanMs).toList(),
        (allMs - clusterMs) / spanMs,
        peakBytes);
  }
}
