package jigsaw.cli.load;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import jigsaw.cli.cluster.WarmUp;
import jigsaw.cli.io.Output;
import jigsaw.control.placement.PlacementPlanner;
import jigsaw.files.text.Durations;
import jigsaw.files.text.InputException;
import jigsaw.swarm.bench.Bench;
import jigsaw.swarm.bench.BenchOptions;
import jigsaw.swarm.bench.BenchReport;
import jigsaw.swarm.bench.BenchResult;
import jigsaw.swarm.bench.BulkWork;
import jigsaw.swarm.bench.LoadMachine;
import jigsaw.swarm.bench.machine.NodeFault;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Workload;
import jigsaw.swarm.play.Portion;
import jigsaw.swarm.play.SharedClock;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    sortOptions = false,
    description =
        "Plays a seeded load into a fresh local cluster, judges the run and prints its figures. Exits 1 if the run fails.",
    footer =
        """

        Kinds of fault:
          kill, pause      SIGKILL and a start at the end; SIGSTOP and SIGCONT.
          cut              Nothing passes between it and the other nodes.
          mute, deaf       Only what it sends, or what it is sent, is stopped.
          region           Nothing passes between the named nodes and the rest,
                           which hold the shards.
          slow-disk        Each sync takes 500 ms more.
          low-disk         100 MiB are free.
          full-disk        Writes that grow a file fail.
          fast-clock, slow-clock
                           Its clock steps 10 s ahead, or back.
          empty, old       Its data is deleted, or replaced by an earlier copy.
          corrupt-evidence, corrupt-checkpoint, corrupt-ledger, corrupt-raft
                           It is killed, and three bytes flip in each such file.
          dead             It is killed and its disk is deleted for good. LENGTH
                           becomes replace_after_s.
          stalled-reader   Readers of its feed stop reading.
          cut-off, lose    For --preset regions, as in lose:region-2@60s+5s. The
                           region is cut from all others; or it is destroyed, and
                           taken over when the time is up.
        """)
public final class BenchCommand implements Callable<Integer> {
  @Option(names = "--preset", paramLabel = "NAME", description = "The load (default: standard).")
  private String preset = "standard";

  @Option(names = "--seed", paramLabel = "N", description = "The load's seed (default: 1).")
  private long seed = 1;

  @Option(
      names = "--duration",
      paramLabel = "D",
      description = "The live part's length, such as 60s.")
  private @Nullable String duration;

  @Option(names = "--agents", paramLabel = "N", description = "The size of the fleet.")
  private @Nullable Integer agents;

  @Option(names = "--rate", paramLabel = "N", description = "Events a second for each agent.")
  private @Nullable Double rate;

  @Option(
      names = "--fault",
      paramLabel = "F",
      description =
          "KIND:NODES@WHEN[+LENGTH], such as kill:n1@60s+10s or cut:n1,n2@5s. NODES may be 'all'. May be repeated. With --cluster, others inflict it at that time.")
  private List<String> faults = new ArrayList<>();

  @Option(
      names = "--bulk",
      paramLabel = "WHEN:COMMAND",
      description =
          "Run a shell command at that time, with the cluster's folder in $CLUSTER. Waits while it runs are counted with those after a fault. May be repeated.")
  private List<String> bulkWork = new ArrayList<>();

  @Option(
      names = "--node-round-trip",
      paramLabel = "MS",
      description = "Puts the nodes this far apart. Agents and the reader stay near all of them.")
  private int nodeRoundTripMs;

  @Option(
      names = "--quick",
      description =
          "Start sooner, and read back the stored events of only one agent in 20. Every verdict is still judged.")
  private boolean quick;

  @Option(
      names = "--overload",
      description = "The load is beyond the cluster: Violations may be late, but nothing else.")
  private boolean overload;

  @Option(
      names = "--console",
      description = "Keep a console open on each node, and send every alert to a webhook.")
  private boolean console;

  @Option(names = "--nodes", paramLabel = "N", description = "Node processes (default: 3).")
  private int nodes = 3;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first port (default: free ones).")
  private int basePort;

  @Option(names = "--processes", paramLabel = "N", description = "Processes for the agents.")
  private int processes;

  @Option(
      names = "--lead",
      paramLabel = "D",
      description =
          "The least time to start nodes and connect agents in (default: 20s, and 2ms an agent, or 4ms on under 16 cores; 10s more from 1,000 agents, for the nodes to warm up).")
  private @Nullable String lead;

  @Option(
      names = "--jvm-option",
      paramLabel = "O",
      description =
          "An extra option for each node's JVM, which runs in the node's folder. May be repeated.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--node-cpus",
      paramLabel = "LIST",
      split = "/",
      description = "Cores for each node, such as 0-3/4-7/8-11.")
  private List<String> nodeCpus = new ArrayList<>();

  @Option(
      names = "--swarm-cpus",
      paramLabel = "LIST",
      description = "Cores for the agents and the reader.")
  private String swarmCpus = "";

