package jigsaw.evidence;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.rule.Rulebook;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Fix;
import jigsaw.core.spec.Mission;
import jigsaw.evidence.query.SquadStatus;
import jigsaw.evidence.store.StoreSettings;
import jigsaw.host.Loop;
import jigsaw.net.Authority;
import jigsaw.net.NettyHost;
import jigsaw.net.NodeIdentity;
import jigsaw.net.link.TlsPeers;
import jigsaw.wire.Placement;
import jigsaw.wire.agent.Lane;

/**
 * Times the path from frames to durable evidence alone: three replicas in one process, with real
 * files and TLS between them, and with no rules, shard or agents' sockets. Arguments: an empty
 * folder, and the first of three free ports. With a third, a number of events for each agent, it
 * times the refill of an empty replica instead.
 *
 * <pre>
 * mvn -q -pl evidence -am test-compile; ./jigsaw --version
 * lib=$(ls -dt $(find .build -name lib) | head -1)
 * java --enable-native-access=ALL-UNNAMED -XX:+UseZGC -Xmx4g \
 *   -cp "evidence/target/test-classes:$lib/*" jigsaw.evidence.ReplicationBenchmark EMPTY_FOLDER 12900
 * </pre>
 */
final class ReplicationBenchmark {
  private static final int LIVE_AGENTS = 3000;
  private static final int REPLAY_AGENTS = 1500;
  private static final int SQUAD_SIZE = 100;
  private static final int STRIPES = 2;
  private static final int BACKLOG_FRAMES = 8;
  private static final int BACKLOG_FRAME_EVENTS = 500;

  // As in the standard load: 120,000 events in 13,400 routine and 450 urgent frames a second.
  private static final long TICK_NANOS = 25_000_000;
  private static final int FRAMES_PER_TICK = 335;
  private static final int FRAME_EVENTS = 9;
  private static final double URGENT_GAP_NANOS = 1e9 / 450;

  private final List<BenchmarkAgent> agents = new ArrayList<>();
  private final Random random = new Random(1);
  private final long startMs = System.currentTimeMillis() - 6 * 3_600_000;
  private final Rulebook rulebook = new Rulebook(mission(startMs));
  private final Authority authority = Authority.create();
  private final List<SquadTier> tiers = new ArrayList<>();
  private final Path folder;
  private final Placement placement;
  private int nextAgent;

  public static void main(String[] args) throws IOException {
    ReplicationBenchmark run =
        new ReplicationBenchmark(Path.of(args[0]), Integer.parseInt(args[1]));
    if (args.length > 2) {
      run.refill(Integer.parseInt(args[2]));
      System.exit(0);
    }
    run.startNodes(3);
    await(() -> run.tiers.stream().allMatch(ReplicationBenchmark::isReconciled));
    run.connectAgents();
    run.replay("warm-up", 500);
    run.live("warm-up", 8);
    run.live("standard load", 10);
    for (int round = 0; round < 3; round++) {
      run.replay("replay of 480,000", 120);
    }
    run.replay("replay of 6 million", REPLAY_AGENTS);
    System.exit(0);
  }

  private ReplicationBenchmark(Path folder, int firstPort) {
    this.folder = folder;
    List<Placement.Node> nodes =
        IntStream.range(0, 3)
            .mapToObj(n -> new Placement.Node("n" + n, "", "127.0.0.1", 0, firstPort + n, 0))
            .toList();
    List<List<Integer>> squads =
        IntStream.range(0, (LIVE_AGENTS + REPLAY_AGENTS) / SQUAD_SIZE)
            .mapToObj(s -> List.of(s % 3, (s + 1) % 3, (s + 2) % 3))
            .toList();
    placement =
        new Placement(1, nodes, STRIPES, squads, List.of(List.of(0, 1, 2)), List.of(), List.of());
  }

  /** Until that many run. */
  private void startNodes(int count) throws IOException {
    List<Placement.Node> nodes = placement.nodes();
    for (Placement.Node node : nodes.subList(tiers.size(), count)) {
      NettyHost host = new NettyHost(folder.resolve(node.name()));
      NodeIdentity identity = authority.issue(node.name(), node.host());
      TlsPeers peers =
          new TlsPeers(host, () -> identity, tiers.size(), nodes, TlsPeers::directAddress);
      peers.open(new InetSocketAddress(node.host(), node.peerPort()));
      tiers.add(
          new SquadTier(
              host, peers, to -> to.accept(1), rulebook, placement, StoreSettings.DEFAULT));
      tiers.getLast().confirm();
    }
  }

  private void connectAgents() {
    for (int index = 0; index < LIVE_AGENTS + REPLAY_AGENTS; index++) {
      SquadTier tier = tiers.get(index % tiers.size());
      byte[] hello =
          TestCluster.key(0).hello("", TestCluster.name(index), 0, new byte[32]).encode();
      agents.add(new BenchmarkAgent(index, startMs, tier.loopFor(hello)));
      agents.getLast().connect(tier);
    }
    await(() -> agents.stream().allMatch(agent -> agent.welcome));
  }

  private static boolean isReconciled(SquadTier tier) {
    return tier.ready() && tier.status().join().squads().stream().allMatch(SquadStatus::reconciled);
  }

  private static Mission mission(long startMs) {
    String key = TestCluster.key(0).publicBase64();
    Fix fix = new Fix(startMs, TestCluster.LAT_E7, TestCluster.LON_E7);
    List<AgentSpec> roster =
        IntStream.range(0, LIVE_AGENTS + REPLAY_AGENTS)
            .mapToObj(
                agent ->
                    new AgentSpec(
                        TestCluster.name(agent),
                        "squad-" + agent / SQUAD_SIZE,
                        "region",
                        fix,
                        20,
                        List.of(),
                        0,
                        AgentSpec.UNLIMITED,
                        AgentSpec.NO_AREA,
                        key))
            .toList();
    return new Mission(
        TestCluster.MISSION, 1, startMs, Mission.NO_END, 10_000, 30, roster, List.of(), List.of());
  }

