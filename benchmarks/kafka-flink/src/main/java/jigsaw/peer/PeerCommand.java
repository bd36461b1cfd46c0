package jigsaw.peer;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import jigsaw.files.text.Durations;
import jigsaw.files.text.InputException;
import jigsaw.swarm.bench.ScratchCluster;
import jigsaw.swarm.bench.machine.Processes;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "benchmarks/kafka-flink/run",
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Plays a seeded load into Kafka and Flink, judges their Violations and prints the figures. Exits 1 if the run fails.")
public final class PeerCommand implements Callable<Integer> {
  private static final int BAD_USAGE = 2;

  @Option(names = "--preset", paramLabel = "NAME", description = "The load.")
  private String preset = "standard";

  @Option(names = "--seed", paramLabel = "N", description = "The load's seed.")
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
      names = "--kill",
      paramLabel = "WHEN",
      description = "Kill a broker this far into the live part, such as 20s.")
  private @Nullable String killAfter;

  @Option(names = "--down-for", paramLabel = "D", description = "How long it stays down.")
  private String downFor = "10s";

  @Option(
      names = "--spare-controller",
      description = "Kill a broker that is not the active controller.")
  private boolean spareController;

  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      description =
          "Cores for the whole run, generator included, such as 16-31. Judging comes after, on any.")
  private @Nullable String cpus;

  @Option(names = "--base-port", paramLabel = "P", description = "The first of six ports.")
  private int basePort = 19500;

  @Option(
      names = "--keep",
      paramLabel = "DIR",
      description = "Run in this new folder, and keep it.")
  private @Nullable Path keep;

  @Mixin private Tuning tuning = new Tuning();

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean help;

  private final long startedMs = System.currentTimeMillis();

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new PeerCommand())
            .setExecutionExceptionHandler(
                (failure, command, parsed) -> {
                  if (failure instanceof IllegalArgumentException
                      || failure instanceof InputException) {
                    command.getErr().println(failure.getMessage());
                    return BAD_USAGE;
                  }
                  throw failure;
                })
            .execute(args));
  }

  @Override
  public Integer call() throws Exception {
    Workload workload = Preset.named(preset).workload(seed, startedMs);
    workload = duration == null ? workload : workload.withDurationMs(Durations.parse(duration));
    workload = agents == null ? workload : workload.withAgents(agents);
    workload = rate == null ? workload : workload.withEventsPerS(rate);
    PeerRun.Kill kill =
        killAfter == null
            ? null
            : new PeerRun.Kill(
                !spareController, Durations.parse(killAfter), Durations.parse(downFor));
    if (kill != null && kill.afterMs() + kill.lastsMs() > workload.durationMs()) {
      throw new InputException("--kill", 0, "the broker must return within the run");
    }
    Measured measured = measure(workload, kill);
    progress("judging");
    PeerReport report = new PeerReport(measured);
    report.lines(tuning).forEach(System.out::println);
    return report.passed() ? 0 : 1;
  }

  private Measured measure(Workload workload, PeerRun.@Nullable Kill kill) throws Exception {
    long self = ProcessHandle.current().pid();
    String allCpus = Processes.status(self, "Cpus_allowed_list");
    if (cpus != null) {
      Processes.pin(self, cpus);
    }
    try (ScratchCluster scratch = new ScratchCluster(keep)) {
      return new PeerRun(scratch.folder(), basePort, tuning, this::progress).run(workload, kill);
    } finally {
      if (cpus != null) {
        Processes.pin(self, allCpus);
      }
    }
  }

  private void progress(String line) {
    System.err.printf("[%4d s] %s%n", (System.currentTimeMillis() - startedMs) / 1000, line);
  }
}