  @Option(
      names = "--keep",
      paramLabel = "DIR",
      description = "Run in this new folder, and keep it.")
  private @Nullable Path keep;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "Play into this running cluster, on any machines. Needs --workload.")
  private @Nullable Path cluster;

  @Option(
      names = "--workload",
      paramLabel = "FILE",
      description = "The workload.json that 'generate' wrote beside that cluster's mission.")
  private @Nullable Path workloadFile;

  @Option(
      names = "--fault-log",
      paramLabel = "FILE",
      description = "Lines of 'EPOCH_MS[+LAPSE] WHAT' for faults inflicted on that cluster.")
  private @Nullable Path faultLog;

  @Option(
      names = "--portion",
      paramLabel = "I/N",
      description =
          "Be load machine I of N for that cluster: play an Nth of the agents and audit its evidence.")
  private @Nullable String portion;

  @Option(
      names = "--reader",
      description =
          "Play no agents, which load machines do: time and judge that cluster's verdicts.")
  private boolean reader;

  @Option(
      names = "--serve-clock",
      paramLabel = "HOST:PORT",
      description =
          "Tell this machine's time to processes that run with -Djigsaw.benchClock=HOST:PORT.")
  private @Nullable String clockAddress;

  @Option(
      names = "--waits",
      paramLabel = "FILE",
      description = "Write each Violation's wait as CSV.")
  private @Nullable Path waitsFile;

  @Option(names = "--json", description = "Print the figures as one JSON object.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startedMs = System.currentTimeMillis();
    Consumer<String> progress =
        line ->
            System.err.printf(
                "[%4d s] %s%n", (System.currentTimeMillis() - startedMs) / 1000, line);
    if (portion != null) {
      return playPortion(portion, progress);
    }
    BenchResult result;
    try (DatagramSocket _ = serveClock()) {
      result = Bench.run(options(), progress);
    }
    BenchReport report = new BenchReport(result);
    try (Output out = new Output()) {
      (json ? List.of(report.json()) : report.lines()).forEach(out::data);
    }
    if (waitsFile != null) {
      Files.write(waitsFile, report.waitRows());
    }
    return result.passed() ? 0 : 1;
  }

  private @Nullable DatagramSocket serveClock() {
    try {
      return clockAddress == null ? null : SharedClock.serve(SharedClock.addressOf(clockAddress));
    } catch (IllegalArgumentException | SocketException e) {
      throw new InputException(
          "--serve-clock", 0, "cannot listen on " + clockAddress + ": " + e.getMessage());
    }
  }

  private int playPortion(String text, Consumer<String> progress)
      throws IOException, InterruptedException {
    Portion played;
    try {
      played = Portion.parse(text);
    } catch (IllegalArgumentException e) {
      throw new InputException("--portion", 0, String.valueOf(e.getMessage()));
    }
    LoadMachine.Result result = LoadMachine.run(options(), played, progress);
    try (Output out = new Output()) {
      result.play().describe().lines().forEach(out::data);
      result.failures().forEach(failure -> out.data("FAILED: " + failure));
      out.data(
          "Portion " + played + (result.failures().isEmpty() ? " passed the audit." : " FAILED."));
    }
    return result.failures().isEmpty() ? 0 : 1;
  }

  /** With few cores, the fleet's handshakes compete with the compilers of four cold JVMs. */
  private long usualLeadMs(Workload workload) {
    long perAgentMs = Runtime.getRuntime().availableProcessors() < 16 ? 4 : 2;
    return (quick ? 12_000 : 20_000)
        + perAgentMs * workload.agents()
        + WarmUp.leadMs(workload.agents());
  }

  private BenchOptions options() {
    try {
      Workload workload = Preset.named(preset).workload(seed, System.currentTimeMillis());
      workload = duration == null ? workload : workload.withDurationMs(Durations.parse(duration));
      workload = agents == null ? workload : workload.withAgents(agents);
      workload = rate == null ? workload : workload.withEventsPerS(rate);
      if ((cluster == null) != (workloadFile == null) || (cluster == null && faultLog != null)) {
        throw new IllegalArgumentException(
            "--cluster and --workload go together, and --fault-log needs them");
      }
      if (portion != null ? cluster == null || reader || json : reader && cluster == null) {
        throw new IllegalArgumentException(
            "--portion and --reader need --cluster, and --portion takes neither --reader nor --json");
      }
      if (nodeRoundTripMs < 0) {
        throw new IllegalArgumentException("--node-round-trip must not be negative");
      }
      workload = workloadFile == null ? workload : Workload.read(workloadFile);
      int nodeCount =
          workload.preset().isRegional() ? PlacementPlanner.MIN_NODES * workload.regions() : nodes;
      return new BenchOptions(
          workload,
          lead != null ? Durations.parse(lead) : usualLeadMs(workload),
          nodeCount,
          basePort,
          processes,
          faults.stream().map(fault -> NodeFault.parse(fault, nodeCount)).toList(),
          bulkWork.stream().map(BulkWork::parse).toList(),
          Math.ceilDiv(nodeRoundTripMs, 2),
          quick,
          overload,
          console,
          jvmOptions,
          nodeCpus,
          swarmCpus,
          keep,
          cluster == null ? null : new BenchOptions.Remote(cluster, faultLog, reader));
    } catch (IllegalArgumentException e) {
      throw new InputException("bench", 0, String.valueOf(e.getMessage()));
    }
  }
}
