package jigsaw.cli.load;

import jigsaw.files.text.Durations;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give a preset its seed and size. */
final class WorkloadOptions {
  @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
  private long seed = 1;

  @Option(
      names = "--duration",
      paramLabel = "LENGTH",
      description = "How long it works, such as 90s or 7h.")
  private @Nullable String duration;

  @Option(
      names = "--agents",
      paramLabel = "N",
      description = "The fleet's size. The map grows with it.")
  private @Nullable Integer agents;

  @Option(names = "--rate", paramLabel = "N", description = "Events a second for each agent.")
  private @Nullable Double rate;

  /** Throws IllegalArgumentException with the cause. */
  Workload workload(String preset, long liveFromMs) {
    Workload sized = Preset.named(preset).workload(seed, liveFromMs);
    sized = duration == null ? sized : sized.withDurationMs(Durations.parse(duration));
    sized = agents == null ? sized : sized.withAgents(agents);
    return rate == null ? sized : sized.withEventsPerS(rate);
  }
}
