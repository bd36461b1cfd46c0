package jigsaw.cli.load;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import jigsaw.cli.io.ProgressLine;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Times;
import jigsaw.swarm.generate.Planted;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Preset;
import jigsaw.swarm.generate.fleet.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "generate",
    description = "Writes a mission, a trace and the list of planted attacks from a seed.")
public final class GenerateCommand implements Callable<Integer> {
  /** Time to start a cluster by hand, on top of the time to write the trace and read it again. */
  private static final long SOON_MS = 30_000;

  private static final double LINES_PER_MS = 400;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Parameters(paramLabel = "DIR", description = "A new folder, or one that generate wrote before.")
  private Path folder = Path.of("");

  @Option(
      names = "--preset",
      paramLabel = "NAME",
      description =
          "demo (the default), standard, lossy, field, shift, regions, busiest-region, two-regions, rules, region-replay, flapping, reconnect, tenfold or long.")
  private String preset = "demo";

  @Mixin private WorkloadOptions size = new WorkloadOptions();

  @Option(
      names = "--start",
      paramLabel = "WHEN",
      description =
          "When the fleet starts work: a time, a delay such as +2m, soon (the default), or past (so that it has just ended; the default for long).")
  private @Nullable String start;

  @Option(names = "--gzip", description = "Writes trace.jsonl.gz instead of trace.jsonl.")
  private boolean gzip;

  @Option(names = "--no-trace", description = "Writes everything but the trace.")
  private boolean noTrace;

  @Override
  public Integer call() throws IOException {
    Workload workload;
    try {
      workload = workload();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    prepareFolder();
    PrintWriter err = spec.commandLine().getErr();
    Scenario scenario = new Scenario(workload);
    Path missionFile = scenario.writeMission(folder);
    long attacks = scenario.planted().stream().filter(Planted::attack).count();
    err.printf(
        Locale.ROOT,
        "%s: %,d agents at work from %s to %s%n%s: %,d attacks and %,d near misses%n",
        missionFile,
        workload.agents(),
        Times.format(workload.liveFromMs()),
        Times.format(workload.endsMs()),
        folder.resolve(Scenario.PLANTED_FILE_NAME),
        attacks,
        scenario.planted().size() - attacks);
    if (!noTrace) {
      Path traceFile = folder.resolve(gzip ? "trace.jsonl.gz" : "trace.jsonl");
      err.printf(
          Locale.ROOT,
          "%s: %,d lines%n",
          traceFile,
          scenario.writeTrace(traceFile, new ProgressLine(err)));
    }
    return 0;
  }

  private Workload workload() {
    long nowMs = System.currentTimeMillis();
    Workload sized = size.workload(preset, nowMs);
    String when = start != null ? start : sized.preset() == Preset.LONG ? "past" : "soon";
    double lines = sized.agents() * sized.eventsPerS() * sized.durationMs() / 1000;
    return switch (when) {
      case "soon" -> sized.withLiveFromMs(nowMs + SOON_MS + (long) (lines / LINES_PER_MS));
      case "past" -> sized.endedBy(nowMs);
      default -> sized.withLiveFromMs(Times.parse(when, () -> nowMs));
    };
  }

  /** Never writes over a user's own mission, and leaves no trace of another workload behind. */
  private void prepareFolder() throws IOException {
    if (Files.exists(folder.resolve(Workload.FILE_NAME))) {
      Files.deleteIfExists(folder.resolve("trace.jsonl"));
      Files.deleteIfExists(folder.resolve("trace.jsonl.gz"));
    } else if (Files.isDirectory(folder)) {
      try (Stream<Path> files = Files.list(folder)) {
        if (files.anyMatch(file -> file.toString().matches(".*\\.(yaml|csv|geojson|jsonl|gz)"))) {
          throw new InputException(
              folder.toString(),
              0,
              "it holds mission or trace files that generate did not write; name another folder");
        }
      }
    } else if (Files.exists(folder)) {
      throw new InputException(folder.toString(), 0, "it is not a folder");
    }
  }
}
