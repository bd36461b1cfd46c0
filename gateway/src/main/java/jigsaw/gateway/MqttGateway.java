package jigsaw.gateway;

import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jigsaw.agent.AgentGroup;
import jigsaw.agent.RobotAgent;
import jigsaw.agent.Trouble;
import jigsaw.agent.clock.RobotClock;
import jigsaw.agent.clock.SteadyClock;
import jigsaw.agent.link.Alarm;
import jigsaw.client.ClusterFolder;
import jigsaw.client.GatewayReport;
import jigsaw.client.GatewayReporter;
import jigsaw.core.spec.AgentSpec;
import jigsaw.core.spec.Mission;
import jigsaw.files.text.InputException;
import jigsaw.files.text.Spelling;
import jigsaw.gateway.settings.GatewayFile;
import jigsaw.host.Loop;
import jigsaw.net.NettyHost;
import jigsaw.net.RawClock;
import jigsaw.net.SpoolLock;

/**
 * Runs the agents of all the robots that the roster gives to one gateway. A message takes these
 * steps:
 *
 * <ol>
 *   <li>{@link Broker} receives it, and {@link Inbox} notes when and takes it to the agents' loop.
 *   <li>{@link MessageRouter} finds its robot by its topic.
 *   <li>{@link ServedRobot} reads it into lines, or makes it doubt.
 *   <li>The robot's agent, one of the {@link GatewayFleet}, logs those through {@link
 *       jigsaw.agent.RelayedInput}.
 *   <li>Once the spool has synced them, the inbox acknowledges the message.
 * </ol>
 */
public final class MqttGateway {
  /** A small cluster can follow this pace. */
  private static final int CONNECTS_PER_S = 1000;

  private static final long LOOK_MS = 50;
  private static final long ADVISE_AFTER_MS = 10_000;
  private static final long SILENT_TOPIC_MS = 35_000;
  private static final long CLOSE_S = 30;

  /** The gateway can record nothing more until it is started again. */
  public static final class FailedException extends Exception {
    private static final long serialVersionUID = 1;

    FailedException(Throwable cause) {
      super(cause.getMessage() == null ? cause.toString() : cause.getMessage(), cause);
    }
  }

  private final Path path;
  private final GatewayFile file;
  private final ClusterFolder folder;
  private final String missionName;
  private final Consumer<String> log;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final SpoolLock lock;
  private final NettyHost host;
  private final Loop loop;
  private final RobotClock clock;
  private final Remarks remarks;
  private final MessageRouter router;
  private final GatewayFleet fleet;
  private final Broker broker;
  private final Map<String, GatewayReporter> reporters = new HashMap<>();
  private final List<AgentGroup> started = new ArrayList<>();
  private Map<String, GatewayFleet.Enrolled> served = Map.of();
  private List<FileTime> rosterTimes = List.of();

  /**
   * Reads the file and takes the spool. Nothing runs before {@link #run}.
   *
   * @param log takes lines for the gateway's operator, on any thread
   */
  public MqttGateway(Path path, ClusterFolder folder, Consumer<String> log) throws IOException {
    this.path = path;
    this.folder = folder;
    this.log = log;
    Mission mission = folder.parts().getFirst().latestMission();
    missionName = mission.name();
    file = GatewayFile.read(path, folder.spansRegions() ? folder.mission() : mission);
    requireRobots();
    lock = new SpoolLock(file.spool());
    host = new NettyHost(file.spool(), stopped::completeExceptionally);
    Loop own = host.newLoop("gateway");
    loop = own;
    SteadyClock steady =
        new SteadyClock(own::wallMs, () -> Alarm.nowMs(own), RawClock::nowMs, RobotAgent.boot());
    clock = RobotClock.ofGateway(steady, mission.tolerance());
    remarks = new Remarks(steady::nowMs, log);
    router = new MessageRouter(file.subscriptions(), clock::offsetMs, remarks);
    fleet =
        new GatewayFleet(
            file.name(),
            file.spool(),
            folder,
            new GatewayFleet.Machine(new SharedWorkers(host), loop, clock, this::hear),
            new ServedRobot.Shared(file.plant(), new LineReaders(), remarks));
    broker = brokerFor(new Inbox(loop, steady::nowMs, router));
  }

  /**
   * Runs until {@link #stop}, and then stores the spool.
   *
   * @throws InputException if the broker refuses what the file says
   */
  public void run() throws FailedException, IOException, InterruptedException {
    try (lock;
        host) {
      try {
        followRoster();
        log.accept("%s serves %d robots.".formatted(file.name(), served.size()));
        if (awaitClustersTime()) {
          broker.start();
          tend();
        }
      } finally {
        broker.close();
        closeSpools();
      }
    } catch (ExecutionException | CompletionException e) {
      if (e.getCause() instanceof InputException refusal) {
        throw refusal;
      }
      throw new FailedException(e.getCause() == null ? e : e.getCause());
    } catch (UncheckedIOException | TimeoutException e) {
      throw new FailedException(e);
    }
  }

  /** Any thread may call it. */
  public void stop() {
    stopped.complete(null);
  }

  private void requireRobots() {
    List<Mission> missions = folder.parts().stream().map(ClusterFolder::latestMission).toList();
    if (missions.stream()
        .allMatch(one -> GatewayFleet.rowsOf(file.name(), one).findAny().isEmpty())) {
      List<String> known =
          missions.stream()
              .flatMap(one -> one.agents().stream())
              .filter(AgentSpec::hasGateway)
              .map(AgentSpec::gateway)
              .distinct()
              .toList();
      throw new InputException(
          path.toString(),
          0,
          "no row of the roster has '%s' in its column 'gateway'%s"
              .formatted(file.name(), Spelling.hint(file.name(), known)));
    }
  }

