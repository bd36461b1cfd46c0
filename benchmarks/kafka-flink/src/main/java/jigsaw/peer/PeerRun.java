package jigsaw.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import jigsaw.core.spec.MissionCodec;
import jigsaw.core.spec.Roster;
import jigsaw.judge.Run;
import jigsaw.peer.job.FlinkJob;
import jigsaw.peer.job.Round;
import jigsaw.swarm.bench.machine.Clock;
import jigsaw.swarm.bench.machine.FaultEvent;
import jigsaw.swarm.bench.machine.Usage;
import jigsaw.swarm.generate.Scenario;
import jigsaw.swarm.generate.fleet.Workload;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Starts Kafka and Flink, rehearses, plays a workload into them and stops them. */
final class PeerRun {
  /** The least time in which to start Flink and rehearse. */
  private static final long LEAD_MS = 20_000;

  private static final int EVENTS_PER_S_FOR_A_PLAYER = 500_000;

  /** A broker to kill, times from the start of the live part, and when to start it again. */
  record Kill(boolean controller, long afterMs, long lastsMs) {}

  private final Path folder;
  private final Tuning tuning;
  private final Consumer<String> progress;
  private final Jvms jvms;
  private final Brokers brokers;
  private final List<FaultEvent> moments = new CopyOnWriteArrayList<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

  PeerRun(Path folder, int basePort, Tuning tuning, Consumer<String> progress) {
    this.folder = folder;
    this.tuning = tuning;
    this.progress = progress;
    jvms = new Jvms(folder);
    brokers = new Brokers(folder, basePort, tuning, jvms);
  }

  /** Runs the workload with its start moved to the near future. */
  Measured run(Workload asked, @Nullable Kill kill) throws Exception {
    progress.accept("starting three brokers in " + folder);
    brokers.up();
    Workload workload = asked.withLiveFromMs(System.currentTimeMillis() + LEAD_MS);
    Scenario measured = new Scenario(workload);
    Scenario rehearsal =
        new Scenario(workload.withDurationMs(Round.REHEARSAL_MS).endedBy(workload.liveFromMs()));
    Files.write(Round.MEASURED.missionFile(folder), MissionCodec.encode(measured.mission()));
    Files.write(Round.REHEARSAL.missionFile(folder), MissionCodec.encode(rehearsal.mission()));
    startFlink();
    progress.accept(
        "rehearsing; the live part starts in %d s and lasts %d s"
            .formatted(
                (workload.liveFromMs() - System.currentTimeMillis()) / 1000,
                workload.durationMs() / 1000));
    int squads = new Roster(measured.mission()).squadCount();
    int count = tuning.producers == 0 ? squads : Math.min(squads, tuning.producers);
    try (Producers producers = new Producers(brokers.servers(), count, tuning)) {
      Future<List<Run.Seen>> feed =
          threads.submit(
              () -> Reader.follow(brokers.servers(), workload.endsMs() + Run.PROMISED_WAIT_MS));
      Future<Usage> usage =
          threads.submit(() -> Usage.measure(jvms::pids, workload.liveFromMs(), workload.endsMs()));
      Future<Histogram> lateMicros =
          threads.submit(() -> play(Round.MEASURED, measured, producers, Long.MAX_VALUE));
      play(Round.REHEARSAL, rehearsal, producers, workload.liveFromMs() - Round.PAUSE_MS);
      if (kill != null) {
        inflict(kill, workload.liveFromMs());
      }
      double lateP99Ms = (double) lateMicros.get().getValueAtPercentile(99) / 1000;
      List<Run.Seen> seen = feed.get();
      List<String> problems = new ArrayList<>(jvms.crashed());
      if (problems.isEmpty() && producers.flush() > 0) {
        problems.add("Kafka did not store every record");
      }
      return new Measured(
          measured,
          seen,
          moments,
          usage.get(),
          jvms.peakMemoryBytes(),
          brokers.diskBytes(),
          lateP99Ms,
          problems);
    } finally {
      jvms.killAll();
    }
  }

  private void startFlink() throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-Xms2g",
                "-Xmx2g",
                "-XX:MaxGCPauseMillis=20",
                "--add-opens=java.base/java.util=ALL-UNNAMED",
                FlinkJob.class.getName(),
                folder.toString(),
                brokers.servers()));
    arguments.addAll(tuning.flinkSettings());
    jvms.start("flink", arguments);
  }

  private Histogram play(Round round, Scenario scenario, Producers producers, long stopMs)
      throws InterruptedException, ExecutionException {
    double eventsPerS = scenario.workload().agents() * scenario.workload().eventsPerS();
    int parts = Math.min(producers.count(), 2 + (int) (eventsPerS / EVENTS_PER_S_FOR_A_PLAYER));
    List<Callable<Histogram>> players = new ArrayList<>();
    for (int i = 0; i < parts; i++) {
      int part = i;
      players.add(
          () -> {
            PeerPlayer player = new PeerPlayer(round, scenario, producers, tuning.lingerMs);
            player.play(producer -> producer % parts == part, stopMs);
            return player.lateMicros;
          });
    }
    Histogram lateMicros = new Histogram(3);
    for (Future<Histogram> played : threads.invokeAll(players)) {
      lateMicros.add(played.get());
    }
    return lateMicros;
  }

  private void inflict(Kill kill, long liveFromMs)
      throws IOException, InterruptedException, ExecutionException {
    int broker = (brokers.controller() + (kill.controller ? 0 : 1)) % Brokers.COUNT;
    String name = Brokers.name(broker);
    Clock.sleepUntil(liveFromMs + kill.afterMs);
    note("kill " + name + (kill.controller ? " (controller)" : ""));
    jvms.kill(name);
    Clock.sleepUntil(liveFromMs + kill.afterMs + kill.lastsMs);
    note("return of " + name);
    brokers.start(broker);
  }

  private void note(String what) {
    moments.add(new FaultEvent(what, System.currentTimeMillis()));
    progress.accept(what);
  }
}