  /** Two replicas take the agents' logs, a frame of each at a time. Then the third starts. */
  private void refill(int eventsOfEach) throws IOException {
    startNodes(2);
    await(() -> tiers.stream().allMatch(SquadTier::ready));
    LockSupport.parkNanos(1_000_000_000);
    connectAgents();
    for (int recorded = 0; recorded < eventsOfEach; recorded += BACKLOG_FRAME_EVENTS) {
      Semaphore acknowledged = new Semaphore(0);
      agents.parallelStream()
          .forEach(
              agent ->
                  agent.time(
                      List.of(agent.record(Lane.REPLAY, false, BACKLOG_FRAME_EVENTS)),
                      BACKLOG_FRAME_EVENTS,
                      _ -> acknowledged.release()));
      acknowledged.acquireUninterruptibly(agents.size());
    }
    live("standard load", 8);
    startNodes(3);
    long startNanos = System.nanoTime();
    var whole = CompletableFuture.runAsync(() -> await(() -> isReconciled(tiers.getLast())));
    measure("refill", (long) agents.size() * eventsOfEach, whole::isDone);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    try (Stream<Path> files = Files.walk(folder.resolve("n2"))) {
      long bytes =
          files
              .filter(file -> file.getFileName().toString().startsWith("segment-"))
              .mapToLong(file -> file.toFile().length())
              .sum();
      System.out.printf(
          Locale.ROOT, "%.0f MB of segments, %.0f MB/s%n", bytes / 1e6, bytes / 1e6 / seconds);
    }
  }

  private void live(String name, int seconds) {
    long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
    measure(name, seconds * 120_000L, () -> System.nanoTime() > endNanos);
  }

  private void replay(String name, int agentCount) {
    List<BenchmarkAgent> jammed = agents.subList(LIVE_AGENTS, LIVE_AGENTS + agentCount);
    List<List<byte[]>> backlogs =
        jammed.stream()
            .map(
                agent ->
                    Stream.generate(() -> agent.record(Lane.REPLAY, false, BACKLOG_FRAME_EVENTS))
                        .limit(BACKLOG_FRAMES)
                        .toList())
            .toList();
    long events = BACKLOG_FRAMES * BACKLOG_FRAME_EVENTS;
    CountDownLatch left = new CountDownLatch(agentCount);
    var _ =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < agentCount; i++) {
                jammed.get(i).time(backlogs.get(i), events, _ -> left.countDown());
              }
            });
    measure(name, agentCount * events, () -> left.getCount() == 0);
  }

  /** Plays the live load until the condition holds, and prints what that took. */
  private void measure(String name, long events, BooleanSupplier done) {
    Queue<Long> waits = new ConcurrentLinkedQueue<>();
    Map<String, Long> before = usage();
    long startNanos = System.nanoTime();
    long tickNanos = startNanos;
    long urgentNanos = startNanos;
    while (!done.getAsBoolean()) {
      LockSupport.parkNanos(Math.min(tickNanos, urgentNanos) - System.nanoTime());
      if (System.nanoTime() >= urgentNanos) {
        urgentNanos += (long) (random.nextExponential() * URGENT_GAP_NANOS);
        BenchmarkAgent agent = agents.get(random.nextInt(LIVE_AGENTS));
        agent.time(List.of(agent.record(Lane.LIVE, true, 1)), 1, waits::add);
      }
      if (System.nanoTime() >= tickNanos) {
        tickNanos += TICK_NANOS;
        sendRoutine();
      }
    }
    long tookMs = (System.nanoTime() - startNanos) / 1_000_000;
    Map<String, Long> perEvent = usage();
    perEvent.replaceAll((what, now) -> (now - before.getOrDefault(what, 0L)) / events);
    await(() -> !waits.isEmpty());
    double[] ms = waits.stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "%-20s %6d ms; urgent wait, ms: median %.2f, p99 %.1f; for each event: %s%n",
        name,
        tookMs,
        ms[ms.length / 2],
        ms[ms.length * 99 / 100],
        perEvent);
  }

  /** Each loop gets its frames in one turn, as when it reads its routine links on a tick. */
  private void sendRoutine() {
    IdentityHashMap<Loop, List<Runnable>> turns = new IdentityHashMap<>();
    for (int i = 0; i < FRAMES_PER_TICK; i++) {
      nextAgent = (nextAgent + 1009) % LIVE_AGENTS;
      BenchmarkAgent agent = agents.get(nextAgent);
      byte[] frame = agent.record(Lane.LIVE, false, FRAME_EVENTS);
      turns.computeIfAbsent(agent.loop, _ -> new ArrayList<>()).add(() -> agent.deliver(frame));
    }
    turns.forEach((loop, turn) -> loop.execute(() -> turn.forEach(Runnable::run)));
  }

  /** The CPU of the stripes' threads by kind, and what they have allocated. */
  private static Map<String, Long> usage() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Map<String, Long> totals = new TreeMap<>();
    for (var thread : threads.getThreadInfo(threads.getAllThreadIds())) {
      if (thread != null && thread.getThreadName().startsWith("stripe")) {
        String kind = thread.getThreadName().replaceAll("-\\d+", "") + " ns";
        totals.merge(kind, threads.getThreadCpuTime(thread.getThreadId()), Long::sum);
        totals.merge("bytes", threads.getThreadAllocatedBytes(thread.getThreadId()), Long::sum);
      }
    }
    return totals;
  }

  private static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      LockSupport.parkNanos(10_000_000);
    }
  }
}
