package jigsaw.swarm.play;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import jigsaw.client.ClusterFolder;
import jigsaw.net.NettyHost;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Workload;

/** A process that hosts some of a swarm's agents. It ends with the process that started it. */
public final class Worker {
  private Worker() {}

  /** Takes its number, then a {@link SwarmRun}. */
  public static void main(String[] args) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    Thread.ofPlatform().name("parent").daemon().start(Worker::haltWithParent);
    Iterator<String> words = List.of(args).iterator();
    int process = Integer.parseInt(words.next());
    SwarmRun run = SwarmRun.fromArguments(words);
    WorkerOutput output = new WorkerOutput(new FileOutputStream(FileDescriptor.out));
    Share.Stage stage = stage(run, output);

    Path workload = run.folder().resolve(Workload.FILE_NAME);
    Scenario scenario = run.generated() ? new Scenario(Workload.read(workload)) : null;
    int burstMs = scenario == null ? 1 : scenario.workload().burstMs();
    List<CompletableFuture<byte[]>> tallies = new ArrayList<>();
    for (int share : run.layout().sharesOf(process)) {
      IntPredicate own = agent -> run.layout().shareOf(agent) == share;
      Foresight foresight = new Foresight(stage.enrolments()::newMonitor);
      Lines trace =
          scenario == null
              ? new ReadAhead(TraceParts.open(run.folder(), share), foresight)
              : burstMs == 1
                  ? new ReadAhead(scenario.trace(own), foresight)
                  : Lines.generatedBy(scenario.bursts(own, burstMs));
      tallies.add(new Share(stage, share).play(trace, burstMs));
    }
    output.send(WorkerOutput.Kind.READY, "");

    Tally total = new Tally();
    tallies.forEach(tally -> total.add(tally.join()));
    double errorMs = SharedClock.errorMs();
    if (errorMs > 0) {
      output.send(
          Double.isFinite(errorMs) ? WorkerOutput.Kind.WARNING : WorkerOutput.Kind.PROBLEM,
          "the agents' clock was within " + errorMs + " ms of the reader's");
    }
    total.cpuMs =
        ProcessHandle.current().info().totalCpuDuration().map(Duration::toMillis).orElse(0L);
    output.send(WorkerOutput.Kind.TALLY, Base64.getEncoder().encodeToString(total.encode()));
    output.finish();
    Runtime.getRuntime().halt(0);
  }

  private static Share.Stage stage(SwarmRun run, WorkerOutput output) {
    return new Share.Stage(
        run,
        NettyHost.withClock(run.folder(), SharedClock::nowMs),
        new Enrolments(ClusterFolder.open(run.cluster()), run.endsMs()),
        output);
  }

  private static void haltWithParent() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Runtime.getRuntime().halt(1);
  }
}
