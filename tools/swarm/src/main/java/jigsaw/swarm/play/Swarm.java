package jigsaw.swarm.play;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import jigsaw.client.ClusterFolder;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.InputException;
import jigsaw.files.trace.TraceSource;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Workload;
import org.jspecify.annotations.Nullable;

/**
 * Plays a trace into a cluster through real agents, in processes of their own. Both ways block
 * until all is acknowledged, but for what jammed agents hold. Interrupting the thread ends the
 * agents.
 *
 * <p>Each run starts with empty spools and numbers from 1. The same trace again is harmless
 * duplicates; another is a second account, which the cluster rejects and the report's problems
 * name.
 */
public final class Swarm {
  /** Puts the lines where the workers find them, and returns the last event's time. */
  private interface Preparation {
    long prepare(FleetLayout layout, Path folder) throws IOException;
  }

  private Swarm() {}

  /** Reads the whole trace first, so that nothing of a bad one reaches the cluster. */
  public static PlayReport play(ClusterFolder cluster, TraceSource trace, SwarmOptions options) {
    return run(
        cluster,
        Portion.WHOLE,
        options,
        null,
        (layout, folder) -> TraceParts.split(trace, layout, folder));
  }

  /** Has each worker generate its own agents' lines. The cluster runs the workload's mission. */
  public static PlayReport play(ClusterFolder cluster, Workload workload, SwarmOptions options) {
    return play(cluster, workload, Portion.WHOLE, options);
  }

  /** The same for one portion of the fleet, whose rest other machines play. */
  public static PlayReport play(
      ClusterFolder cluster, Workload workload, Portion portion, SwarmOptions options) {
    return run(
        cluster,
        portion,
        options,
        workload,
        (_, folder) -> {
          workload.write(folder.resolve(Workload.FILE_NAME));
          return workload.endsMs() - 1;
        });
  }

  private static PlayReport run(
      ClusterFolder cluster,
      Portion portion,
      SwarmOptions options,
      @Nullable Workload workload,
      Preparation lines) {
    long liveFromMs = Math.max(SharedClock.nowMs(), workload == null ? 0 : workload.liveFromMs());
    Mission mission = cluster.mission();
    int agents = cluster.agentSecrets().size();
    int cores = Runtime.getRuntime().availableProcessors();
    FleetLayout even = FleetLayout.of(portion, agents, options.processes(), maxOpenFiles(), cores);
    FleetLayout layout =
        workload == null || workload.burstMs() > 1
            ? even
            : even.withDarkApart(Scenario.firstDarkAgent(workload), cores);
    if (options.processes() > 0 && layout.processes() > options.processes()) {
      options
          .progress()
          .accept("Using " + layout.processes() + " processes, to stay within 'ulimit -n'.");
    }
    try (RunFolder folder = new RunFolder(cluster.path())) {
      long lastEventMs = lines.prepare(layout, folder.path());
      if (mission.endsMs() == Mission.NO_END && lastEventMs < 0) {
        return new Tally().report(List.of());
      }
      long endsMs = mission.endsMs() == Mission.NO_END ? lastEventMs + 1 : mission.endsMs();
      boolean wantsAcks = options.acks() != null;
      SwarmRun run =
          new SwarmRun(
              cluster.path(),
              folder.path(),
              layout,
              liveFromMs,
              endsMs,
              workload != null,
              wantsAcks);
      try (Writer acks = openAcks(options.acks());
          WorkerPool crew = new WorkerPool(run, acks, options.progress())) {
        if (folder.notePlay()) {
          options
              .progress()
              .accept(
                  "A trace has been played into this cluster before. Events that it already has"
                      + " count once; other events under the same numbers are rejected.");
        }
        List<String> jvmOptions =
            WorkerCommand.jvmOptions(
                layout, options.light(), workload != null && workload.burstMs() > 1);
        if (options.unlessBreach()) {
          jvmOptions.add("-D" + NewsUse.PROPERTY + "=" + NewsUse.UNLESS_BREACH);
        }
        return crew.play(jvmOptions);
      }
    } catch (IOException e) {
      throw InputException.of(cluster.path().toString(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the swarm was interrupted");
    }
  }

  private static Writer openAcks(@Nullable Path file) {
    try {
      return file == null ? Writer.nullWriter() : Files.newBufferedWriter(file);
    } catch (IOException e) {
      throw InputException.of(String.valueOf(file), e);
    }
  }

  private static long maxOpenFiles() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }
}