  private Broker brokerFor(Inbox inbox) {
    Broker.Listener listener =
        new Broker.Listener() {
          @Override
          public void arrived(Mqtt5Publish message) {
            inbox.add(message);
          }

          @Override
          public void refused(String cause) {
            stopped.completeExceptionally(
                new InputException(path.toString(), 0, file.broker() + ": " + cause));
          }
        };
    String clientId = "jigsaw-" + missionName + "-" + file.name();
    return new Broker(file.broker(), clientId, file.subscriptions(), listener, log);
  }

  /** No stamp can be judged without it, so until then the messages stay at the broker. */
  private boolean awaitClustersTime() throws ExecutionException, InterruptedException {
    for (long waitedMs = LOOK_MS; !ask(clock::isSure); waitedMs += LOOK_MS) {
      if (waitedMs == ADVISE_AFTER_MS) {
        log.accept("No node has answered yet. The broker is read once one has given the time.");
      }
      if (stopsWithin(LOOK_MS)) {
        return false;
      }
    }
    return true;
  }

  private void tend() throws ExecutionException, InterruptedException {
    long heardMs = 0;
    while (!stopsWithin(heardMs == 0 ? GatewayReport.PERIOD_MS / 4 : GatewayReport.PERIOD_MS)) {
      try {
        followRoster();
        reporters.values().forEach(GatewayReporter::followFolder);
      } catch (InputException e) {
        log.accept("The folder's change is not followed: " + e.getMessage());
      }
      report();
      long beforeMs = heardMs;
      heardMs += broker.problem() == null ? GatewayReport.PERIOD_MS : 0;
      if (beforeMs < SILENT_TOPIC_MS && heardMs >= SILENT_TOPIC_MS) {
        for (String filter : ask(router::silentFilters)) {
          log.accept(
              "No robot has been heard on %s. Check the topic, and that the broker lets this user read it."
                  .formatted(filter));
        }
      }
    }
  }

  /** An order that changes the roster leaves the new one in the folder, with the new keys. */
  private void followRoster() throws ExecutionException, InterruptedException {
    List<FileTime> times = folder.parts().stream().map(MqttGateway::rosterTime).toList();
    if (times.equals(rosterTimes)) {
      return;
    }
    rosterTimes = times;
    served = fleet.follow(log);
    Map<String, ServedRobot> robots = new HashMap<>();
    served.forEach((name, enrolled) -> robots.put(name, enrolled.robot()));
    List<AgentGroup> fresh = fleet.groups().stream().skip(started.size()).toList();
    started.addAll(fresh);
    ask(
        () -> {
          fresh.forEach(group -> group.start(1000L * group.agents().size() / CONNECTS_PER_S));
          router.serve(robots);
          return true;
        });
  }

  private static FileTime rosterTime(ClusterFolder part) {
    try {
      return Files.getLastModifiedTime(part.fileOf(ClusterFolder.LATEST_MISSION));
    } catch (IOException _) {
      // The file comes with the mission's first change.
      return FileTime.fromMillis(0);
    }
  }

  private void report() throws ExecutionException, InterruptedException {
    GatewayReport report = ask(() -> router.report(clock.nowMs(), broker.problem()));
    Map<String, GatewayFleet.Enrolled> signers = new HashMap<>();
    // The newest log's key is the likeliest to be in force.
    served
        .values()
        .forEach(one -> signers.merge(one.home().region(), one, GatewayFleet.Enrolled::newer));
    Consumer<String> refusals =
        cause -> loop.execute(() -> remarks.about("a node refuses the gateway's report", cause));
    signers.forEach(
        (region, signer) ->
            reporters
                .computeIfAbsent(region, _ -> new GatewayReporter(signer.home(), refusals))
                .send(report, missionName, signer.robot().name(), signer.key()));
  }

  private void hear(Trouble trouble) {
    if (trouble.kind() == Trouble.Kind.FAILED) {
      stopped.completeExceptionally(new IOException(trouble.message()));
    } else {
      String[] named = trouble.message().split(": ", 2);
      remarks.about(named[0], named[named.length - 1]);
    }
  }

  private void closeSpools() throws ExecutionException, InterruptedException, TimeoutException {
    // After a failure the agents' state is in doubt, and the next run recovers from the disk.
    if (stopped.isCompletedExceptionally() && !(stopped.exceptionNow() instanceof InputException)) {
      return;
    }
    List<CompletableFuture<Void>> closed = new ArrayList<>();
    loop.execute(router::stop);
    for (AgentGroup group : fleet.groups()) {
      CompletableFuture<Void> own = new CompletableFuture<>();
      closed.add(own);
      loop.execute(() -> group.close(() -> own.complete(null)));
    }
    CompletableFuture.allOf(closed.toArray(CompletableFuture[]::new))
        .get(CLOSE_S, TimeUnit.SECONDS);
  }

  private boolean stopsWithin(long patienceMs) throws ExecutionException, InterruptedException {
    try {
      stopped.get(patienceMs, TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }

  /** Asks on the loop. A question that throws, like any task there, stops the gateway. */
  private <T> T ask(Supplier<T> question) throws ExecutionException, InterruptedException {
    CompletableFuture<T> answer = new CompletableFuture<>();
    loop.execute(() -> answer.complete(question.get()));
    while (true) {
      try {
        return answer.get(1, TimeUnit.SECONDS);
      } catch (TimeoutException _) {
        var _ = stopsWithin(0);
      }
    }
  }
}
