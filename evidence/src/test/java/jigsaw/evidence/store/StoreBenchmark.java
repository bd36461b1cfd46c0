package jigsaw.evidence.store;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.evidence.store.format.EncodedBatch;
import jigsaw.host.Host;
import jigsaw.host.Loop;
import jigsaw.net.NettyHost;

/**
 * Fills one stripe on real files, as fast as it goes, and prints its figures. Arguments: an empty
 * folder, the minutes of mission to write, and the batches in each commit (120 makes a hundred
 * commits for each second of the mission).
 *
 * <pre>
 * mvn -q -pl evidence -am test-compile; ./jigsaw --version
 * lib=$(ls -dt $(find .build -name lib) | head -1)
 * java --enable-native-access=ALL-UNNAMED -Xmx512m \
 *   -cp "evidence/target/test-classes:$lib/*" jigsaw.evidence.store.StoreBenchmark EMPTY_FOLDER 10 120
 * </pre>
 */
final class StoreBenchmark {
  private static final int AGENTS = 3_000;
  private static final int BATCH = 5;
  private static final int EVENTS_PER_WINDOW = 200;
  private static final long FIRST_WINDOW = Logs.START_MS / 10_000;

  private static final int READS = 20_000;

  private final Loop loop;
  private final EvidenceStore store;
  private final long eventsPerAgent;
  private final int batchesPerCommit;

  private StoreBenchmark(Host host, long eventsPerAgent, int batchesPerCommit) {
    this.batchesPerCommit = batchesPerCommit;
    this.loop = host.newLoop("stripe");
    this.store = DiskStore.open(host, loop, "stripe-0");
    this.eventsPerAgent = eventsPerAgent;
  }

  public static void main(String[] args) throws IOException {
    Path folder = Path.of(args[0]);
    long eventsPerAgent = Long.parseLong(args[1]) * 60_000 / Logs.STEP_MS;
    int batchesPerCommit = Integer.parseInt(args[2]);
    double events = (double) eventsPerAgent * AGENTS;
    try (NettyHost host = new NettyHost(folder)) {
      StoreBenchmark run = new StoreBenchmark(host, eventsPerAgent, batchesPerCommit);
      long startNanos = cpuNanos();
      CompletableFuture<Long> filled = new CompletableFuture<>();
      run.loop.execute(() -> run.fill(0, 0, filled));
      long makingNanos = filled.join();
      print("CPU for each event, ns", (cpuNanos() - startNanos - makingNanos) / events);
      System.gc();
      print("heap, MB", ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1e6);
      CompletableFuture.runAsync(run::readAndClose, run.loop).join();
    }
    try (NettyHost host = new NettyHost(folder)) {
      long startNanos = System.nanoTime();
      StoreBenchmark run = new StoreBenchmark(host, eventsPerAgent, batchesPerCommit);
      print("recovery, ms", (System.nanoTime() - startNanos) / 1e6);
      print("events held", (double) run.store.heldEvents(AGENTS - 1).size() * AGENTS);
      CompletableFuture.runAsync(run.store::close, run.loop).join();
    }
    try (Stream<Path> files = Files.walk(folder)) {
      print("disk for each event, bytes", files.mapToLong(f -> f.toFile().length()).sum() / events);
    }
  }

  /** Completes with the time that went into making the events, which is not the store's. */
  private void fill(long firstBatch, long makingNanos, CompletableFuture<Long> done) {
    if (firstBatch / AGENTS * BATCH >= eventsPerAgent) {
      done.complete(makingNanos);
      return;
    }
    long startNanos = System.nanoTime();
    List<EncodedBatch> batches = new ArrayList<>(batchesPerCommit);
    for (long i = firstBatch; i < firstBatch + batchesPerCommit; i++) {
      long first = i / AGENTS * BATCH + 1;
      batches.add(
          EncodedBatch.of(Logs.batch((int) (i * 1_009 % AGENTS), first, first + BATCH - 1)));
    }
    long spentNanos = makingNanos + System.nanoTime() - startNanos;
    for (EncodedBatch batch : batches) {
      store.append(batch);
      if (batch.last() % EVENTS_PER_WINDOW == 0) {
        long window = FIRST_WINDOW + batch.last() / EVENTS_PER_WINDOW;
        store.append(Logs.marker(batch.agent(), window, batch.last()));
      }
    }
    store.sync(() -> fill(firstBatch + batchesPerCommit, spentNanos, done));
  }

  private void readAndClose() {
    Random random = new Random(1);
    long endMs = Logs.START_MS + eventsPerAgent * Logs.STEP_MS;
    time("read of the latest five", agent -> read(agent, eventsPerAgent - 4));
    time("read of any five", agent -> read(agent, random.nextLong(1, eventsPerAgent - 4)));
    time("scan of the last minute", agent -> store.scan(agent, endMs - 60_000, endMs, b -> {}));
    store.close();
  }

  private void read(int agent, long seq) {
    Objects.requireNonNull(store.read(agent, seq, seq + 4));
  }

  private static void time(String what, IntConsumer call) {
    IntStream.range(0, READS).forEach(i -> call.accept(i % AGENTS));
    long startNanos = System.nanoTime();
    IntStream.range(0, READS).forEach(i -> call.accept(i % AGENTS));
    print(what + ", microseconds", (System.nanoTime() - startNanos) / 1e3 / READS);
  }

  private static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  private static void print(String what, double value) {
    System.out.printf(Locale.ROOT, "%-40s %,.1f%n", what, value);
  }
}
